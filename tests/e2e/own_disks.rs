//! Files on a machine's own disk, on computers that each have one. See `programs/disks.sh` and `programs/disks.c`.

use regrow_tests::{Program, Reservation, repository, staged_build};
use std::process::Command;

/// Ranks 2 and 3 are on b.
pub const SPARE: &str = "-n 6 -k 2 --host-list 'a,b,c,d spare'";
/// The same, and those two have to join others.
pub const PACKED: &str = "-n 8 -k 2 --host-list a,b,c,d";
pub const LEFT: &[&str] = &["which the job has left on the disk of another machine", "exit 70"];
const ALIAS: &str = "has left a file as";
const FOREIGN: &[&str] = &["have a file of their own at /mnt/f", "exit 70"];

/// Starts a job whose `wrapper` calls the program `$1`, and goes on with `commands` once that waits for `go`.
#[track_caller]
pub fn assert_says(options: &str, wrapper: &str, steps: &str, commands: &str, expected: &[&str]) {
    assert_says_after(":", options, wrapper, steps, commands, expected);
}

#[track_caller]
pub fn assert_says_after(
    first: &str,
    options: &str,
    wrapper: &str,
    steps: &str,
    commands: &str,
    expected: &[&str],
) {
    let _cores = Reservation::wait_for(8);
    let (home, model) = (tempfile::tempdir().unwrap(), Program::new("disks.c", "").path);
    let script = format!(
        "set -f; {first}; start '{wrapper}' {options} -- ./wrapper {} {steps}; reach go; {commands}",
        model.display()
    );
    let path = format!("{}/bin:/usr/bin:/bin", staged_build().display());
    let mut run = Command::new("timeout");
    run.args(["-s", "KILL", "300"]).arg(repository().join("tests/programs/disks.sh")).arg(&script);
    let output = run.env("PATH", path).current_dir(&home).output().unwrap();
    let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    let is_wrong = said.contains("exit 0") && said.lines().any(|line| line.ends_with("missing"));
    assert!(!is_wrong, "the job has missed a file, and exited with 0:\n{script}\n{said}");
    let has = |text: &str| {
        if text.starts_with("exit ") { said.lines().any(|line| line == text) } else { said.contains(text) }
    };
    expected.iter().for_each(|text| assert!(has(text), "no {text:?} after:\n{script}\n{said}"));
}

pub const PLAIN: &str = r#"exec "$@""#;
/// The file is too large to follow a rank.
const STAGING: &str =
    r#"hostname >/mnt/input.$$; truncate -s 40M /mnt/input.$$; mv /mnt/input.$$ /mnt/input; "$@""#;

pub const EVERYWHERE: &str = "for it in a b c d; do ssh $it 'echo 0 >/mnt/f'; done";
/// For a job that runs on the login host.
const OWN_STORE: &str = "mount -t tmpfs store /var/tmp";
/// Rank 0 stays where it was.
const PART: &str = "stop; launch resume job -k 1 --host-list a,b; finish";

const ENDED: &str = "3:write:/mnt/part *:finalize 3:exit *:wait:go";
const AWAIT_END: &str = "await '[ $(pgrep -c disks.c.out) = 5 ]'";

/// The rank's own ways to leave `/mnt/f`, and those of its commands.
const WRITERS: [&str; 7] = [
    "2:large-write:/mnt/f",
    "3:large-append:/mnt/f",
    "2:run:'echo result >/mnt/f'",
    "2:run:'echo result >>/mnt/f'",
    "2:write:/mnt/draft 2:run:'mv /mnt/draft /mnt/f'",
    "2:write:/mnt/draft 2:run:'ln /mnt/draft /mnt/f' 2:unlink:/mnt/draft",
    "2:run:'mkdir /mnt/d; date >/mnt/d/f; ln -s d/f /mnt/f; rm -r /mnt/d'",
];

