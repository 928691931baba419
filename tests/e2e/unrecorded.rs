//! What no receipt holds must not give a wrong file: signal handlers, threads that race, and writes of other bytes.

mod lookups;

use regrow_tests::{Cluster, Job, Outcome, Process, Program};
use rustix::process::Signal;
use std::fs;
use std::os::unix::net::UnixDatagram;
use std::time::{Duration, Instant};

const FIVE: &str = "-n 5 --machines 5 --checkpoint-every 1h";
const CHECKPOINTED: &str = "-n 5 --machines 5 --checkpoint-every 1s";
const WHOLE: &str = "hXadbodymoretail";

fn intruded(options: &str, what: &str) -> Job {
    Job::run(options, &Program::new("intruders.c", what))
}

#[test]
fn a_handlers_write_inside_mpi_is_made_and_reported() {
    let mut job = intruded(FIVE, "write");
    job.wait_for_line("handled").wait_for_warning("signal handler");
    assert_eq!(job.stop().read("log"), "signal\n");
}

#[test]
fn a_handlers_write_inside_mpi_halts_a_replay() {
    let mut job = intruded(FIVE, "write");
    job.wait_for_line("handled").kill_machines(&["m1"]).tell("stop");
    job.assert_halts(&["signal handler"]);
}

#[test]
fn a_checkpoint_makes_up_for_a_handlers_write() {
    let mut job = intruded(CHECKPOINTED, "write");
    job.wait_for_line("handled").wait_for_checkpoints(2).kill_rank(1).wait_for_recovery();
    assert_eq!(job.stop().read("log"), "signal\n");
}

#[test]
fn no_checkpoint_makes_up_for_a_file_that_a_handler_left_open() {
    let mut job = intruded(CHECKPOINTED, "open");
    job.wait_for_line("handled").wait_for_checkpoints(2).kill_rank(1).tell("stop");
    job.assert_halts(&["signal handler"]);
}

#[test]
fn a_handler_may_print_and_exit_inside_mpi() {
    let outcome = intruded(FIVE, "print").finish_with(10);
    assert!(
        outcome.stderr.contains("last words") && !outcome.stderr.contains("handler"),
        "{}",
        outcome.stderr
    );
}

#[test]
fn a_thread_may_write_the_file_that_a_receive_is_waiting_for() {
    assert_eq!(intruded(FIVE, "flag").finish().read("flag"), "raised");
}

#[test]
fn a_thread_may_write_the_file_that_a_send_is_waiting_for() {
    assert_eq!(
        intruded(&format!("{FIVE} --log-memory 4MiB --log-spill 4MiB"), "send").finish().read("flag"),
        "raised"
    );
}

/// Rank 1 fails with all of its writes made, and none of them synced.
fn failed_unsettled(what: &str, loses_machine: bool) -> Job {
    let mut job = Job::run(FIVE, &Program::new("unsettled.c", what));
    job.wait("the writes", |job| (fs::read(job.path("data")).ok()? == WHOLE.as_bytes()).then_some(()));
    job.tell("again");
    if loses_machine { job.kill_machines(&["m1"]) } else { job.kill_rank(1) }.tell("stop");
    job
}

#[test]
fn unsynced_writes_that_replay_repeats_survive_their_machine() {
    assert_eq!(failed_unsettled("same", true).finish().read("data"), WHOLE);
}

#[test]
fn other_bytes_in_a_run_of_writes_halt_a_rank_that_was_killed_alone() {
    failed_unsettled("later", false).assert_halts(&["/data differs"]);
}

#[test]
fn other_bytes_in_an_unsynced_write_halt_a_rank_that_lost_its_machine() {
    for what in ["first", "later", "over"] {
        failed_unsettled(what, true).assert_halts(&["/data differs"]);
    }
}

#[test]
fn fewer_or_shorter_unsynced_writes_halt_a_rank_that_lost_its_machine() {
    for what in ["shorter", "fewer", "unmade"] {
        failed_unsettled(what, true).assert_halts(&["diverged"]);
    }
}

fn loose_end(what: &str) -> Job {
    let ranks = if what == "counter-after-a-command" { 2 } else { 1 };
    Job::run(&format!("-n {ranks} --checkpoint-every 1h"), &Program::new("loose_ends.c", what))
}

