//! A resume refuses what its records do not explain, and goes on past what a model or a site ordinarily does.

use crate::copied_jobs::shell;
use crate::open_bugs::{ONE, after_errand, crashed_after};
use crate::undoing::give_errand;
use regrow_tests::{Job, Program};
use std::fs;
use std::net::{TcpListener, UdpSocket};
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixListener;

const EDITED: &str = "seems to have edited";
const CALLED: &str = "called the server at";

fn read(job: &Job, name: &str) -> String {
    fs::read_to_string(job.path(name)).unwrap()
}

fn assert_both_refuse(job: &mut Job, words: &str) {
    job.assert_refuses("resume job --check", words).assert_refuses("resume job --no-start", words);
}

#[test]
fn a_resume_refuses_an_edit_to_bytes_that_the_job_has_written() {
    for later in ["echo dt=8 1<>input", "echo dt=8 >input", "echo dt=8 >draft; mv draft input"] {
        let mut job = crashed_after("echo dt=9 >input", later, |_| ());
        shell(&job, "echo dt=5 1<>input");
        assert_both_refuse(&mut job, EDITED);
        assert_eq!(read(&job, "input"), "dt=5\n", "the user's edit");
        job.regrow("resume job --no-start --accept-wrong-files");
        assert_eq!([read(&job, "input"), read(&job, "job/set-aside/1/input")], ["dt=9\n", "dt=5\n"]);
    }
}

#[test]
fn a_resume_refuses_an_edit_to_what_a_rank_has_written_and_keeps_open() {
    let mut job = Job::run("-n 2", &Program::new("pointer_file.c", ""));
    job.wait_for_line("ready").regrow("archive job");
    job.tell("go").wait_for_line("written");
    shell(&job, "echo 5 1<>pointer");
    job.cut_all_power();
    assert_both_refuse(&mut job, EDITED);
    assert_eq!(read(&job, "pointer"), "5\n");
}

#[test]
fn an_edit_that_is_made_once_the_files_are_back_outlasts_later_resumes() {
    let mut job =
        crashed_after("echo dt=9 >input", "cat input >seen; echo dt=8 >draft; mv draft input", |_| ());
    job.regrow("resume job --no-start");
    shell(&job, "echo dt=5 1<>input");
    job.resume("").wait_for_line("done 1").cut_all_power();
    assert_eq!(read(&job, "seen"), "dt=5\n");
    job.regrow("resume job --no-start");
    assert_eq!(read(&job, "input"), "dt=5\n");
}

#[test]
fn a_resume_refuses_to_take_back_the_users_mode() {
    let ways = [
        ("echo 1 >draft; mv draft state", "state"),
        ("chmod 666 state", "state"),
        ("touch out", "out"),
        ("mv out moved", "moved"),
    ];
    for (later, name) in ways {
        let mut job = crashed_after("echo 0 >state; mkdir out; chmod 755 state out", later, |_| ());
        job.regrow("resume job --check");
        shell(&job, &format!("chmod 700 {name}"));
        assert_both_refuse(&mut job, "changed who may use");
        assert_eq!(fs::metadata(job.path(name)).unwrap().mode() & 0o777, 0o700, "the user's mode");
    }
}

#[test]
fn a_resume_refuses_to_call_a_server_again() {
    let (stream, datagrams) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
    let asks = [
        r#"perl -MIO::Socket::UNIX -e 'IO::Socket::UNIX->new("server") or die'"#.into(),
        format!("bash -c 'echo >/dev/tcp/127.0.0.1/{}'", stream.local_addr().unwrap().port()),
        format!("bash -c 'echo >/dev/udp/127.0.0.1/{}'", datagrams.local_addr().unwrap().port()),
    ];
    for ask in asks {
        let mut server = None;
        let mut job = crashed_after("true", &ask, |job| server = UnixListener::bind(job.path("server")).ok());
        assert_both_refuse(&mut job, CALLED);
    }
}

#[test]
fn a_resume_refuses_if_a_rank_itself_has_called_a_server() {
    let (stream, datagrams) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
    for (way, address) in [("tcp", stream.local_addr().unwrap()), ("udp", datagrams.local_addr().unwrap())] {
        let mut job = Job::run(ONE, &Program::new("pointer_file.c", &format!("{way} {}", address.port())));
        job.wait_for_line("ready").regrow("archive job");
        job.tell("go").wait_for_line("written").cut_all_power();
        assert_both_refuse(&mut job, &format!("{CALLED} {address}"));
    }
}

#[test]
fn a_job_is_resumed_that_has_looked_up_names_and_called_itself_or_nobody() {
    let later = r#"id; ls -l; getent hosts localhost; getent passwd nobody; logger -u /dev/log hello
        bash -c 'exec 3<>/dev/udp/127.0.0.1/53'
        perl -MIO::Socket::UNIX -e '$own = IO::Socket::UNIX->new(Local => "own", Listen => 1);
            IO::Socket::UNIX->new("own") or die; IO::Socket::UNIX->new("absent") and die' && echo 1 >>series"#;
    let job = crashed_after("echo 0 >series", later, |_| ());
    assert_eq!(read(&job, "series"), "0\n1\n");
    job.regrow("resume job --no-start");
    assert_eq!(read(&job, "series"), "0\n");
}

#[test]
fn a_job_is_resumed_whatever_tools_have_changed_its_files_and_though_a_backup_has_followed() {
    let mut job = after_errand(ONE, "mkdir out; for name in a b c d e f; do echo 0 >out/$name; done");
    shell(&job, "cp -a out saved");
    job.regrow("archive job");
    let later = "cd out; sed -i s/0/1/ a; cp -p ../saved/a b; touch -d tomorrow c; : >d; echo 1 | tee -a e >new
        gzip f; install -m 600 new g; truncate -s 9 new; tar cf all.tar a b; mkdir x; tar xf all.tar -C x; chmod -R go-r .";
    give_errand(&job, 1, later);
    job.wait_for_line("done 1").cut_all_power();
    shell(&job, "tar --atime-preserve -cf backup.tar out && cp -al out linked && rm -r linked");
    job.regrow("resume job --no-start");
    shell(&job, "diff -r saved out");
}