#[test]
fn a_file_that_is_lost_with_its_machine_leaves_a_doubt_at_the_end() {
    let expected = ["has ended without /mnt/f, of which another machine's own disk", "exit 1"];
    for writer in WRITERS {
        // A checkpoint would have a command's small file.
        let options = format!("{SPARE} --checkpoint-every 1h");
        assert_says(&options, PLAIN, &format!("{writer} *:wait:go"), "lose b; finish", &expected);
    }
    assert_says(SPARE, r#"echo result >/mnt/f; "$@""#, "*:wait:go", "lose b; finish", &expected);
}

#[test]
fn an_empty_file_is_not_missed_whichever_call_has_made_it() {
    for call in ["mknod", "openat2"] {
        let steps = format!("2:{call}:/mnt/f *:wait:go 2:run:'test -e /mnt/f'");
        assert_says(&format!("{SPARE} --checkpoint-every 1h"), PLAIN, &steps, "lose b; finish", LEFT);
    }
}

#[test]
fn a_change_through_a_descriptor_that_only_reads_is_not_missed() {
    let (closed, held) = ("2:close: *:wait:go 2:marked:/mnt/f", "*:wait:go 2:marked:");
    for (call, look) in [("futimens", closed), ("utimensat", held), ("fchmod", held)] {
        let (options, steps) =
            (format!("{SPARE} --checkpoint-every 1h"), format!("2:open:/mnt/f 2:mark:{call} {look}"));
        assert_says_after(EVERYWHERE, &options, PLAIN, &steps, "lose b; finish", LEFT);
    }
}

#[test]
fn a_moved_rank_does_not_miss_a_change_to_the_attributes_of_a_directory() {
    let by_command = "2:run:'chmod 700 /mnt/d; touch -d @7 /mnt/d'";
    for change in [by_command, "2:open:/mnt/d 2:mark:fchmod 2:close:"] {
        let steps = format!("2:mkdir:/mnt/d {change} *:wait:go 2:marked:/mnt/d");
        assert_says(SPARE, PLAIN, &steps, "lose b; finish", &["has examined /mnt/d, whose mode", "exit 1"]);
    }
}

#[test]
fn a_directory_is_made_again_with_its_first_mode_whatever_the_umask() {
    let steps = "2:run:'umask 077; mkdir /mnt/d; umask 0; mkdir /mnt/e' *:wait:go 2:run:'echo $(stat -c %a /mnt/d /mnt/e)'";
    assert_says_after("umask 022", SPARE, PLAIN, steps, "lose b; finish", &["700 777", "exit 0"]);
}

#[test]
fn a_moved_rank_does_not_miss_that_a_directory_was_closed_to_it() {
    for (before, after) in [
        ("2:mkdir:/mnt/d 2:run:'chmod 500 /mnt/d'", "2:mkdir:/mnt/d/e"),
        ("2:run:'umask 277; mkdir /mnt/d; chmod 700 /mnt/d'", "2:run:'mkdir /mnt/d/e'"),
    ] {
        let steps = format!("{before} *:wait:go {after}");
        assert_says(SPARE, PLAIN, &steps, "lose b; finish", &["has examined /mnt/d, whose mode", "exit 1"]);
    }
}

#[test]
fn a_job_that_unpacks_its_input_on_an_own_disk_survives_a_move() {
    let pack = "mkdir -p d/e; echo 7 >d/e/f; chmod 700 d; tar -cf input.tar d";
    let wrapper = r#"own=/mnt/$REGROW_RANK; mkdir -p $own; tar -xf input.tar -C $own; "$@"; rm -r $own"#;
    let steps = "*:wait:go 2:read:/mnt/2/d/e/f";
    assert_says_after(pack, SPARE, wrapper, steps, "lose b; finish", &["read 7", "exit 0"]);
}

#[test]
fn a_lost_file_leaves_a_doubt_if_another_computers_rank_aborts_with_code_0() {
    let steps = "2:large-write:/mnt/f *:wait:go 0:abort";
    assert_says(SPARE, PLAIN, steps, "lose b; finish", &["has ended without /mnt/f", "exit 1"]);
}

#[test]
fn a_lost_file_of_ranks_that_have_all_ended_leaves_a_doubt() {
    let steps = "3:write:/mnt/f *:finalize 2:exit 3:exit *:wait:go";
    let commands = r#"await '[ $(regrow status job --json | grep -o "exit.:0" | wc -l) = 2 ]'
        regrow kill job --force --machine b; await "grep -q 'b .*lost' out"; finish"#;
    assert_says(SPARE, PLAIN, steps, commands, &["has ended without /mnt/f", "exit 1"]);
}

#[test]
fn reading_examining_listing_or_renaming_a_lost_file_halts_the_job() {
    let looks = [
        "2:read:/mnt/f",
        "3:update:/mnt/f",
        "2:list:/mnt/*",
        "2:run:'test -e /mnt/f'",
        "2:run:'cd /mnt; cat ./f'",
        "2:run:'mv /mnt/f /mnt/g'",
        "2:run:'cp /mnt/f copy'",
        "2:run:'ln -s /mnt/f link; cat link'",
        "2:append:/mnt/f 2:read:/mnt/f",
    ];
    for look in looks {
        assert_says(SPARE, PLAIN, &format!("2:large-write:/mnt/f *:wait:go {look}"), "lose b; finish", LEFT);
    }
}

#[test]
fn a_lost_file_that_is_replaced_or_deleted_is_no_loss() {
    let uses = [
        "3:write:/mnt/f 2:read:/mnt/f",
        "2:unlink:/mnt/f",
        "2:append:/mnt/f 2:run:'rm /mnt/f'",
        "2:write:/mnt/g 2:run:'mv /mnt/g /mnt/f' 2:read:/mnt/f 2:list:/mnt/*",
        "2:write:g 2:run:'cp g /mnt/f' 2:read:/mnt/f",
    ];
    for it in uses {
        assert_says(
            SPARE,
            PLAIN,
            &format!("2:large-write:/mnt/f *:wait:go {it}"),
            "lose b; finish",
            &["exit 0"],
        );
    }
}

#[test]
fn a_file_that_was_deleted_before_the_loss_of_its_machine_is_no_loss() {
    let steps = "2:write:/mnt/a 2:run:'rm /mnt/a' 2:run:'date >/mnt/b; gzip /mnt/b' 3:run:'mv /mnt/b.gz /mnt/c; rm /mnt/c' \
                 2:run:'mkdir /mnt/d; cd /mnt/d; seq -f %0200g 3000 | xargs touch; rm -r /mnt/d' *:wait:go 2:run:'ls /mnt'";
    assert_says(SPARE, PLAIN, steps, "lose b; finish", &["exit 0"]);
}

#[test]
fn scratch_directories_and_temporary_files_of_a_wrapper_are_no_loss() {
    let wrapper = r#"export TMPDIR=/mnt; mkdir -p $TMPDIR/a/b; t=$(mktemp); echo 7 >$t; d=$(mktemp -d); echo >$d/x
        "$@"; rm $t; rm -r $d"#;
    let temporary = r#"2:run:'bash -c "cat >/dev/null <<<$(seq 20000)"'"#.replace("$(", r"\$(");
    let steps = format!(
        "{temporary} *:wait:go {temporary} 2:run:'mkdir -p /mnt/a/b' 2:write:/mnt/a/b/out 2:list:/mnt/a/b/*"
    );
    assert_says(SPARE, wrapper, &steps, "lose b; finish", &["listed", "exit 0"]);
    let wrapper = r#"mkdir -p /mnt/a/b; t=$(mktemp -p /mnt/a/b); echo >$t; rm $t; "$@""#;
    assert_says(SPARE, wrapper, "*:wait:go 2:write:/mnt/a/b/out", "drain b; finish", &["drain 0", "exit 0"]);
}

#[test]
fn the_temporary_files_of_models_in_fortran_and_python_are_no_loss() {
    let programs = [Program::new("temporary.f90", ""), Program::script("temporary.py")];
    for (program, every) in programs.iter().flat_map(|program| [(program, "1h"), (program, "200ms")]) {
        let wrapper =
            format!("export TMPDIR=/mnt/$REGROW_RANK; mkdir -p $TMPDIR; {}", program.path.display());
        let options = format!("{SPARE} --checkpoint-every {every}");
        assert_says(&options, &wrapper, "", "lose b; finish", &["recovered", "exit 0"]);
    }
}

#[test]
fn a_log_on_a_lost_disk_goes_on_in_a_new_file_and_leaves_a_doubt() {
    let commands = "lose b; finish; ssh d cat /mnt/log | tr -d '\\0' | sed s/^/d:/";
    let expected = ["has ended without /mnt/log", "exit 1", "d:read 2"];
    for wrapper in [r#"exec "$@" >>/mnt/log"#, r#"exec >>/mnt/log; "$@"; echo ended"#, r#""$@" >/mnt/log"#] {
        // Rank 0's output says how far the job has got.
        let wrapper = format!(r#"[ $(hostname) = b ] || exec "$@"; {wrapper}"#);
        assert_says(SPARE, &wrapper, "2:write:f *:wait:go 2:read:f", commands, &expected);
    }
}

/// Regrow does not know this kind, which `/srv/shared` has too.
const UNKNOWN_DISKS: &str = "for it in a b c d; do ssh $it mount -t ramfs disk /mnt; done";
const LACKED: &[&str] = &["nothing proves that the file system of /mnt/f is shared", "exit 1"];

#[test]
fn a_file_that_is_lost_with_a_disk_of_an_unknown_kind_leaves_a_doubt() {
    for writer in [WRITERS[0], WRITERS[3], WRITERS[4]] {
        let steps = format!("{writer} *:wait:go 2:append:/mnt/f");
        assert_says_after(UNKNOWN_DISKS, SPARE, PLAIN, &steps, "lose b; finish", LACKED);
    }
    // Another group's file of that name is not taken for it.
    assert_says_after(UNKNOWN_DISKS, PACKED, PLAIN, "*:write:/mnt/f *:wait:go", "lose b; finish", LACKED);
}

#[test]
fn temporary_files_on_a_disk_of_an_unknown_kind_are_no_loss() {
    let steps = "2:write:/mnt/f 2:run:'mv /mnt/f /mnt/g' 3:unlink:/mnt/g *:wait:go";
    assert_says_after(UNKNOWN_DISKS, SPARE, PLAIN, steps, "lose b; finish", &["exit 0"]);
}

/// Each computer's `/mnt` is one and the same directory, with a file of its own mounted at `f`.
#[test]
fn a_disk_of_an_unknown_kind_does_not_pass_for_shared_by_its_names_and_inode_numbers() {
    let clones = "touch /srv/shared/f; for it in a b c d; do ssh $it 'mount --bind /srv/shared /mnt
        mount -t ramfs own /srv; echo 0 >/srv/f; mount --bind /srv/f /mnt/f'; done";
    for steps in ["2:append:/mnt/f *:wait:go", "*:wait:go 2:append:/mnt/f"] {
        assert_says_after(clones, SPARE, PLAIN, steps, "lose b; finish", LACKED);
    }
}

#[test]
fn the_job_directorys_file_system_of_an_unknown_kind_leaves_no_doubt_whoever_takes_files_from_it() {
    let first = "mkdir /srv/shared/job; ln -s /srv/shared/job";
    let steps = "2:mkdir:/srv/shared/d 2:write:/srv/shared/d/f *:wait:go";
    for meanwhile in [":", "rm /srv/shared/d/f", "mv /srv/shared/d ."] {
        let commands = format!("{meanwhile}; lose b; finish");
        assert_says_after(first, SPARE, PLAIN, steps, &commands, &["recovered", "exit 0"]);
    }
}

/// Each computer has a copy of the job directory on its own disk.
const COPIES: &str = r#"start() {
        printf '#!/bin/sh\n%s\n' "$1" >wrapper; chmod +x wrapper
        regrow init /mnt/job --store /var/tmp/store --failure-timeout 20s "${@:2}" </dev/null; ln -s /mnt/job job
        for it in a b c d; do tar -cC /mnt job | ssh $it tar -xC /mnt; ssh $it regrow node /mnt/job --name $it & done
        launch attach /mnt/job
    }"#;

#[test]
fn with_copies_of_the_job_directory_a_move_halts_the_job_only_if_it_leaves_a_file_behind() {
    let halt = ["it had written /mnt/f to the own disk of a lost machine", "exit 70"];
    let cases = [
        (PLAIN, "2:write:/mnt/f", &halt[..]),
        (PLAIN, "2:run:'date >/mnt/g; mv /mnt/g /mnt/f'", &halt),
        (r#"[ $(hostname) != b ] || date >/mnt/f; "$@""#, "", &halt),
        (PLAIN, "2:write:/mnt/f 2:unlink:/mnt/f 3:run:'date >/mnt/g; rm /mnt/g'", &["exit 0"]),
    ];
    for (wrapper, steps, expected) in cases {
        assert_says_after(COPIES, SPARE, wrapper, &format!("{steps} *:wait:go"), "lose b; finish", expected);
    }
}

#[test]
fn with_copies_of_the_job_directory_a_move_halts_the_job_if_it_leaves_a_file_on_a_disk_of_an_unknown_kind() {
    let halt = ["it had written /mnt/f to the own disk of a lost machine", "exit 70"];
    for writer in [WRITERS[0], WRITERS[2]] {
        let (first, steps) = (format!("{UNKNOWN_DISKS}; {COPIES}"), format!("{writer} *:wait:go"));
        assert_says_after(&first, SPARE, PLAIN, &steps, "lose b; finish", &halt);
    }
}

#[test]
fn a_machine_with_a_log_on_its_own_disk_is_not_drained() {
    let expected = ["has /mnt/log on", "drain 2", "exit 0"];
    assert_says(SPARE, r#"echo begun >>/mnt/log; "$@""#, "*:wait:go", "drain b; finish", &expected);
}

#[test]
fn files_beside_the_job_directory_on_a_shared_disk_are_no_loss() {
    let wrapper = r#"[ $(hostname) = b ] || exec "$@"; "$@" >>log"#;
    let steps = "2:write:f *:wait:go 2:append:f 2:read:f 3:list:f*";
    assert_says(SPARE, wrapper, steps, "lose b; finish; cat log", &["read 2", "listed", "exit 0"]);
}

#[test]
fn a_file_that_a_script_has_staged_is_not_missed() {
    let steps = "*:wait:go 2:read:/mnt/input";
    assert_says(SPARE, STAGING, steps, "drain b; finish", &["drain 2", "exit 0"]);
    assert_says(SPARE, STAGING, steps, "lose b; finish", LEFT);
}

#[test]
fn a_staged_file_on_the_disk_that_serves_the_job_directory_is_not_missed() {
    let (serve, steps) = ("mkdir disk; ssh b mount --bind disk /mnt", "*:wait:go 2:read:/mnt/input");
    assert_says_after(serve, SPARE, STAGING, steps, "lose b; finish", LEFT);
}

#[test]
fn a_staged_file_is_not_taken_for_an_old_one_on_the_disk_of_the_job_directory() {
    let serve = "mkdir disk; ssh d mount --bind disk /mnt";
    let (steps, commands) = ("*:wait:go 2:read:/mnt/input", "echo 1234 >disk/input; lose b; finish");
    assert_says_after(serve, SPARE, STAGING, steps, commands, LEFT);
}

#[test]
fn a_file_that_a_script_has_made_beside_the_job_directory_is_no_loss() {
    let wrapper = r#"hostname >input.$$; mv input.$$ $(hostname).input; "$@""#;
    assert_says(SPARE, wrapper, "*:wait:go 2:read:b.input", "lose b; finish", &["read b", "exit 0"]);
}

#[test]
fn the_last_lines_of_a_script_do_not_miss_a_lost_file() {
    let wrapper =
        r#"echo begun >>/mnt/log; "$@"; echo ended >>/mnt/log; grep -q begun /mnt/log || echo missing"#;
    assert_says(SPARE, wrapper, "*:wait:go", "lose b; finish", LEFT);
}

#[test]
fn a_staged_file_is_lost_to_ranks_that_are_resumed_on_another_computer_which_has_the_same() {
    let wrapper = r#"echo 7 >/mnt/$$; truncate -s 40M /mnt/$$; mv /mnt/$$ /mnt/f; "$@""#;
    let commands =
        "stop; launch resume job --host-list d,c,b,a; finish; launch resume job --host-list a,b,c,d; ended";
    assert_says(
        PACKED,
        wrapper,
        "*:wait:go 2:read:/mnt/f",
        commands,
        &[FOREIGN, &["read 7", "exit 0"]].concat(),
    );
}

#[test]
fn a_file_of_a_rank_that_has_ended_is_not_missed() {
    let steps = format!("{ENDED} 2:list:/mnt/par*");
    assert_says(SPARE, PLAIN, &steps, &format!("{AWAIT_END}; drain b; finish"), &["drain 2", "exit 0"]);
    assert_says(SPARE, PLAIN, &steps, &format!("{AWAIT_END}; lose b; finish"), LEFT);
}

#[test]
fn a_directory_that_a_wrapper_has_found_from_an_earlier_job_is_made_again() {
    let (wrapper, steps) = (r#"mkdir -p /mnt/a/b; "$@""#, "*:wait:go 2:write:/mnt/a/b/out");
    assert_says_after(
        "ssh b mkdir -p /mnt/a/b",
        SPARE,
        wrapper,
        steps,
        "lose b; finish",
        &["wrote", "exit 0"],
    );
}

#[test]
fn a_directory_that_joined_ranks_have_removed_is_made_again_for_those_that_rely_on_it() {
    let steps = "*:wait:go 0:mkdir:/mnt/d 1:run:'mkdir -p /mnt/d' 0:run:'rmdir /mnt/d' 1:write:/mnt/d/f";
    assert_says("-n 2 -k 1 --host-list a,b", PLAIN, steps, JOIN, &["wrote", "exit 0"]);
}

#[test]
fn a_mkdir_elects_one_rank_of_each_first_computer_after_they_have_been_parted_and_packed() {
    let steps = "*:wait:go *:run:'for it in 1 2 3 4 5; do if mkdir /mnt/$it; then echo elected $it $(hostname); fi; done'";
    let commands = "lose b; finish; echo $(grep -c elected out) leaders of $(grep -o 'elected.*' out | sort -u | wc -l) kinds";
    assert_says(PACKED, PLAIN, steps, commands, &["20 leaders of 20 kinds", "exit 0"]);
}

/// Rank 2 has joined rank 0, and each is told that it has made the directory.
#[test]
fn to_remove_a_directory_that_has_elected_ranks_of_two_computers_leaves_a_doubt() {
    for rank in [0, 2] {
        let steps =
            format!("*:wait:go 2:run:'mkdir /mnt/d' *:run:'mkdir /mnt/d; true' {rank}:run:'rmdir /mnt/d'");
        let expected = ["has removed /mnt/d, which ranks of another", "exit 1"];
        assert_says(PACKED, PLAIN, &steps, "lose b; finish", &expected);
    }
}

#[test]
fn joined_ranks_may_make_one_directory_if_they_ignore_that_it_is_there_or_would_have_found_it_anyway() {
    let steps = "*:run:'mkdir /mnt/made; true' *:wait:go *:run:'mkdir /mnt/made /mnt/old; true' \
                 *:run:'mkdir -vp /mnt/a/b; mkdir /mnt/c --parents'";
    let first = "for it in a b c d; do ssh $it mkdir /mnt/old; done";
    assert_says_after(first, PACKED, PLAIN, steps, "lose b; finish", &["exit 0"]);
}

#[test]
fn a_directory_that_a_neighbour_has_made_is_made_again() {
    let steps = "3:mkdir:/mnt/work *:wait:go 2:write:/mnt/work/out";
    assert_says(SPARE, PLAIN, steps, "lose b; finish", &["wrote", "exit 0"]);
}

#[test]
fn a_job_that_is_resumed_elsewhere_does_not_miss_its_files() {
    for look in ["0:list:/mnt/par*", "0:run:'test -e /mnt/part'", "1:read:/mnt/part"] {
        let commands = "stop; launch resume job -k 1 --host-list b,a; finish; launch resume job -k 1 --host-list a,b; ended";
        let steps = format!("0:large-write:/mnt/part *:wait:go {look}");
        assert_says("-n 4 -k 1 --host-list a,b", PLAIN, &steps, commands, &[LEFT, &["exit 0"]].concat());
    }
}

/// Such a job has only loopback addresses.
#[test]
fn a_job_that_was_started_without_hosts_does_not_miss_its_files_on_another_computer() {
    let lost = ["has ended without /mnt/f", "exit 1"];
    let cases = [
        ("0:write:/mnt/f *:wait:go 1:read:/mnt/f", LEFT),
        ("0:run:'date >/mnt/f' *:wait:go 1:list:/mnt/*", LEFT),
        ("0:write:/mnt/f *:wait:go", &lost),
        ("0:write:f 0:write:/mnt/f 0:unlink:/mnt/f *:wait:go 1:read:f", &["read 0", "exit 0"]),
    ];
    for (steps, expected) in cases {
        for resume in ["launch resume job --host-list a:2", "ssh a regrow resume job & launcher=$!"] {
            assert_says_after(OWN_STORE, "-n 2", PLAIN, steps, &format!("stop; {resume}; finish"), expected);
        }
    }
    let (steps, commands) = ("0:write:/mnt/f *:wait:go 1:read:/mnt/f", "stop; launch resume job; finish");
    assert_says_after(OWN_STORE, "-n 2", PLAIN, steps, commands, &["read 0", "exit 0"]);
}

const APPEND_TWICE: &str = "0:large-append:/mnt/f *:wait:go 0:append:/mnt/f";
const WITHOUT_F: &[&str] = &["has ended without /mnt/f", "exit 1"];

#[test]
fn a_file_that_was_cleared_from_its_disk_during_a_stop_is_lost() {
    let (options, clear) =
        ("-n 2 -k 1 --host-list a,b", "stop; ssh a 'rm -r /mnt/*'; launch resume job; finish");
    assert_says(options, PLAIN, APPEND_TWICE, clear, WITHOUT_F);
    assert_says(options, PLAIN, "0:large-write:/mnt/f *:wait:go 0:read:/mnt/f", clear, LEFT);
    let steps = "0:mkdir:/mnt/d 0:write:/mnt/d/f *:wait:go 0:write:/mnt/d/f 0:read:/mnt/d/f";
    assert_says(options, PLAIN, steps, clear, &["read 0", "exit 0"]);
}

#[test]
fn a_job_that_had_hosts_and_is_resumed_on_loopback_does_not_miss_its_files() {
    let (options, commands) =
        ("-n 2 -k 1 --host-list a,b", "stop; launch resume job --machines 2 -k 1; finish");
    assert_says_after(OWN_STORE, options, PLAIN, APPEND_TWICE, commands, WITHOUT_F);
    assert_says_after(
        OWN_STORE,
        options,
        PLAIN,
        "0:run:'truncate -s 40M /mnt/f' *:wait:go 0:read:/mnt/f",
        commands,
        LEFT,
    );
}

#[test]
fn a_job_on_loopback_finds_its_files_after_a_reboot_and_its_finished_output_may_be_taken_away() {
    let steps = "0:write:/mnt/1 0:write:/mnt/f *:wait:go 0:read:/mnt/f 0:list:/mnt/*";
    for reboot in [":", "mount --bind a.id /proc/sys/kernel/random/boot_id"] {
        let commands = format!("stop; rm /mnt/1; {reboot}; launch resume job; finish");
        assert_says_after(OWN_STORE, "-n 2", PLAIN, steps, &commands, &["read 0", "listed", "exit 0"]);
    }
}

#[test]
fn a_job_that_began_on_the_server_of_its_directory_does_not_miss_an_unshared_file_there() {
    let steps = "1:write:scratch/f *:wait:go 1:read:scratch/f";
    assert_says_after(SERVER, "-n 2 --host-list a:2", PLAIN, steps, PART, LEFT);
}

#[test]
fn a_directory_does_not_pass_for_empty_because_its_files_are_lost() {
    let first = "2:mkdir:/mnt/d 2:large-write:/mnt/d/f *:wait:go";
    assert_says(SPARE, PLAIN, &format!("{first} 2:run:'rmdir /mnt/d; true'"), "lose b; finish", LEFT);
    let steps = format!("{first} 2:unlink:/mnt/d/f 2:run:'rmdir /mnt/d'");
    assert_says(SPARE, PLAIN, &steps, "lose b; finish", &["exit 0"]);
}

#[test]
fn a_job_that_is_resumed_after_a_reboot_finds_its_files() {
    let (steps, commands) = (
        "0:write:/mnt/part 0:append:/mnt/part *:wait:go 0:read:/mnt/part",
        "stop; reboot a; reboot b; launch resume job; finish",
    );
    assert_says("-n 2 -k 1 --host-list a,b", PLAIN, steps, commands, &["read 0", "exit 0"]);
}

#[test]
fn several_ranks_of_one_computer_find_their_files_after_two_reboots() {
    let steps = "0:write:/mnt/0 1:write:/mnt/1 2:write:/mnt/2 3:write:/mnt/3 *:wait:go *:wait:end \
                 0:read:/mnt/0 1:read:/mnt/1 2:read:/mnt/2 3:read:/mnt/3";
    let again = "stop; reboot a; reboot b; launch resume job";
    let commands = format!("{again}; touch go; reach end; {again}; touch end; ended");
    assert_says("-n 8 -k 1 --host-list a:4,b:4", PLAIN, steps, &commands, &["read 3", "exit 0"]);
}

/// The job changes a file after its archive, and ends with no other.
const LEG_WITHOUT_ARCHIVE: &str = "stop; launch resume job; touch go; reach end; end_leg; touch end";

#[test]
fn a_job_of_one_computer_is_not_resumed_from_another_that_cannot_reach_its_disk() {
    let commands = format!(
        "{LEG_WITHOUT_ARCHIVE}; launch resume job; ended; ssh a regrow resume job; ssh a wc -l /mnt/out"
    );
    let steps = "*:wait:go 0:append:/mnt/out *:wait:end";
    assert_says(
        "-n 2 --host-list a:2",
        PLAIN,
        steps,
        &commands,
        &["on the own disk of a", "exit 2", "1 /mnt/out"],
    );
}

#[test]
fn a_job_is_not_resumed_from_a_computer_that_lacks_a_file_system() {
    let commands = format!("{LEG_WITHOUT_ARCHIVE}; umount /srv/shared; launch resume job; ended");
    let steps = "*:wait:go 0:append:/srv/shared/out *:wait:end";
    assert_says("-n 2 -k 1 --host-list a,b", PLAIN, steps, &commands, &["not mounted here", "exit 2"]);
}

#[test]
fn the_first_computer_of_a_job_that_has_grown_is_not_drained_of_its_files() {
    let commands = "for it in b c; do ssh $it regrow node job --name $it --address $it & await \"grep -q '$it joined' out\"; done; drain a; finish";
    let steps = "0:write:/mnt/part *:wait:go";
    assert_says("-n 2 --host-list a:2", PLAIN, steps, commands, &["has /mnt/part on", "drain 2", "exit 0"]);
}

#[test]
fn a_file_that_a_neighbour_has_deleted_does_not_halt_a_drain() {
    let steps = "2:write:/mnt/part 3:unlink:/mnt/part *:wait:go";
    assert_says(SPARE, PLAIN, steps, "drain b; finish", &["drain 0", "exit 0"]);
}

#[test]
fn a_rank_that_has_joined_others_does_not_take_their_file_for_its_own() {
    let steps = "*:wait:go 2:write:/mnt/f 0:write:/mnt/f 4:write:/mnt/f 6:write:/mnt/f 2:read:/mnt/f";
    assert_says(PACKED, PLAIN, steps, "drain b; finish", &["read 2", ALIAS, "exit 1"]);
}

/// Rank 1 joins rank 0.
pub const JOIN: &str = "stop; launch resume job --host-list a:2; finish";

#[test]
fn ranks_that_a_resume_has_joined_neither_see_nor_replace_each_others_files() {
    let both = &["read 0", ALIAS, "exit 1"][..];
    let cases = [
        ("0:write:/mnt/f *:wait:go 1:write:/mnt/f 0:read:/mnt/f", both),
        (
            "*:wait:go 0:write:/mnt/f 0:run:'cd /mnt; seq -f %0200g 1500 | xargs touch' 1:write:/mnt/f 0:read:/mnt/f",
            both,
        ),
        ("*:wait:go 1:write:/mnt/f 0:absent:/mnt/f", &["exit 0"]),
        ("*:wait:go 1:write:/mnt/f 0:list:/mnt/*", FOREIGN),
        ("*:wait:go 1:write:/mnt/f 0:write:/mnt/f 1:unlink:/mnt/f 0:list:/mnt/*", FOREIGN),
    ];
    for (steps, expected) in cases {
        assert_says("-n 2 -k 1 --host-list a,b", PLAIN, steps, JOIN, expected);
    }
}

#[test]
fn a_rank_that_has_joined_others_does_not_read_their_file_on_the_disk_of_the_job_directory() {
    let (serve, steps) =
        ("mkdir disk; ssh a mount --bind disk /mnt", "*:wait:go 0:write:/mnt/f 1:absent:/mnt/f");
    assert_says_after(serve, "-n 2 -k 1 --host-list a,b", PLAIN, steps, JOIN, &["absent", "exit 0"]);
}

/// On a, `scratch` is beside the job directory. Every other computer has its own.
const SERVER: &str = "mkdir scratch; for it in b c d; do ssh $it mount -t tmpfs disk scratch; done";

#[test]
fn ranks_that_meet_on_the_server_of_the_job_directory_do_not_take_each_others_unshared_files() {
    let cases = [
        "0:write:scratch/f *:wait:go 1:read:scratch/f",
        "0:write:scratch/f *:wait:go 1:write:scratch/f 0:read:scratch/f",
        "*:wait:go 1:write:scratch/f 0:read:scratch/f",
        "*:wait:go 1:write:scratch/f 0:list:scratch/*",
    ];
    for steps in cases {
        let expected = ["have a file of their own at", "exit 70"];
        assert_says_after(SERVER, "-n 2 -k 1 --host-list a,b", PLAIN, steps, JOIN, &expected);
    }
    let steps = "0:write:scratch/0 0:write:f *:wait:go 1:write:scratch/1 1:write:f 0:read:scratch/0 1:read:scratch/1 0:read:f";
    assert_says_after(SERVER, "-n 2 -k 1 --host-list a,b", PLAIN, steps, JOIN, &["read 1", "exit 0"]);
}

#[test]
fn a_rank_that_appends_to_or_deletes_the_file_of_those_that_it_has_joined_leaves_a_doubt() {
    for verb in ["append", "unlink"] {
        let steps = format!("0:write:/mnt/f *:wait:go 1:{verb}:/mnt/f");
        let expected = ["has changed /mnt/f, which ranks of another machine had made", "exit 1"];
        // Each had a file of that name before the job, so neither can start with none under an alias.
        assert_says_after(EVERYWHERE, "-n 2 -k 1 --host-list a,b", PLAIN, &steps, JOIN, &expected);
    }
}

#[test]
fn joined_ranks_can_use_one_directory_and_one_temporary_name_in_turn() {
    let scratch = "run:'mkdir -p /mnt/d; date >/mnt/d/f; cat /mnt/d/f; rm /mnt/d/f'";
    let steps = format!("0:{scratch} 1:{scratch} *:wait:go 0:{scratch} 1:{scratch} 0:{scratch}");
    assert_says("-n 2 -k 1 --host-list a,b", PLAIN, &steps, JOIN, &["exit 0"]);
}

#[test]
fn ranks_that_a_resume_has_parted_do_not_miss_each_others_changes() {
    let cases = [
        "*:wait:go 0:mkdir:/mnt/d 1:write:/mnt/d/own 0:write:/mnt/f 1:read:/mnt/f",
        "*:wait:go 1:write:/mnt/f 0:read:/mnt/f",
        "0:write:/mnt/f *:wait:go 1:write:/mnt/f 0:read:/mnt/f",
        "0:write:/mnt/f *:wait:go 1:unlink:/mnt/f 0:read:/mnt/f",
        "0:write:/mnt/f 0:open:/mnt/f *:wait:go 1:write:/mnt/f 0:reread:",
        "*:wait:go 1:mkdir:/mnt/d 1:write:/mnt/d/f 0:list:/mnt/*/f",
        "*:wait:go 0:mkdir:/mnt/d 1:list:/mnt/* 0:run:'rmdir /mnt/d' 1:mkdir:/mnt/d",
        "*:wait:go 0:run:'echo 7 >/mnt/f' 1:run:'echo 7 >/mnt/f' 0:read:/mnt/f",
    ];
    for steps in cases {
        assert_says("-n 2 --host-list a:2", PLAIN, steps, PART, LEFT);
    }
}

#[test]
fn parted_ranks_can_use_shared_files_their_own_and_each_others_directories() {
    let steps = "0:write:/mnt/0 0:write:f *:wait:go 1:append:f 1:write:g 1:write:/mnt/1 0:read:f 0:read:g 0:append:g \
                 1:read:g 0:read:/mnt/0 1:read:/mnt/1 1:mkdir:/mnt/d 1:mkdir:/mnt/d/e 0:list:/mnt/d/*";
    assert_says("-n 2 --host-list a:2", PLAIN, steps, PART, &["listed", "exit 0"]);
}

#[test]
fn a_change_on_glusterfs_leaves_a_doubt_once_the_ranks_of_a_computer_have_been_parted() {
    if std::fs::File::open("/dev/fuse").is_err() {
        return eprintln!("skipped: this user cannot mount FUSE");
    }
    let mount = format!(
        "cc {} $(pkg-config --cflags --libs fuse3) -o client; for it in a b; do ssh $it ./client /mnt; done",
        repository().join("tests/programs/like_gluster.c").display()
    );
    let assert_says = |steps: &str, commands, expected: &[&str]| {
        assert_says_after(&mount, "-n 2 --host-list a:2", PLAIN, steps, commands, expected);
    };
    let held = "0:hold:/mnt/f *:wait:go 0:rewrite:";
    for writer in ["*:wait:go 0:update:/mnt/f", "*:wait:go 0:run:'echo 0 1<>/mnt/f'", held] {
        assert_says(&format!("{writer} 1:read:/mnt/f"), PART, &["/mnt/f on GlusterFS", "exit 1"]);
    }
    assert_says("*:wait:go *:read:/mnt/f 1:write:g", PART, &["exit 0"]);
    let together = "stop; launch resume job -k 1 --host-list b:2; finish";
    assert_says("*:wait:go 0:update:/mnt/f 1:read:/mnt/f", together, &["read 0", "exit 0"]);
}

#[test]
fn a_log_to_which_parted_ranks_have_both_appended_leaves_a_doubt() {
    let steps = "*:wait:go 1:append:/mnt/log 0:append:/mnt/log";
    assert_says("-n 2 --host-list a:2", PLAIN, steps, PART, &["has ended without /mnt/log", "exit 1"]);
}

#[test]
fn a_parted_rank_does_not_miss_its_neighbours_file_after_another_resume() {
    let resume = "stop; launch resume job -k 1 --host-list a,b";
    let commands = format!("{resume}; touch go; reach end; {resume}; touch end; ended");
    let steps = "*:wait:go 1:write:/mnt/f *:wait:end 0:read:/mnt/f";
    assert_says("-n 2 --host-list a:2", PLAIN, steps, &commands, LEFT);
}

#[test]
fn a_parted_rank_does_not_miss_a_file_on_the_disk_that_serves_the_job_directory() {
    let (serve, steps) =
        ("mkdir disk; ssh a mount --bind disk /mnt", "*:wait:go 1:write:/mnt/f 0:read:/mnt/f");
    assert_says_after(serve, "-n 2 --host-list a:2", PLAIN, steps, PART, LEFT);
}

/// Twice a shell makes 200 files, and then sees how many bytes it has read. A neighbour's list grows in between.
#[test]
fn parted_ranks_do_not_read_all_their_lists_for_each_new_file() {
    let make = "for it in $(seq 200); do : >/mnt/$$.$it; done; bytes=$(sed -n s/rchar.//p /proc/$$/io)";
    let steps = format!(
        "*:wait:go 1:run:'{make}; echo $bytes >first' 0:run:'cd /mnt; seq -f %0200g 1000 | xargs touch' \
         1:run:'{make}; echo $((bytes < $(cat first) + 10000000)) is the verdict'"
    );
    assert_says("-n 2 --host-list a:2", PLAIN, &steps, PART, &["1 is the verdict", "exit 0"]);
}

/// The machines b and e are one computer.
#[test]
fn a_rank_that_stays_does_not_miss_the_new_file_of_a_neighbour_that_was_drained() {
    let (alias, options) =
        ("echo 10.9.0.2 e >>hosts; cp b.pid e.pid", "-n 3 -k 1 --host-list 'a,b,e port=20600,d spare'");
    let steps = "*:wait:go 2:write:/mnt/f 1:read:/mnt/f";
    assert_says_after(alias, options, PLAIN, steps, "drain e; finish", &[LEFT, &["drain 0"]].concat());
}

#[test]
fn a_staged_directory_that_mv_has_put_into_another_is_not_missed() {
    let wrapper = r#"mkdir -p /mnt/$$/d /mnt/e; truncate -s 40M /mnt/$$/d/f; mv /mnt/$$/d /mnt/e; "$@""#;
    assert_says(SPARE, wrapper, "*:wait:go 2:read:/mnt/e/d/f", "lose b; finish", LEFT);
}

#[test]
fn a_file_whose_directory_could_not_be_renamed_is_not_missed() {
    let steps = "2:run:'cd /mnt; mkdir d e; touch d/x e/f; mv -T e d; rm -r d' *:wait:go 2:read:/mnt/e/f";
    assert_says(SPARE, PLAIN, steps, "lose b; finish", LEFT);
}

#[test]
fn a_directory_that_a_file_has_passed_through_is_no_loss() {
    let steps =
        "2:mkdir:/mnt/d 2:run:'date >/mnt/x; mv /mnt/x /mnt/d; rm /mnt/d/x' *:wait:go 2:write:/mnt/d/y";
    assert_says(SPARE, PLAIN, steps, "lose b; finish", &["wrote", "exit 0"]);
}

#[test]
fn a_directory_that_could_not_be_removed_is_made_again() {
    let steps =
        "2:mkdir:/mnt/d 2:write:/mnt/d/x 2:run:'rmdir /mnt/d || rm /mnt/d/x' *:wait:go 2:write:/mnt/d/y";
    assert_says(SPARE, PLAIN, steps, "drain b; finish", &["drain 0", "exit 0"]);
}

#[test]
fn output_that_was_taken_away_before_a_reboot_is_not_on_another_machine() {
    let steps = "0:mkdir:days 0:write:days/1 *:wait:go 0:write:days/2 0:list:days/*";
    let commands = "stop; rm days/1; reboot a; launch resume job; finish";
    assert_says("-n 2 --host-list a:2", PLAIN, steps, commands, &["listed", "exit 0"]);
}

#[test]
fn a_rank_with_files_can_be_killed_on_the_only_machine_of_its_job() {
    let commands = r#"count() { regrow status job --json | grep -Po '\d+(?=,"checkpoint_age_ms")'; }
        await '[ "$(count)" ]'; now=$(count); await '[ $(count) -gt $((now + 1)) ]'; regrow kill job --rank 0 || true; finish"#;
    assert_says(
        "-n 1 --host-list a:1 --checkpoint-every 100ms",
        PLAIN,
        "0:write:result *:wait:go",
        commands,
        &["killing rank 0", "exit 0"],
    );
}

#[test]
fn a_file_that_was_made_anew_long_ago_is_not_left_behind() {
    let steps = "*:wait:go 2:write:/mnt/f 2:run:'cd /mnt; seq -f %0200g 1500 | xargs touch' 2:read:/mnt/f";
    assert_says(SPARE, r#"date >/mnt/f; "$@""#, steps, "lose b; finish", &["read 2", "exit 0"]);
}

/// Rank 3 writes `/mnt/f` on d and ends. Rank 2 then comes back to b, where both began.
#[track_caller]
pub fn assert_says_after_return(wrapper: &str, first: &str, last: &str, expected: &[&str]) {
    let steps = format!("{first} *:wait:go 3:write:/mnt/f *:finalize 3:exit *:wait:end {last}");
    let commands = format!(
        r#"lose b; touch go; reach end; {AWAIT_END}
        ssh b regrow node job --name e --address b --store /var/tmp/e & await "grep -q 'e joined' out"
        regrow kill job --force --machine d; await '[ $(grep -c "restarting rank" out) -ge 2 ]'; touch end; ended"#
    );
    assert_says(SPARE, wrapper, &steps, &commands, expected);
}

const OLD: &str = r#"echo old >/mnt/f; "$@""#;

#[test]
fn a_rank_that_comes_back_does_not_take_its_old_file_for_the_new_one() {
    assert_says_after_return(OLD, "", "2:read:/mnt/f", LEFT);
}

#[test]
fn a_rank_that_comes_back_does_not_miss_a_file_whose_name_it_had_once_removed_there() {
    let first = "2:write:/mnt/f 2:unlink:/mnt/f";
    assert_says_after_return(PLAIN, first, "2:read:/mnt/f", LEFT);
}

#[test]
fn a_rank_that_comes_back_can_make_a_lost_file_anew() {
    assert_says_after_return(OLD, "", "2:write:/mnt/f 2:read:/mnt/f", &["read 2", "exit 0"]);
}

/// Rank 0 writes `/mnt/f` on a, removes it on c, and is resumed on a.
#[track_caller]
pub fn assert_says_after_removal(away: &str, last: &str, expected: &[&str]) {
    let steps = format!("0:write:/mnt/f *:wait:go {away} 0:unlink:/mnt/f *:wait:end {last}");
    let commands = "stop; launch resume job --host-list c,b; touch go; reach end; \
                    stop; launch resume job --host-list a,b; touch end; ended";
    assert_says("-n 2 -k 1 --host-list a,b", PLAIN, &steps, commands, expected);
}

#[test]
fn a_rank_that_comes_back_does_not_read_a_file_that_it_has_removed_elsewhere() {
    for away in ["", "0:write:/mnt/f"] {
        assert_says_after_removal(away, "0:read:/mnt/f", LEFT);
    }
}

#[test]
fn a_rank_that_comes_back_can_write_a_name_that_it_has_removed_elsewhere() {
    assert_says_after_removal("", "0:write:/mnt/f 0:read:/mnt/f 0:list:/mnt/*", &["listed", "exit 0"]);
}

#[test]
fn a_rank_that_has_removed_an_older_file_does_not_find_the_spares() {
    let steps = "2:unlink:/mnt/f *:wait:go 2:read:/mnt/f";
    assert_says_after(EVERYWHERE, SPARE, PLAIN, steps, "lose b; finish", LEFT);
}

#[test]
fn a_file_that_a_rank_which_has_ended_had_stored_into_is_not_taken_for_the_spares() {
    let steps = "3:store:/mnt/f *:wait:go *:finalize 3:exit *:wait:end 2:read:/mnt/f";
    // Without a checkpoint after the mapping, the loss would halt the job for that.
    let commands = r#"count() { regrow status job --json | grep -Po '\d+(?=,"checkpoint_age_ms")' | sed -n 4p; }
        await '[ "$(count)" ]'; now=$(count); await '[ $(count) -gt $((now + 2)) ]'
        touch go; reach end; await "regrow status job --json | grep -q 'exit.:0'"
        ssh b grep -q 3 /mnt/f; lose b; touch end; ended"#;
    let options = format!("{SPARE} --checkpoint-every 200ms");
    assert_says_after(EVERYWHERE, &options, PLAIN, steps, commands, LEFT);
}

#[test]
fn a_file_that_a_rank_which_has_ended_had_changed_in_place_is_not_missed() {
    let steps = "*:wait:go 3:update:/mnt/part *:finalize 3:exit *:wait:end 2:read:/mnt/part";
    let commands = format!(
        "ssh b 'echo 0 >/mnt/part'; touch go; reach end; {AWAIT_END}; ssh b grep -q 3 /mnt/part; lose b; touch end; ended"
    );
    assert_says(SPARE, PLAIN, steps, &commands, LEFT);
}

#[test]
fn a_file_that_a_script_has_changed_in_place_is_not_taken_for_the_spares() {
    let (wrapper, steps) = (r#"echo 1 1<>/mnt/f; "$@""#, "*:wait:go 2:read:/mnt/f");
    assert_says_after(EVERYWHERE, SPARE, wrapper, steps, "lose b; finish", LEFT);
}

#[test]
fn a_file_that_a_script_has_only_opened_for_writing_too_is_no_loss() {
    let (wrapper, steps) = (r#"cat <>/mnt/f >/dev/null; "$@""#, "*:wait:go 2:read:/mnt/f");
    assert_says_after(EVERYWHERE, SPARE, wrapper, steps, "lose b; finish", &["read 0", "exit 0"]);
}

#[test]
fn a_program_that_cannot_be_watched_leaves_a_doubt_after_a_move() {
    let cases = [
        (SPARE, "2:write:/mnt/f 2:run:'env -u LD_PRELOAD rm /mnt/f' *:wait:go", "lose b; finish"),
        ("-n 2 --host-list a:2", "*:wait:go 0:write:/mnt/f 1:run:'env -u LD_PRELOAD test -e /mnt/f'", PART),
    ];
    for (options, steps, commands) in cases {
        assert_says(options, PLAIN, steps, commands, &["cannot be watched", "exit 1"]);
    }
}

/// A rank gives that warning only once.
#[test]
fn semaphores_and_the_marks_of_openmp_do_not_use_up_the_warning_of_an_own_disk() {
    let semaphore = format!("/dev/shm/sem.regrow-{}", std::process::id());
    let steps = format!(
        "2:write:/mnt/__KMP_REGISTERED_LIB_1 2:write:{semaphore} 2:unlink:{semaphore} 2:write:/mnt/f *:wait:go"
    );
    assert_says(SPARE, PLAIN, &steps, "finish", &["writes /mnt/f on its machine's own disk", "exit 0"]);
}

#[test]
fn the_file_with_which_python_tries_its_temporary_directory_draws_no_warning() {
    let program = r#"cat >model.py <<END
import ctypes, tempfile
mpi = ctypes.CDLL("libmpi.so.12")
mpi.MPI_Init(None, None)
tempfile.gettempdir()
open("/mnt/f", "w").close()
mpi.MPI_Finalize()
END
:"#;
    let commands = r#"finish; echo "$(grep -c 'own disk' out) in all""#;
    let expected = ["writes /mnt/f on its machine's own disk", "1 in all", "exit 0"];
    assert_says_after(program, SPARE, "TMPDIR=/mnt exec python3 model.py", "", commands, &expected);
}