#[test]
fn a_replay_that_would_have_made_another_change_or_run_another_command_halts_the_job() {
    for what in ["name", "link", "length", "popen", "spawn"] {
        let mut job = loose_end(&format!("random-{what}"));
        job.wait_for_file("ready").kill_rank(0).tell("stop");
        job.assert_halts(&["diverged"]);
    }
}

#[test]
fn a_server_is_not_asked_twice() {
    let mut job = loose_end("client");
    let _server = std::os::unix::net::UnixListener::bind(job.path("server")).unwrap();
    job.tell("go").wait_for_file("ready").kill_rank(0).tell("stop");
    job.assert_halts(&["it connected to a server"]);
}

#[test]
fn a_server_that_was_not_there_is_not_there_in_replay() {
    let mut job = loose_end("client");
    job.tell("go").wait_for_file("ready");
    let _server = std::os::unix::net::UnixListener::bind(job.path("server")).unwrap();
    job.kill_rank(0);
    assert_eq!(job.stop().stdout, "-1\n");
}

fn signalled(options: &str) -> Job {
    let mut job = Job::run(options, &Program::new("loose_ends.c", "signal"));
    let rank = job.wait_for_file("ready").status().ranks[0].pid.and_then(Process::find).unwrap();
    rank.signal(rustix::process::Signal::USR1);
    job.wait_for_file("job/claims/fences/signal-0.0").wait_for_growth_from("job/claims/fences/signal-0.0", 0);
    job
}

#[test]
fn a_signal_that_had_been_handled_is_not_forgotten() {
    let mut job = signalled("-n 1 --checkpoint-every 1h");
    job.kill_rank(0).tell("stop");
    job.assert_halts(&["a signal from another process"]);

    let mut job = signalled("-n 1 --checkpoint-every 500ms");
    let count = job.status().ranks[0].checkpoints;
    job.wait_for_checkpoints(count + 3).kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop().stdout, "1\n");
}

#[test]
fn replay_does_not_read_a_file_of_the_system_that_has_changed() {
    let mut cluster =
        Cluster::init("-n 1 --checkpoint-every 1h", &Program::new("loose_ends.c", "system-file"));
    fs::create_dir(cluster.path("share")).unwrap();
    fs::write(cluster.path("share/table"), "1").unwrap();
    cluster.shell("mount -n --bind share /usr/local/share");
    cluster.boot_all();
    cluster.tell("go").wait_for_file("ready");
    fs::write(cluster.path("share/table"), "2").unwrap();
    cluster.kill_rank(0).tell("stop");
    assert!(cluster.finish_with(70).stderr.contains("/usr/local/share/table has changed"));
}

/// Whether the job has halted, which would be honest, or ends with what `is_right` accepts.
fn assert_halts_or(mut job: Job, wrong: &str, is_right: impl FnOnce(&Outcome) -> bool) {
    let status = job.tell("stop").wait_to_see("the end", |it| matches!(&*it.state, "finished" | "halted"));
    assert!(status.state == "halted" || is_right(&job.finish_with(0)), "{wrong}");
}

fn received(server: &UnixDatagram) -> String {
    let mut byte = [0];
    std::iter::from_fn(|| server.recv(&mut byte).ok().map(|_| char::from(byte[0]))).collect()
}

fn with_datagrams(what: &str) -> (Job, UnixDatagram) {
    let mut job = loose_end(what);
    let server = UnixDatagram::bind(job.path("server")).unwrap();
    server.set_nonblocking(true).unwrap();
    job.tell("go").wait_for_file("ready").kill_rank(0);
    (job, server)
}

#[test]
fn a_datagram_is_not_sent_again_in_replay() {
    let (job, server) = with_datagrams("datagram");
    job.stop();
    assert_eq!(received(&server), "abcdef");
}

#[test]
fn a_replay_that_listens_for_an_answer_to_a_datagram_halts_the_job() {
    let (mut job, server) = with_datagrams("datagram-asks");
    let mut got = String::new();
    job.wait("the halt", |job| {
        got += &received(&server);
        assert_eq!(got, "a", "the question was asked again");
        job.has_ended().then_some(())
    });
    job.assert_halts(&["listened for an answer"]);
}

#[test]
fn a_replay_of_datagrams_from_two_other_threads_halts_the_job() {
    with_datagrams("datagram-threads").0.assert_halts(&["datagrams from several threads"]);
}

#[test]
fn the_datagrams_of_one_other_thread_are_sent_once() {
    let (job, server) = with_datagrams("datagram-thread");
    job.stop();
    assert_eq!(received(&server), "ab");
}

