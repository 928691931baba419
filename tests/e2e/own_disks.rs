//! Files on a machine's own disk, on computers that each have one. See `programs/disks.sh` and `programs/disks.c`.

use regrow_tests::{Program, Reservation, repository, staged_build};
use std::process::Command;

/// Ranks 2 and 3 are on b.
const SPARE: &str = "-n 6 -k 2 --host-list 'a,b,c,d spare'";
/// The same, and those two have to join others.
const PACKED: &str = "-n 8 -k 2 --host-list a,b,c,d";
const LEFT: &str = "which the job has left on the disk of another machine";

/// Starts a job whose `wrapper` calls the program `$1`, and goes on with `commands` once that waits for `go`.
#[track_caller]
fn assert_says(options: &str, wrapper: &str, steps: &str, commands: &str, expected: &[&str]) {
    assert_says_after(":", options, wrapper, steps, commands, expected);
}

#[track_caller]
fn assert_says_after(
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
    expected.iter().for_each(|text| assert!(said.contains(text), "no {text:?} after:\n{script}\n{said}"));
}

const PLAIN: &str = r#"exec "$@""#;
const STAGING: &str = r#"hostname >/mnt/input.$$; mv /mnt/input.$$ /mnt/input; "$@""#;

#[test]
fn a_file_that_a_script_has_staged_is_not_missed() {
    let steps = "*:wait:go 2:read:/mnt/input";
    assert_says(SPARE, STAGING, steps, "drain b; finish", &["drain 2", "exit 0"]);
    assert_says(SPARE, STAGING, steps, "lose b; finish", &[LEFT, "exit 70"]);
}

#[test]
fn nor_is_one_on_the_disk_that_serves_the_job_directory() {
    let (serve, steps) = ("mkdir disk; ssh b mount --bind disk /mnt", "*:wait:go 2:read:/mnt/input");
    assert_says_after(serve, SPARE, STAGING, steps, "lose b; finish", &[LEFT, "exit 70"]);
}

#[test]
fn nor_is_it_taken_for_an_old_one_on_the_disk_of_the_job_directory() {
    let serve = "mkdir disk; ssh d mount --bind disk /mnt";
    let (steps, commands) = ("*:wait:go 2:read:/mnt/input", "echo 1234 >disk/input; lose b; finish");
    assert_says_after(serve, SPARE, STAGING, steps, commands, &[LEFT, "exit 70"]);
}

#[test]
fn one_that_is_shared_with_the_job_directory_is_no_loss() {
    let wrapper = r#"hostname >input.$$; mv input.$$ $(hostname).input; "$@""#;
    assert_says(SPARE, wrapper, "*:wait:go 2:read:b.input", "lose b; finish", &["read b", "exit 0"]);
}

#[test]
fn nor_do_the_scripts_last_lines_miss_it() {
    let wrapper =
        r#"echo begun >>/mnt/log; "$@"; echo ended >>/mnt/log; grep -q begun /mnt/log || echo missing"#;
    assert_says(SPARE, wrapper, "*:wait:go", "lose b; finish", &[LEFT, "exit 70"]);
}

#[test]
fn logs_scratch_directories_and_temporary_files_are_no_loss() {
    let wrapper = r#"mkdir -p /mnt/a/b; echo begun >>/mnt/log; t=$(mktemp -p /mnt/a/b); echo >$t; rm $t; "$@"; echo ended >>/mnt/log"#;
    let steps = "*:wait:go 2:write:/mnt/a/b/out 2:list:/mnt/a/b/*";
    assert_says(SPARE, wrapper, steps, "drain b; finish", &["drain 0", "exit 0"]);
    assert_says(SPARE, wrapper, steps, "lose b; finish", &["exit 0"]);
}

