//! The job directory, as launchers, daemons and consoles use it.

#![allow(clippy::disallowed_methods, reason = "a test has one client")]

use regrow_control::{Founder, Past, View};
use regrow_job::{Description, Error, ExitRecord, FORMAT, Index, JobDir, RankReport, Resumed};
use regrow_protocol::roster::{Archived, End, Machine, Roster};
use regrow_protocol::{Destination, MachineId};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use tempfile::TempDir;

fn description() -> Description {
    let address = "127.0.0.1:20000".parse().unwrap();
    Description {
        format: FORMAT,
        id: u64::MAX,
        created: SystemTime::now(),
        programs: vec![regrow_job::Program {
            path: "/bin/true".into(),
            args: vec!["two words".into()],
            ranks: 2,
            cwd: "/".into(),
            binding: None,
            variables: [("B".into(), "c".into())].into(),
        }],
        regrow_lib: "/opt/regrow/lib".into(),
        environment: [("A".into(), "b".into())].into(),
        ranks: 2,
        first_placement: Default::default(),
        order: Default::default(),
        site: Default::default(),
        k: 1,
        hosts: vec![Founder { name: "m0".into(), address, rack: "r0".into(), slots: None, spare: false }],
        store: "/var/tmp/store".into(),
        checkpoint_every: Some(Duration::from_secs(30)),
        archive_every: None,
        keep_archives: 2,
        rebalance_after: None,
        expect_loss_every: None,
        stores_all_copies: false,
        on_event: None,
        rehearses: false,
        check_replay_after: None,
        resumed: None,
        has_launcher: false,
        has_own_store: false,
        log_memory: Some(1 << 30),
        copies: Default::default(),
        log_spill: 4 << 30,
        omits_bundles: false,
        bundle_memory: None,
        wait_for_machines: Duration::from_secs(300),
        failure_timeout: Duration::from_secs(3),
        protection: true,
        metrics_port: None,
        network: Default::default(),
        home: None,
        input: Default::default(),
        receipts: Default::default(),
        encrypt: false,
        trusted: Vec::new(),
    }
}

fn job() -> (TempDir, JobDir) {
    let scratch = TempDir::new().unwrap();
    // A start leaves a stamp on the working directory, which must not outlast the test.
    let mut description = description();
    description.programs[0].cwd = scratch.path().into();
    let job = JobDir::create(&scratch.path().join("job"), description).unwrap();
    (scratch, job)
}

fn exit_record(machine: &str, rank: u32, version: u64, code: i32, committed: bool) -> ExitRecord {
    ExitRecord {
        leases_left: None,
        machine: machine.into(),
        view: View { roster: Arc::new(Roster { version, ..Roster::default() }), ..View::default() },
        ranks: vec![RankReport { rank, ..RankReport::default() }],
        costs: Default::default(),
        end: End { code, halted: !committed, report: String::new() },
        committed,
    }
}

#[test]
fn a_job_is_private_and_opens_as_it_was_written() {
    let (_scratch, job) = job();
    let mode = |name| fs::metadata(job.path().join(name)).unwrap().permissions().mode() & 0o777;
    assert_eq!((mode("."), mode("key"), mode("job.json")), (0o700, 0o600, 0o600));
    let opened = JobDir::open(job.path()).unwrap();
    assert_eq!((opened.description(), opened.key().to_hex()), (job.description(), job.key().to_hex()));
}

#[test]
fn what_is_left_of_a_jobs_leases_is_known_only_if_every_life_of_every_machine_has_said() {
    let left = |listed: &[&str], said: &[(&str, Option<u64>)]| {
        let (_scratch, job) = job();
        let address = job.description().hosts[0].address;
        let machine = |&name: &&str| Machine {
            name: name.into(),
            rack: "r".into(),
            address,
            pid: 1,
            platform: 0,
            lost: false,
            size: Default::default(),
        };
        let machines = Arc::new((1..).map(MachineId).zip(listed.iter().map(machine)).collect());
        let view = View { roster: Arc::new(Roster { machines, ..Roster::default() }), ..View::default() };
        for &(name, ms) in said {
            let leases_left = ms.map(Duration::from_millis);
            job.write_exit_record(&ExitRecord {
                view: view.clone(),
                leases_left,
                ..exit_record(name, 0, 0, 75, true)
            })
            .unwrap();
        }
        job.last_exit_record().unwrap().leases_left.map(|it| it.as_millis())
    };
    assert_eq!(left(&["a", "b"], &[("a", Some(700)), ("b", Some(0))]), Some(700));
    assert_eq!(left(&["a", "b"], &[("a", Some(0)), ("b", None)]), None);
    assert_eq!(left(&["a", "b"], &[("a", Some(0)), ("c", Some(0))]), None);
    assert_eq!(left(&["a", "b", "b"], &[("a", Some(0)), ("b", Some(0))]), None);
}

#[test]
fn an_occupied_directory_is_refused() {
    let (scratch, job) = job();
    assert!(matches!(JobDir::create(job.path(), description()), Err(Error::InUse(_))));
    assert!(matches!(JobDir::create(scratch.path(), description()), Err(Error::NotEmpty(_))));
}

