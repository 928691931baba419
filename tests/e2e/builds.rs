//! The program, its libraries and Regrow are rebuilt or deleted while the job runs. It keeps the build that it began with.

use regrow_tests::{Job, Program, repository, staged_build, succeed};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use std::fs;
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::process::Command;

const FIVE: &str = "-n 3 --machines 3 --spares 2 -k 2";

/// Where `programs/builds/model.c` is installed.
struct Installation {
    directory: tempfile::TempDir,
    prefix: PathBuf,
}

impl Installation {
    fn new() -> Installation {
        let directory = tempfile::tempdir().unwrap();
        let prefix = directory.path().canonicalize().unwrap().join("installed");
        let installation = Installation { directory, prefix };
        installation.build(1, &installation.prefix);
        installation
    }

    fn build(&self, number: u32, into: &Path) {
        let install = repository().join("tests/programs/builds/install");
        succeed(Command::new(install).arg(number.to_string()).args([into, &self.prefix]));
    }

    fn options(&self, more: &str) -> String {
        format!("{FIVE} --env LD_LIBRARY_PATH={0}/first:{0}/second {more}", self.prefix.display())
    }

    fn program(&self, name: &str) -> Program {
        Program { path: self.prefix.join("bin").join(name), args: String::new() }
    }

    /// Truncates each file and writes build 2 into it, as `cp` does. A file that is being run is replaced instead.
    fn overwrite(&self) {
        let next = self.directory.path().join("next");
        self.build(2, &next);
        succeed(Command::new("cp").arg("-rfT").args([&next, &self.prefix]));
    }

    fn delete(&self) {
        fs::remove_dir_all(&self.prefix).unwrap();
    }
}

/// The kept copies of files with this name.
fn kept(job: &Job, name: &str) -> Vec<PathBuf> {
    let found = succeed(Command::new("find").arg(job.path("job/code")).args(["-type", "f", "-name", name]));
    found.lines().map(PathBuf::from).collect()
}

#[test]
fn survivors_and_restarted_ranks_keep_their_build_before_and_after_a_checkpoint() {
    for (interval, checkpoints) in [("1h", 0), ("500ms", 1)] {
        let model = Installation::new();
        let mut job =
            Job::run(&model.options(&format!("--checkpoint-every {interval}")), &model.program("model"));
        job.wait_for_checkpoints(checkpoints).tell("load").wait_for_line("loaded");
        model.overwrite();
        job.wait_for_progress().kill_rank(1).wait_for_recovery();
        model.delete();
        job.wait_for_progress().kill_machines(&["m2"]).wait_for_recovery();
        job.wait_for_progress();
        assert_eq!(kept(&job, "late.so").len(), 1, "ranks share one copy");
        job.stop().assert_passed();
    }
}

#[test]
fn the_script_that_starts_the_ranks_keeps_its_build() {
    for (interval, checkpoints) in [("1h", 0), ("500ms", 1)] {
        let model = Installation::new();
        let mut job =
            Job::run(&model.options(&format!("--checkpoint-every {interval}")), &model.program("start"));
        job.wait_for_checkpoints(checkpoints).wait_for_progress();
        model.overwrite();
        job.kill_rank(1).wait_for_recovery();
        job.wait_for_progress();
        model.delete();
        job.kill_machines(&["m2"]).wait_for_recovery();
        let last_line = format!("{}/bin/start was build 1", model.prefix.display());
        assert_eq!(job.stop().stdout.lines().filter(|line| *line == last_line).count(), 3);
    }
}

#[test]
fn a_resumed_job_and_a_rank_that_loads_a_plugin_as_it_replays_keep_their_build() {
    let model = Installation::new();
    let mut job = Job::run(&model.options("--checkpoint-every 1h"), &model.program("model"));
    job.wait_for_progress().stop_with_archive();
    job.resume("").wait_for_progress().tell("load").wait_for_line("loaded");
    model.overwrite();
    job.kill_rank(1).wait_for_recovery();
    job.wait_for_progress().stop_with_archive();
    model.delete();
    job.resume("").wait_for_progress();
    job.stop().assert_passed();
}