#[test]
fn a_rank_that_has_sent_a_datagram_from_any_port_is_replayed() {
    let mut job = loose_end("datagram-from-any-port");
    job.wait_for_file("ready").kill_rank(0);
    job.stop();
}

/// Sends the rank a signal, and kills it once the program has seen that.
fn killed_after(signal: Signal, what: &str) -> Job {
    let mut job = loose_end(what);
    job.wait_for_file("ready").process_of(0).signal(signal);
    job.wait("the signal to be seen", |job| {
        assert_eq!(job.status().ranks[0].incarnation, 0, "the signal has ended the rank");
        job.stdout().contains("told").then_some(())
    });
    job.kill_rank(0).tell("stop");
    job
}

#[test]
fn the_signals_of_a_pause_or_a_terminal_do_not_halt_a_replay() {
    for signal in [Signal::TSTP, Signal::CONT, Signal::WINCH] {
        let mut job = loose_end("handlers");
        job.wait_for_file("ready").process_of(0).signal(signal);
        job.wait_for_line("told").kill_rank(0);
        job.stop();
    }
}

#[test]
fn a_hangup_or_an_interrupt_leaves_a_daemon_that_gets_it_too_the_time_to_end_the_rank() {
    for signal in [Signal::HUP, Signal::INT] {
        let mut job = loose_end("handlers");
        let (rank, start) = (job.wait_for_file("ready").process_of(0), Instant::now());
        rank.signal(signal);
        job.wait_for_file("job/claims/fences/signal-0.0");
        assert!(start.elapsed() >= Duration::from_secs(2), "the mark came at once");
        job.wait_for_line("told");
        job.stop();
    }
}

#[test]
fn the_systems_hangup_is_a_failure_of_the_rank_however_late_the_daemon_gets_its_own() {
    let mut job = loose_end("handlers");
    let rank = job.wait_for_file("ready").process_of(0);
    job.expect_restart_of(&[0]);
    let mut init = std::process::Command::new(Program::new("as_init.c", "").path);
    regrow_tests::succeed(init.args([rank.pid.to_string(), Signal::HUP.as_raw().to_string()]));
    job.wait("the rank to end", |job| {
        assert!(!job.stdout().contains("told"), "the program has had the signal");
        (!rank.is_alive()).then_some(())
    });
    job.stop();
}

#[test]
fn a_signal_is_handled_and_marked_on_a_small_alternate_stack() {
    killed_after(Signal::VTALARM, "handlers").assert_halts(&["a signal from another process"]);
}

#[test]
fn a_hangup_that_had_been_handled_is_not_forgotten() {
    killed_after(Signal::HUP, "hangup").assert_halts(&["a signal from another process"]);
}

#[test]
fn a_warning_of_a_time_limit_or_a_signal_that_was_waited_for_is_not_forgotten() {
    killed_after(Signal::XCPU, "hangup").assert_halts(&["a signal from another process"]);
    killed_after(Signal::USR1, "sigwait").assert_halts(&["a signal from another process"]);
}

#[test]
fn signals_of_its_own_and_one_that_it_dies_of_do_not_halt_a_replay() {
    let mut job = loose_end("own-signals");
    job.wait_for_file("ready").status().ranks[0].pid.and_then(Process::find).unwrap().signal(Signal::QUIT);
    job.wait_to_see("the restart", |it| it.ranks[0].incarnation == 1);
    job.tell("stop");
    assert_eq!(job.finish_with(0).stdout, "1 0\n");
}

/// The rank fails in the middle of an update under a lock, and another process makes one of its own.
fn update_during_a_recovery(what: &str, len: usize) {
    let job = interfere_during_a_recovery(what);
    assert_halts_or(job, "an update under the lock was lost", |outcome| outcome.read("count").len() == len);
}

fn interfere_during_a_recovery(what: &str) -> Job {
    let mut job = loose_end(what);
    let pid = job.wait_for_file("ready").status().ranks[0].pid.unwrap();
    let rank = Process::find(pid).unwrap();
    // No successor can take the lock first while the daemon is paused.
    let daemon = job.status().machines[0].pid.and_then(Process::find).unwrap();
    daemon.signal(rustix::process::Signal::STOP);
    job.wait("the daemon to stop", |_| daemon.is_stopped().then_some(()));
    rank.signal(rustix::process::Signal::KILL);
    let lock = fs::File::open(job.path("lock")).unwrap();
    job.wait("the lock", |_| lock.try_lock().ok());
    // A file's time is coarse.
    std::thread::sleep(Duration::from_millis(20));
    fs::write(job.path("count"), fs::read_to_string(job.path("count")).unwrap() + "o").unwrap();
    drop(lock);
    daemon.signal(rustix::process::Signal::CONT);
    job
}