#[test]
fn nor_is_a_staged_file_that_is_only_deleted_or_that_is_there_too() {
    let wrapper = r#"t=$(mktemp -p /mnt); echo 7 >$t; "$@"; rm $t"#;
    assert_says(SPARE, wrapper, "*:wait:go", "lose b; finish", &["exit 0"]);
    let wrapper = r#"echo 7 >/mnt/input.$$; mv /mnt/input.$$ /mnt/input; "$@""#;
    let commands = "stop; launch resume job --host-list d,c,b,a; finish";
    assert_says(PACKED, wrapper, "*:wait:go 2:read:/mnt/input", commands, &["read 7", "exit 0"]);
}

const ENDED: &str = "3:write:/mnt/part *:finalize 3:exit *:wait:go";
const AWAIT_END: &str = "await '[ $(pgrep -c disks.c.out) = 5 ]'";

#[test]
fn a_file_of_a_rank_that_has_ended_is_not_missed() {
    let steps = format!("{ENDED} 2:list:/mnt/par*");
    assert_says(SPARE, PLAIN, &steps, &format!("{AWAIT_END}; drain b; finish"), &["drain 2", "exit 0"]);
    assert_says(SPARE, PLAIN, &steps, &format!("{AWAIT_END}; lose b; finish"), &["exit 70"]);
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
        let steps = format!("0:write:/mnt/part *:wait:go {look}");
        assert_says("-n 4 -k 1 --host-list a,b", PLAIN, &steps, commands, &[LEFT, "exit 70", "exit 0"]);
    }
}

#[test]
fn one_that_is_resumed_after_a_reboot_finds_them() {
    let (steps, commands) = (
        "0:write:/mnt/part 0:append:/mnt/part *:wait:go 0:read:/mnt/part",
        "stop; reboot a; reboot b; launch resume job; finish",
    );
    assert_says("-n 2 -k 1 --host-list a,b", PLAIN, steps, commands, &["read 0", "exit 0"]);
}