#[test]
fn a_library_that_the_job_generates_is_loaded_as_it_is_each_time_and_replayed_as_it_was() {
    let model = Installation::new();
    let mut job = Job::run(&model.options("--checkpoint-every 1h"), &model.program("model"));
    job.tell("generate").wait_for_line("generated").kill_rank(1).wait_for_recovery();
    job.wait_for_progress();
    job.stop().assert_passed();
}

#[test]
fn a_library_that_the_job_replaces_is_loaded_as_it_is_each_time_and_replayed_as_it_was() {
    for program in ["model", "start"] {
        let model = Installation::new();
        let mut job = Job::run(&model.options("--checkpoint-every 1h"), &model.program(program));
        job.tell("replace").wait_for_line("replaced").kill_rank(1).wait_for_recovery();
        job.wait_for_progress().kill_machines(&["m0"]).wait_for_recovery();
        job.wait_for_progress();
        job.stop().assert_passed();
    }
}

/// The model fails for any build but the first, as it would under MPICH.
#[test]
fn a_plugin_that_is_rebuilt_before_a_resume_loads_it_again_is_the_new_build_with_a_warning() {
    let model = Installation::new();
    let mut job = Job::run(&model.options("--checkpoint-every 1h"), &model.program("model"));
    job.wait_for_progress().stop_with_archive();
    job.resume("").wait_for_progress().tell("load").wait_for_line("loaded").cut_all_power();
    model.overwrite();
    job.resume("").wait_for_warning("late.so, which has changed").tell("stop");
    assert!(job.finish_with(1).stderr.contains("late.so is build 2"));
}