#[test]
fn an_outsider_does_not_get_a_ranks_lock_unnoticed_during_a_recovery() {
    for what in ["counter", "counter-in-place", "counter-renamed"] {
        update_during_a_recovery(what, 2);
    }
}

#[test]
fn an_outsider_does_not_get_a_ranks_lock_unnoticed_after_an_unwatched_command() {
    update_during_a_recovery("counter-after-a-command", 2);
}

#[test]
fn an_outsider_does_not_get_a_ranks_lock_unnoticed_before_an_unwatched_command() {
    update_during_a_recovery("counter-before-a-command", 2);
}

#[test]
fn a_command_that_cannot_be_watched_may_change_a_file_just_after_a_recovery_under_a_lock() {
    let mut job = loose_end("counter-by-a-command");
    job.wait_for_file("ready").kill_rank(0);
    assert_eq!(job.stop_with_doubt("which cannot be watched").read("count"), "r");
}

/// A successor does not know when its lock became free, so a user's change looks like that of one who took the lock.
#[test]
#[should_panic(expected = "it has halted for a change that was made while it had its lock")]
fn known_issue_a_file_that_was_changed_while_the_rank_still_had_its_lock_halts_nothing() {
    let mut job = loose_end("counter");
    job.wait_for_file("ready");
    // A file's time is coarse, and a lagging one would hide the change.
    std::thread::sleep(std::time::Duration::from_millis(500));
    fs::write(job.path("count"), "o").unwrap();
    job.kill_rank(0).tell("stop");
    job.wait("the job to end", |job| job.has_ended().then_some(()));
    let has_halted = job.has_warned_of("a process that is no rank has changed that since");
    assert!(!has_halted, "it has halted for a change that was made while it had its lock");
}

/// The rank's own first write must not pass for the cause of the file's new time.
#[test]
fn an_outsiders_update_between_two_of_the_ranks_writes_does_not_go_unnoticed() {
    update_during_a_recovery("counter-twice", 3);
}

#[test]
fn two_writes_under_a_lock_with_a_failure_between_them_halt_nothing() {
    let mut job = loose_end("counter-twice");
    job.wait_for_file("ready").kill_rank(0);
    assert_eq!(job.stop().read("count"), "rr");
}

#[test]
fn an_outsiders_change_to_a_file_that_the_rank_reads_twice_does_not_go_unnoticed() {
    let job = interfere_during_a_recovery("counter-read");
    assert_halts_or(job, "a file changed under the lock", |outcome| outcome.stdout == "0\n");
}

#[test]
fn a_file_that_is_read_twice_under_a_lock_halts_nothing_if_it_is_unchanged() {
    let mut job = loose_end("counter-read");
    job.wait_for_file("ready").kill_rank(0);
    assert_eq!(job.stop().stdout, "0\n");
}

#[test]
fn a_user_may_steer_a_rank_that_fails_with_the_lock_of_an_hdf5_file() {
    let mut job = loose_end("counter-read-beside-hdf5");
    job.wait_for_file("ready");
    // A file's time is coarse.
    std::thread::sleep(Duration::from_millis(20));
    fs::write(job.path("count"), "o").unwrap();
    job.kill_rank(0);
    assert_eq!(job.stop().stdout, "1\n");
}

#[test]
fn a_rank_does_not_read_what_an_outsider_has_changed_under_its_lock_on_a_file_with_data() {
    let mut job = interfere_during_a_recovery("counter-read-beside-data");
    job.tell("stop");
    job.assert_halts(&["was about to use", "/count", "a process that is no rank has changed that since"]);
}

#[test]
#[should_panic(expected = "a signal from another process")]
fn known_issue_a_rank_survives_a_failure_after_it_has_handled_a_signal_that_was_sent_straight_to_it() {
    let mut job = signalled("-n 1 --checkpoint-every 1h");
    job.kill_rank(0);
    assert_eq!(job.stop_or_report().stdout, "1\n");
}