/// Whichever arrives first adopts the files of all.
#[test]
fn so_do_several_ranks_of_one_computer() {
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
fn nor_is_any_job_from_one_that_lacks_a_file_system() {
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

const ONE_NAME: &str = "*:wait:go 2:write:/mnt/f 0:write:/mnt/f 4:write:/mnt/f 6:write:/mnt/f 2:read:/mnt/f";

#[test]
fn a_rank_that_has_joined_others_does_not_take_their_file_for_its_own() {
    assert_says(PACKED, PLAIN, ONE_NAME, "drain b; finish", &["a file of their own at /mnt/f", "exit 70"]);
}

/// Rank 0 stays where it was.
const PART: &str = "stop; launch resume job -k 1 --host-list a,b; finish";

#[test]
fn ranks_that_have_been_parted_do_not_miss_each_others_new_files() {
    let steps = "*:wait:go 0:mkdir:/mnt/d 1:write:/mnt/d/own 0:write:/mnt/f 1:read:/mnt/f";
    assert_says("-n 2 --host-list a:2", PLAIN, steps, PART, &["it looks for /mnt/f", "exit 70"]);
}

#[test]
fn a_rank_that_is_resumed_beside_others_does_not_write_over_their_earlier_file() {
    let steps = "0:write:/mnt/f *:wait:go 1:write:/mnt/f 0:read:/mnt/f";
    let commands = "stop; launch resume job --host-list a:2; finish";
    assert_says("-n 2 -k 1 --host-list a,b", PLAIN, steps, commands, &["a file of their own at /mnt/f"]);
}

#[test]
fn nor_over_one_that_is_far_back_in_the_list() {
    let steps = "*:wait:go 0:write:/mnt/f 0:run:'cd /mnt; seq -f %0200g 1500 | xargs touch' 1:write:/mnt/f";
    let commands = "stop; launch resume job --host-list a:2; finish";
    assert_says("-n 2 -k 1 --host-list a,b", PLAIN, steps, commands, &["a file of their own at /mnt/f"]);
}

#[test]
fn a_staged_directory_that_mv_has_put_into_another_is_not_missed() {
    let wrapper = r#"mkdir -p /mnt/$$/d /mnt/e; echo 7 >/mnt/$$/d/f; mv /mnt/$$/d /mnt/e; "$@""#;
    assert_says(SPARE, wrapper, "*:wait:go 2:read:/mnt/e/d/f", "lose b; finish", &[LEFT, "exit 70"]);
}

#[test]
fn a_directory_that_a_file_has_passed_through_is_no_loss() {
    let steps =
        "2:mkdir:/mnt/d 2:run:'date >/mnt/x; mv /mnt/x /mnt/d; rm /mnt/d/x' *:wait:go 2:write:/mnt/d/y";
    assert_says(SPARE, PLAIN, steps, "lose b; finish", &["wrote", "exit 0"]);
}

#[test]
fn one_that_could_not_be_removed_is_made_again() {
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
fn assert_says_after_return(wrapper: &str, first: &str, last: &str, expected: &[&str]) {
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
    assert_says_after_return(OLD, "", "2:read:/mnt/f", &[LEFT, "exit 70"]);
}

#[test]
fn nor_does_it_miss_one_whose_name_it_had_once_removed_there() {
    let first = "2:write:/mnt/f 2:unlink:/mnt/f";
    assert_says_after_return(PLAIN, first, "2:read:/mnt/f", &[LEFT, "exit 70"]);
}

#[test]
fn but_it_can_make_that_file_anew() {
    assert_says_after_return(OLD, "", "2:write:/mnt/f 2:read:/mnt/f", &["read 2", "exit 0"]);
}

const LOGGING: &str = r#"echo begun >>/mnt/log; "$@""#;

#[test]
fn a_directory_with_a_log_can_be_listed_after_a_drain() {
    let steps = "*:wait:go 2:list:/mnt/lo*";
    assert_says(SPARE, LOGGING, steps, "drain b; finish", &["drain 0", "listed", "exit 0"]);
    assert_says(SPARE, LOGGING, &format!("{steps} 2:read:/mnt/log"), "drain b; finish", &[LEFT, "exit 70"]);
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

/// A known issue. Nothing shows that such a program does not read the log.
#[test]
#[should_panic(expected = "no \"exit 0\" after")]
fn a_program_that_cannot_be_watched_can_run_after_a_log_was_left_behind() {
    assert_says(SPARE, LOGGING, "*:wait:go 2:run:'env -i true'", "drain b; finish", &["exit 0"]);
}

#[test]
fn nor_does_one_that_has_stayed_miss_the_new_file_of_one_that_has_moved() {
    assert_says(
        "-n 2 --host-list a:2",
        PLAIN,
        "*:wait:go 1:write:/mnt/f 0:read:/mnt/f",
        PART,
        &[LEFT, "exit 70"],
    );
}

#[test]
fn nor_does_it_read_the_old_file_that_the_other_has_replaced() {
    let steps = "0:write:/mnt/f *:wait:go 1:write:/mnt/f 0:read:/mnt/f";
    assert_says("-n 2 --host-list a:2", PLAIN, steps, PART, &[LEFT, "exit 70"]);
}

#[test]
fn nor_does_it_miss_the_new_one_after_another_resume() {
    let resume = "stop; launch resume job -k 1 --host-list a,b";
    let commands = format!("{resume}; touch go; reach end; {resume}; touch end; ended");
    let steps = "*:wait:go 1:write:/mnt/f *:wait:end 0:read:/mnt/f";
    assert_says("-n 2 --host-list a:2", PLAIN, steps, &commands, &[LEFT, "exit 70"]);
}

#[test]
fn nor_on_the_disk_that_serves_the_job_directory() {
    let (serve, steps) =
        ("mkdir disk; ssh a mount --bind disk /mnt", "*:wait:go 1:write:/mnt/f 0:read:/mnt/f");
    assert_says_after(serve, "-n 2 --host-list a:2", PLAIN, steps, PART, &[LEFT, "exit 70"]);
}

#[test]
fn ranks_that_are_joined_and_parted_again_keep_a_staged_file_that_both_have() {
    let wrapper = r#"echo 7 >/mnt/input.$$; mv /mnt/input.$$ /mnt/input; "$@""#;
    let steps = "*:wait:go 1:read:/mnt/input 0:read:/mnt/input";
    let commands = "stop; launch resume job --host-list a:2; touch go; reach end; stop; \
                    launch resume job -k 1 --host-list a,b; touch end; ended";
    let steps = format!("{steps} *:wait:end 1:read:/mnt/input 0:read:/mnt/input");
    assert_says("-n 2 -k 1 --host-list a,b", wrapper, &steps, commands, &["read 7", "exit 0"]);
}

#[test]
fn one_that_has_stayed_can_share_a_staged_file_with_one_that_joins_it() {
    let wrapper = r#"echo 7 >/mnt/input.$$; mv /mnt/input.$$ /mnt/input; "$@""#;
    let steps = "*:wait:go *:read:/mnt/input *:read:/mnt/input";
    let commands = "stop; launch resume job -k 1 --host-list a:2,b:2; finish";
    assert_says("-n 4 -k 1 --host-list a,b,c,d", wrapper, steps, commands, &["read 7", "exit 0"]);
}

#[test]
fn parted_ranks_can_use_shared_files_and_their_own() {
    let steps = "0:write:/mnt/0 0:write:f *:wait:go 1:append:f 1:write:g 1:write:/mnt/1 1:append:/mnt/log 0:append:/mnt/log \
                 0:read:f 0:read:g 0:append:g 1:read:g 0:read:/mnt/0 1:read:/mnt/1";
    assert_says("-n 2 --host-list a:2", PLAIN, steps, PART, &["exit 0"]);
}

#[test]
fn a_program_that_cannot_be_watched_does_not_miss_the_new_file_of_a_former_neighbour() {
    let look = "1:run:'env -i test -e /mnt/f'";
    let steps = format!("*:wait:go 0:write:/mnt/f {look}");
    assert_says("-n 2 --host-list a:2", PLAIN, &steps, PART, &[LEFT, "exit 70"]);
}

#[test]
fn nor_after_its_rank_has_been_restarted() {
    let steps = "0:write:/mnt/f *:wait:go 0:write:/mnt/f *:wait:end 1:run:'env -i test -e /mnt/f'";
    let commands = r#"stop; launch resume job -k 1 --host-list a,b; touch go; reach end
        regrow kill job --force --rank 1; await "grep -q restarting out"; touch end; ended"#;
    assert_says("-n 2 --host-list a:2", PLAIN, steps, commands, &[LEFT, "exit 70"]);
}

#[test]
fn neither_it_nor_a_listing_misses_a_new_directory() {
    for look in ["0:run:'env -i test -d /mnt/d'", "0:list:/mnt/d*"] {
        let steps = format!("*:wait:go 1:write:shared 1:mkdir:/mnt/d {look}");
        assert_says("-n 2 --host-list a:2", PLAIN, &steps, PART, &["exit 0"]);
    }
    let steps = "*:wait:go 1:mkdir:/mnt/d 1:write:/mnt/d/f 0:list:/mnt/*/f";
    assert_says("-n 2 --host-list a:2", PLAIN, steps, PART, &[LEFT, "exit 70"]);
}

/// A known issue. Nothing shows that such a program does not read that file.
#[test]
#[should_panic(expected = "no \"exit 0\" after")]
fn a_parted_rank_can_run_such_a_program_though_its_neighbour_has_a_file_of_its_own() {
    let steps = "*:wait:go 1:write:/mnt/1 0:run:'env -i true'";
    assert_says("-n 2 --host-list a:2", PLAIN, steps, PART, &["exit 0"]);
}

/// A known issue. The list does not say what a file holds until the next capture, and then only if a script has made it.
#[test]
#[should_panic(expected = "no \"exit 0\" after")]
fn parted_ranks_can_stage_the_same_bytes_under_one_name() {
    let stage = "run:'echo 7 >/mnt/$$; mv /mnt/$$ /mnt/f'";
    let steps = format!("*:wait:go 0:{stage} 1:{stage} 0:read:/mnt/f");
    assert_says("-n 2 --host-list a:2", PLAIN, &steps, PART, &["exit 0"]);
}

/// Rank 0 writes `/mnt/f` on a, removes it on c, and is resumed on a.
#[track_caller]
fn assert_says_after_removal(away: &str, last: &str, expected: &[&str]) {
    let steps = format!("0:write:/mnt/f *:wait:go {away} 0:unlink:/mnt/f *:wait:end {last}");
    let commands = "stop; launch resume job --host-list c,b; touch go; reach end; \
                    stop; launch resume job --host-list a,b; touch end; ended";
    assert_says("-n 2 -k 1 --host-list a,b", PLAIN, &steps, commands, expected);
}

#[test]
fn a_rank_that_comes_back_does_not_read_a_file_that_it_has_removed_elsewhere() {
    for away in ["", "0:write:/mnt/f"] {
        assert_says_after_removal(away, "0:read:/mnt/f", &[LEFT, "exit 70"]);
    }
}

#[test]
fn but_it_can_write_that_name_again() {
    assert_says_after_removal("", "0:write:/mnt/f 0:read:/mnt/f 0:list:/mnt/*", &["listed", "exit 0"]);
}

/// A known issue. The job has never made that file, so no list says that the spare has one.
#[test]
#[should_panic(expected = "read 0")]
fn a_rank_that_has_removed_an_older_file_does_not_find_the_spares() {
    let steps = "2:unlink:/mnt/f *:wait:go 2:read:/mnt/f";
    assert_says_after(EVERYWHERE, SPARE, PLAIN, steps, "lose b; finish", &["exit 70"]);
}

/// A known issue. In a first leg, a rank that has never been restarted is not checked. The machines b and e are one computer.
#[test]
#[should_panic(expected = "the job has missed a file, and exited with 0")]
fn a_rank_that_stays_does_not_miss_the_new_file_of_a_neighbour_that_was_drained() {
    let (alias, options) =
        ("echo 10.9.0.2 e >>hosts; cp b.pid e.pid", "-n 3 -k 1 --host-list 'a,b,e port=20600,d spare'");
    let steps = "*:wait:go 2:write:/mnt/f 1:read:/mnt/f";
    assert_says_after(alias, options, PLAIN, steps, "drain e; finish", &["drain 0"]);
}

/// A known issue. A rank's stores through a mapping are not listed.
#[test]
#[should_panic(expected = "read 0")]
fn a_file_that_a_rank_which_has_ended_had_stored_into_is_not_taken_for_the_spares() {
    let steps = "3:store:/mnt/f *:wait:go *:finalize 3:exit *:wait:end 2:read:/mnt/f";
    // Without a checkpoint after the mapping, the loss would halt the job for that.
    let commands = r#"count() { regrow status job --json | grep -Po '\d+(?=,"checkpoint_age_ms")' | sed -n 4p; }
        await '[ "$(count)" ]'; now=$(count); await '[ $(count) -gt $((now + 2)) ]'
        touch go; reach end; await "regrow status job --json | grep -q 'exit.:0'"
        ssh b grep -q 3 /mnt/f; lose b; touch end; ended"#;
    let options = format!("{SPARE} --checkpoint-every 200ms");
    assert_says_after(EVERYWHERE, &options, PLAIN, steps, commands, &["exit 70"]);
}

/// A known issue. A removal elsewhere is only noticed as a rank arrives.
#[test]
#[should_panic(expected = "read 0")]
fn a_parted_rank_does_not_read_a_file_that_its_neighbour_has_removed() {
    let steps = "0:write:/mnt/f *:wait:go 1:unlink:/mnt/f 0:read:/mnt/f";
    assert_says("-n 2 --host-list a:2", PLAIN, steps, PART, &[LEFT, "exit 70"]);
}

/// A known issue. The listing makes a copy of that directory, which stays.
#[test]
#[should_panic(expected = "the job has missed a file, and exited with 0")]
fn nor_does_it_keep_a_directory_that_it_has_listed() {
    let steps = "*:wait:go 0:mkdir:/mnt/d 1:list:/mnt/* 0:run:'rmdir /mnt/d' 1:mkdir:/mnt/d";
    assert_says("-n 2 --host-list a:2", PLAIN, steps, PART, &[]);
}

/// A known issue. The older file is still there, and nothing shows that such a program does not read it.
#[test]
#[should_panic(expected = "no \"exit 0\" after")]
fn a_rank_that_comes_back_can_run_such_a_program_after_it_has_removed_its_file_elsewhere() {
    assert_says_after_removal("0:write:/mnt/f", "0:run:'env -i true'", &["exit 0"]);
}

/// A known issue. Nothing shows which part of that disk the other computers share.
#[test]
#[should_panic(expected = "read 0")]
fn nor_does_one_that_has_joined_others_read_their_file_on_the_disk_of_the_job_directory() {
    let (serve, steps) =
        ("mkdir disk; ssh a mount --bind disk /mnt", "*:wait:go 0:write:/mnt/f 1:read:/mnt/f");
    let commands = "stop; launch resume job --host-list a:2; finish";
    assert_says_after(serve, "-n 2 -k 1 --host-list a,b", PLAIN, steps, commands, &["exit 70"]);
}

/// A known issue. A rank that has stayed is not checked for the files of those that have joined it.
#[test]
#[should_panic(expected = "read 1")]
fn nor_does_one_that_has_been_joined_read_the_newcomers_file() {
    let commands = "stop; launch resume job --host-list a:2; finish";
    let steps = "*:wait:go 1:write:/mnt/f 0:read:/mnt/f";
    assert_says("-n 2 -k 1 --host-list a,b", PLAIN, steps, commands, &["exit 70"]);
}

/// A known issue. Nothing tells it from a file that nobody needs.
#[test]
#[should_panic(expected = "the job has missed a file, and exited with 0")]
fn the_loss_of_a_file_that_only_the_user_would_look_for_halts_the_job() {
    let commands = "lose b; finish; ssh d test -e /mnt/part || echo missing";
    assert_says(SPARE, r#"echo result >/mnt/part; "$@""#, "*:wait:go", commands, &[]);
}

#[test]
fn so_does_that_of_one_which_a_rank_that_has_ended_had_changed_in_place() {
    let steps = "*:wait:go 3:update:/mnt/part *:finalize 3:exit *:wait:end 2:read:/mnt/part";
    let commands = format!(
        "ssh b 'echo 0 >/mnt/part'; touch go; reach end; {AWAIT_END}; ssh b grep -q 3 /mnt/part; lose b; touch end; ended"
    );
    assert_says(SPARE, PLAIN, steps, &commands, &["wrote", "exit 70"]);
}

const EVERYWHERE: &str = "for it in a b c d; do ssh $it 'echo 0 >/mnt/f'; done";

#[test]
fn a_file_that_a_script_has_changed_in_place_is_not_taken_for_the_spares() {
    let (wrapper, steps) = (r#"echo 1 1<>/mnt/f; "$@""#, "*:wait:go 2:read:/mnt/f");
    assert_says_after(EVERYWHERE, SPARE, wrapper, steps, "lose b; finish", &[LEFT, "exit 70"]);
}

#[test]
fn one_that_it_has_only_opened_so_is_no_loss() {
    let (wrapper, steps) = (r#"cat <>/mnt/f >/dev/null; "$@""#, "*:wait:go 2:read:/mnt/f");
    assert_says_after(EVERYWHERE, SPARE, wrapper, steps, "lose b; finish", &["read 0", "exit 0"]);
}

/// A known issue. A drain cannot know which names the program will use.
#[test]
#[should_panic(expected = "no \"exit 0\" after")]
fn ranks_that_share_a_disk_after_a_drain_keep_their_files_apart() {
    assert_says(PACKED, PLAIN, ONE_NAME, "drain b; finish", &["exit 0"]);
}