#[test]
fn what_is_not_a_job_of_this_format_is_refused() {
    let (scratch, job) = job();
    assert!(matches!(JobDir::open(scratch.path()), Err(Error::NotAJob(_))));
    fs::write(job.path().join("key"), "short").unwrap();
    assert!(matches!(JobDir::open(job.path()), Err(Error::Damaged { .. })));
    fs::write(job.path().join("job.json"), r#"{"format": 99}"#).unwrap();
    assert!(matches!(JobDir::open(job.path()), Err(Error::Format { found: 99, .. })));
}

#[test]
fn a_name_has_one_first_life() {
    let (_scratch, job) = job();
    assert!(!job.has_started());
    assert_eq!([job.claim("m0"), job.claim("m0"), job.claim("m1")], [true, false, true]);
    assert!(job.has_started());
}

#[test]
fn a_name_has_no_first_life_once_the_job_is_under_way_though_its_mark_is_gone() {
    use regrow_control::{Event, What};
    let (_scratch, heard) = job();
    let what = What::Started { ranks: 1, machines: 1 };
    heard.keep_history(&[Event { number: 1, unix_ms: 1, what }]).unwrap();
    assert!(!heard.claim("m0"));
}

#[test]
fn the_history_tells_a_machine_only_of_a_loss_that_is_news_in_a_job_that_goes_on() {
    use regrow_control::{Event, What};
    let (_scratch, job) = job();
    let event = |number, what| [Event { number, unix_ms: 1, what }];
    let (machine, rack) = (String::from("m1"), String::from("r0"));
    let joined = event(3, What::MachineJoined { machine: machine.clone(), rack: rack.clone() });
    job.keep_history(&event(2, What::MachineLost { machine, rack, reason: String::new(), silent_ms: 0 }))
        .unwrap();
    assert!(job.goes_on_without("m1", &[]));
    assert!(!job.goes_on_without("m0", &[]) && !job.goes_on_without("m1", &joined));
    let end = regrow_protocol::roster::End { code: 70, halted: true, report: String::new() };
    job.keep_history(&event(3, What::Ended(end))).unwrap();
    assert!(!job.goes_on_without("m1", &[]));
}

#[test]
fn announced_addresses_follow_the_founders() {
    let (_scratch, job) = job();
    let (founder, joiner) = (job.description().hosts[0].address, "[::1]:20001".parse().unwrap());
    job.announce(joiner).unwrap();
    job.announce(founder).unwrap();
    assert_eq!(job.addresses(), [founder, joiner]);
}

#[test]
fn a_committed_exit_record_outranks_a_lone_one_and_views_are_shared() {
    let (_scratch, job) = job();
    assert!(job.last_exit_record().is_none());
    job.write_exit_record(&exit_record("m0", 0, 7, 0, true)).unwrap();
    job.write_exit_record(&exit_record("m1", 1, 7, 0, true)).unwrap();
    job.write_exit_record(&exit_record("m1", 2, 9, 70, false)).unwrap();
    let last = job.last_exit_record().unwrap();
    assert_eq!((last.committed, last.end.code, last.view.roster.version, last.ranks.len()), (true, 0, 7, 3));
    assert_eq!(fs::read_dir(job.path().join("views")).unwrap().count(), 2);
}

/// Many names are tried, since a directory lists them in no known order.
#[test]
fn a_daemons_lone_exit_record_outranks_the_guess_of_a_console_that_knew_no_more() {
    for machine in (0..32).map(|number| format!("m{number}")) {
        let (_scratch, job) = job();
        let mut both =
            [exit_record(ExitRecord::UNANSWERED, 0, 7, 70, false), exit_record(&machine, 0, 7, 70, false)];
        both.rotate_left(machine.len() % 2);
        both.iter().for_each(|it| job.write_exit_record(it).unwrap());
        assert_eq!(job.last_exit_record().unwrap().machine, machine);
    }
}

#[test]
fn left_output_comes_back_in_order_of_position() {
    let (_scratch, job) = job();
    for (position, bytes) in [(100, "later"), (98, "early"), (100, "later")] {
        job.leave_output(3, Destination::Stdout, position, bytes.as_bytes()).unwrap();
    }
    let pieces = job.left_output().unwrap();
    assert_eq!(pieces.iter().map(|piece| piece.positions.clone()).collect::<Vec<_>>(), [98..103, 100..105]);
    assert_eq!(fs::read(&pieces[0].path).unwrap(), b"early");
}

#[test]
fn what_a_job_that_was_moved_away_writes_is_nothing_to_the_next() {
    let (scratch, old) = job();
    fs::rename(old.path(), scratch.path().join("old")).unwrap();
    assert!(!old.is_superseded().unwrap());
    let id = old.description().id ^ 1;
    let new = JobDir::create(old.path(), Description { id, ..old.description().clone() }).unwrap();
    old.write_exit_record(&exit_record("m0", 0, 7, 0, true)).unwrap();
    assert!(new.last_exit_record().is_none() && new.committed_end().is_none());
    assert!(old.is_superseded().unwrap() && !new.is_superseded().unwrap());
    old.leave_output(0, Destination::Stdout, 100, b"old").unwrap();
    assert!(new.left_output().unwrap().iter().all(|piece| new.read_left_output(piece).unwrap().is_none()));
}

#[test]
fn a_job_that_has_been_moved_deletes_its_own_store_and_not_that_of_the_job_with_its_old_name() {
    let scratch = TempDir::new().unwrap();
    let [path, moved] = ["job", "moved"].map(|name| scratch.path().join(name));
    let start = || {
        let description =
            Description { store: JobDir::store_in(&path), has_own_store: true, ..description() };
        let job = JobDir::create(&path, description).unwrap();
        fs::create_dir(&job.description().store).unwrap();
        job
    };
    let before_the_move = start();
    fs::rename(&path, &moved).unwrap();
    let successor = start();
    before_the_move.remove_own_store();
    JobDir::open(&moved).unwrap().remove_own_store();
    assert!(path.join("store").exists() && !moved.join("store").exists());
    successor.remove_own_store();
    assert!(!path.join("store").exists());
}

fn write_parts(job: &JobDir, number: u64) {
    for rank in 0..job.description().ranks {
        job.own_archive(number).write_part(rank, Default::default(), 100, |_, _| Ok(()), || true).unwrap();
    }
}

fn archive(job: &JobDir, number: u64) -> Archived {
    write_parts(job, number);
    let archived = Archived { number, unix_ms: 0, bytes: 0 };
    let bytes = job
        .own_archive(number)
        .publish(Index { archived, cpu: 0, events: Vec::new(), doubts: Vec::new() })
        .unwrap();
    Archived { bytes, ..archived }
}

fn resume(job: &JobDir, from: Archived) -> JobDir {
    let past = Past { kept: vec![from], ..Past::default() };
    let resumed =
        Some(Resumed { archives: vec![job.own_archive(from.number).name], past, user_signals: [0; 2] });
    job.draft_next_leg().unwrap().begin(Description { resumed, ..description() }).unwrap()
}

#[test]
fn an_archive_that_an_earlier_leg_never_finished_gives_its_room_back() {
    let (_scratch, job) = job();
    let origin = archive(&job, 1);
    write_parts(&job, 2);
    let next = resume(&job, origin);
    write_parts(&next, 3);
    next.prune_archives(&[origin]).unwrap();
    assert!(job.own_archive(1).labels().is_ok() && next.own_archive(3).labels().is_ok());
    assert!(!job.own_archive(2).path().exists());
}

#[test]
fn a_leg_that_was_cut_off_cannot_delete_the_archive_that_the_next_goes_on_from() {
    let (_scratch, job) = job();
    let origin = resume(&job, archive(&job, 1)).origin().unwrap();
    job.own_archive(1).remove_part(0).unwrap();
    job.own_archive(1).remove().unwrap();
    assert!(origin.index().is_ok() && origin.labels().is_ok());
}

#[test]
fn the_newest_whole_archive_that_was_taken_off_the_list_stays_until_two_newer_ones_are_valid() {
    let (_scratch, job) = job();
    let [_, whole, _, _, newer, newest] = [1, 2, 3, 4, 5, 6].map(|number| archive(&job, number));
    job.own_archive(3).mark_damaged("it is wrong").unwrap();
    fs::remove_file(job.own_archive(4).path().join("1")).unwrap();
    assert_eq!(job.with_fallback(&[newer]).unwrap(), [whole, newer]);
    assert_eq!(job.with_fallback(&[newer, newest]).unwrap(), [newer, newest]);
}

#[test]
fn no_wrong_bit_in_its_description_makes_a_job_another() {
    let scratch = TempDir::new().unwrap();
    let job = JobDir::create(&scratch.path().join("job"), description()).unwrap();
    let file = job.path().join("job.json");
    let sound = fs::read(&file).unwrap();
    for at in 0..sound.len() {
        let mut damaged = sound.clone();
        damaged[at] ^= 1;
        fs::write(&file, damaged).unwrap();
        if let Ok(opened) = JobDir::open(job.path()) {
            assert_eq!(opened.description(), job.description(), "byte {at}");
        }
    }
}

#[test]
fn a_copy_is_not_taken_for_a_directory_that_another_machine_shares() {
    let (scratch, job) = job();
    assert!(job.claim("m0") && job.is_shared_by("m1") && !job.is_shared_by("m0"));
    let copy = scratch.path().join("copy");
    assert!(std::process::Command::new("cp").arg("-a").args([job.path(), &copy]).status().unwrap().success());
    assert!(!JobDir::open(&copy).unwrap().is_shared_by("m1"));
}

/// A lease runs from before the look, so each further open halves the delay that a file server may have.
#[test]
fn a_look_for_a_later_leg_reads_the_key_only_once() {
    let scratch = TempDir::new().unwrap();
    let job = JobDir::create(&scratch.path().join("job"), description()).unwrap();
    let path = job.path().join("key");
    let key = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(job.is_latest().unwrap()));
    fs::write(&path, key).unwrap();
    assert_eq!(receiver.recv_timeout(Duration::from_secs(60)), Ok(Some(true)));
}