#[test]
fn a_wrappers_last_line_runs_the_tool_that_the_program_has_replaced() {
    let mut job = Job::init("-n 1 --machines 1", &Program::new("errands.c", "").through("starting.sh"));
    fs::write(job.path("script"), r#"./tool; echo $?; "$@"; ./tool; echo $?"#).unwrap();
    for (name, original) in [("tool", "/bin/true"), ("later", "/bin/false")] {
        Program { path: original.into(), args: String::new() }.copy_to(&job.path(name));
    }
    crate::undoing::give_errand(&job, 0, "mv later tool");
    job.start_nodes(1).attach().wait_for_line("done 0");
    assert_eq!(job.stop().stdout, "0\ndone 0\n1\n");
}

/// The later command differs in one word that it says.
fn upgrade(prefix: &Path) {
    let mut command = fs::read(prefix.join("bin/regrow")).unwrap();
    let at = command.windows(13).position(|text| text == b"is not a port").unwrap();
    command[at] = b'I';
    fs::write(prefix.join("later"), command).unwrap();
    succeed(Command::new("install").args([prefix.join("later"), prefix.join("bin/regrow")]));
}

#[test]
fn after_an_upgrade_no_daemon_is_run_from_a_directory_that_has_taken_the_place_of_the_jobs() {
    let regrow = tempfile::tempdir().unwrap();
    let prefix = regrow.path().canonicalize().unwrap();
    succeed(Command::new("cp").arg("-a").args(["bin", "lib"].map(|it| staged_build().join(it))).arg(&prefix));
    let mut job = Job::run_from(&prefix, "-n 1", &Program::new("orphans.c", "0"));
    job.wait_for_progress().stop_with_archive();
    upgrade(&prefix);

    job.resume_with(|resume| resume.env("PATH", "/nowhere")).wait_for_progress().stop_with_archive();

    let copy = kept(&job, "regrow").remove(0);
    let planted = job.path("decoy").join(copy.strip_prefix(job.path("job")).unwrap());
    fs::create_dir_all(planted.parent().unwrap()).unwrap();
    fs::write(job.path("planted"), "#!/bin/sh\ntouch ran\nexit 255\n").unwrap();
    succeed(Command::new("install").arg(job.path("planted")).arg(planted));
    // This ssh makes the swap, and then runs the line here.
    let swap = "chmod g+w decoy; mv job own; mv decoy job";
    fs::write(job.path("login"), format!("#!/bin/sh\n{swap}\nshift 5\nexec sh -c \"$*\"\n")).unwrap();
    succeed(Command::new("install").arg("-D").args([job.path("login"), job.path("bin/ssh")]));
    let search_path = format!("{}:/usr/bin:/bin", job.path("bin").display());
    // That address is not local, and without an interface no packet can go to it.
    job.resume_with(|resume| resume.args(["--host-list", "fe80::1"]).env("PATH", search_path)).end_leg(2);
    assert!(job.path("own").exists() && !job.path("ran").exists(), "the planted program has run");
}

#[test]
fn the_job_keeps_its_regrow_too_on_a_spare_that_joins_later_and_when_it_is_resumed() {
    let (model, regrow) = (Installation::new(), tempfile::tempdir().unwrap());
    let prefix = regrow.path().canonicalize().unwrap();
    succeed(Command::new("cp").arg("-a").args(["bin", "lib"].map(|it| staged_build().join(it))).arg(&prefix));
    let options = model.options("--checkpoint-every 1h").replace("--spares 2", "--spares 0");
    let mut job = Job::run_from(&prefix, &options, &model.program("start"));
    job.wait_for_progress();

    upgrade(&prefix);
    fs::write(prefix.join("lib/libmpi.so.12"), "not a library").unwrap();
    // Children are given the job's library too. The loader would complain of the other.
    job.tell("generate").wait_for_line("generated");
    assert!(!fs::read_to_string(job.path("console.err")).unwrap().contains("preloaded"));
    model.delete();

    job.kill_rank(0).wait_for_recovery();
    job.start_node("late", &format!("--address {} --rack r9", crate::commands::unused_address()));
    job.wait_until("the new machine to join", |status| status.is_up("late"));
    job.kill_machines(&["m2"]).wait_for_recovery();
    let status = job.wait_for_progress().status();
    assert_eq!(status.ranks_on("late"), [2]);
    let daemon =
        fs::read_link(format!("/proc/{}/exe", status.machine("late").unwrap().pid.unwrap())).unwrap();
    assert_eq!(daemon, kept(&job, "regrow")[0].canonicalize().unwrap());
    job.stop_with_archive();
    job.resume("").wait_for_progress();
    assert!(job.stderr().contains("goes on with the build that started it (regrow 0."), "{}", job.stderr());
    job.stop().assert_passed();
}

#[test]
fn a_spare_with_a_copy_of_the_job_directory_makes_what_it_lacks_or_is_passed_over() {
    for is_rebuilt in [false, true] {
        let model = Installation::new();
        let options = model.options("--checkpoint-every 1h").replace("--spares 2", "--spares 1");
        let mut job = Job::init(&options, &model.program("start"));
        job.start_node_from_copy("m3").start_nodes(3).attach().wait_for_progress();
        job.wait_until("the spare", |status| status.is_up("m3"));
        if is_rebuilt {
            model.overwrite();
        }
        job.kill_machines(&["m2"]).wait_for_recovery();
        let moved = job.wait_for_progress().status();
        assert_eq!(moved.ranks_on("m3") == [2], !is_rebuilt);
        job.stop().assert_passed();
    }
}

#[test]
fn a_damaged_copy_is_made_again_and_once_it_cannot_be_the_job_halts() {
    let model = Installation::new();
    let mut job = Job::run(&model.options("--checkpoint-every 1h"), &model.program("model"));
    let damage = |job: &mut Job| {
        let [copy] = &kept(job.wait_for_progress(), "early.so")[..] else { panic!("there is one copy") };
        fs::remove_file(copy).unwrap();
        fs::copy(model.prefix.join("lib/kernel.2.so"), copy).unwrap();
    };
    damage(&mut job);
    job.kill_rank(1).wait_for_recovery();
    damage(&mut job);
    model.overwrite();
    job.kill_rank(2);
    job.assert_halts(&["early.so", "no sound copy"]);
}

#[test]
fn recovery_can_do_without_the_kept_copies_while_the_originals_are_unchanged() {
    for (interval, checkpoints) in [("1h", 0), ("500ms", 1)] {
        let model = Installation::new();
        let mut job =
            Job::run(&model.options(&format!("--checkpoint-every {interval}")), &model.program("start"));
        job.wait_for_checkpoints(checkpoints).wait_for_progress();
        // Nothing can be kept there any more, as on a full disk. A daemon may be writing there, so it goes in one step.
        let (code, aside) = (job.path("job/code"), job.path("aside"));
        fs::write(&aside, "").unwrap();
        renameat_with(CWD, &aside, CWD, &code, RenameFlags::EXCHANGE).unwrap();
        job.wait("the kept copies to go", |_| fs::remove_dir_all(&aside).ok());
        job.kill_machines(&["m2"]).wait_for_recovery();
        job.wait_for_progress().tell("load").wait_for_line("loaded");
        job.stop().assert_passed();
    }
}

#[test]
fn a_rank_that_a_static_launcher_starts_is_kept_too_and_one_that_cannot_be_says_so() {
    let model = Installation::new();
    let launcher = model.prefix.join("bin/launcher");
    let source = repository().join("tests/programs/builds/launcher.c");
    succeed(Command::new("gcc").args(["-static", "-o"]).args([&launcher, &source]));
    let by_loader = format!("/lib64/ld-linux-x86-64.so.2 {}", Program::new("orphans.c", "0").path.display());
    let mut job = Job::run(FIVE, &Program { path: "/usr/bin/env".into(), args: format!("{by_loader} 0") });
    job.wait_for_warning("no copy could be kept").wait_for_progress().kill_rank(1);
    job.assert_halts(&["nothing proves"]);

    let args = format!("{} {}/bin/model", launcher.display(), model.prefix.display());
    let mut job = Job::run(
        &model.options("--checkpoint-every 500ms --trust launcher"),
        &Program { path: "/usr/bin/env".into(), args },
    );
    job.wait_for_checkpoints(1);
    model.overwrite();
    job.kill_rank(1).wait_for_recovery();
    job.wait_for_progress();
    job.stop().assert_passed();
}

#[test]
fn a_daemon_leaves_the_users_files_in_its_store_alone() {
    let mut job = Job::run("-n 2", &Program::new("orphans.c", "0"));
    job.status();
    fs::create_dir_all(job.path("store/m0/code")).unwrap();
    fs::write(job.path("store/m0/code/model.f90"), "program model").unwrap();
    job.stop_with_archive();
    assert!(job.path("store/m0/code/model.f90").exists());
}

#[test]
fn no_code_is_run_from_a_directory_that_has_taken_the_place_of_the_jobs() {
    let model = Installation::new();
    let start = || Job::run(&model.options("--checkpoint-every 1h"), &model.program("model"));
    // A job that loads another build of the plugin makes the pin and the copy that are to be planted.
    let [planted, next] = ["code", "next"].map(|name| model.directory.path().join(name));
    model.build(2, &next);
    fs::copy(next.join("lib/late.so"), model.prefix.join("lib/late.so")).unwrap();
    let mut other = start();
    other.tell("load").wait("its end", |job| job.has_ended().then_some(()));
    assert_eq!(kept(&other, "late.so").len(), 1);
    succeed(Command::new("cp").arg("-r").args([&other.path("job/code"), &planted]));
    drop(other);
    model.delete();
    model.build(1, &model.prefix);

    let mut job = start();
    let (own, decoy) = (job.wait_for_progress().path("job"), job.path("decoy"));
    fs::create_dir(&decoy).unwrap();
    succeed(Command::new("cp").arg("-r").args([&planted, &decoy]));
    let (here, exchange) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
    let swap = || rustix::fs::renameat_with(here, &own, here, &decoy, exchange).unwrap();
    let rank = job.process_of(0);
    swap();
    let plugin = job.tell("load").wait("the plugin", |_| {
        rank.read("maps").lines().find(|line| line.ends_with("late.so")).map(String::from)
    });
    assert!(!plugin.contains("/job/code/"), "it runs {plugin}");
    swap();
    job.wait_for_line("loaded");
    job.stop().assert_passed();
}

#[test]
fn a_daemon_listens_at_no_name_that_another_user_could_call_or_take_over() {
    let mut job = Job::run("-n 2", &Program::new("orphans.c", "0"));
    let daemon = job.status().machines[0].pid.unwrap();
    // Each socket is asked, since /proc/net/unix skips and repeats rows while others come and go.
    let process = pidfd_open(Pid::from_raw(daemon as _).unwrap(), PidfdFlags::empty()).unwrap();
    let links = fs::read_dir(format!("/proc/{daemon}/fd")).unwrap().flatten();
    let numbers = links.map(|link| link.file_name().to_str().unwrap().parse().unwrap());
    let open = numbers.flat_map(|number| pidfd_getfd(&process, number, PidfdGetfdFlags::empty()));
    let listening = open.filter(|it| rustix::net::sockopt::socket_acceptconn(it) == Ok(true));
    let names = Vec::from_iter(listening.flat_map(|it| UnixListener::from(it).local_addr()));
    assert!(
        matches!(&names[..], [name] if name.as_pathname().is_some_and(|it| it.ends_with("code"))),
        "{names:?}"
    );
    // That path led through a descriptor which is closed by now. The one that the daemon keeps shows what became of it.
    let links = fs::read_dir(format!("/proc/{daemon}/fd")).unwrap().flatten().map(|link| link.path());
    let sockets = links.filter(|link| link.metadata().is_ok_and(|it| it.file_type().is_socket()));
    let files = Vec::from_iter(sockets.flat_map(fs::read_link).filter(|target| target.is_absolute()));
    assert!(!files.is_empty() && files.iter().all(|file| file.ends_with("code (deleted)")), "{files:?}");
    job.tell("enough");
    regrow_tests::assert_no_orphans(&job.finish());
}

#[test]
fn a_rank_with_two_copies_of_regrows_library_halts_and_says_so() {
    let other = tempfile::tempdir().unwrap();
    let copy = other.path().join("copy.so");
    fs::copy(staged_build().join("lib/libmpi.so.12"), &copy).unwrap();
    let job =
        Job::run(&format!("-n 1 --env LD_PRELOAD={}", copy.display()), &Program::new("orphans.c", "10"));
    job.assert_halts(&["two copies of Regrow's library"]);
}

/// Such a rank may not look into its daemon's entry in `/proc`.
#[test]
fn a_rank_with_a_user_namespace_of_its_own_keeps_its_build_too() {
    for (interval, checkpoints) in [("1h", 0), ("500ms", 1)] {
        let model = Installation::new();
        let args = format!("--map-root-user {}", model.program("start").path.display());
        let options = model.options(&format!("--checkpoint-every {interval}"));
        let mut job = Job::run(&options, &Program { path: "/usr/bin/unshare".into(), args });
        job.wait_for_checkpoints(checkpoints).wait_for_progress();
        model.overwrite();
        job.kill_rank(1).wait_for_recovery();
        job.wait_for_progress();
        let last_line = format!("{}/bin/start was build 1", model.prefix.display());
        assert_eq!(job.stop().stdout.lines().filter(|line| *line == last_line).count(), 3);
    }
}
