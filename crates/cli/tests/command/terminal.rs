//! `top` on a real pseudo-terminal, which it must leave as it found it.

use crate::sandbox::Sandbox;
use rustix::process::{Pid, Signal, kill_process};
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use rustix::termios::{LocalModes, Winsize, tcgetattr, tcsetwinsize};
use std::fs::File;
use std::io::{Read, Write};
use std::process::{Child, Command};

const LEAVE_SCREEN_AND_SHOW_CURSOR: &str = "\x1b[?1049l\x1b[?25h";

struct Top {
    process: Child,
    master: File,
    /// Keeps the terminal, and what has been written to it, once `top` has gone.
    _slave: File,
    sandbox: Sandbox,
}

impl Top {
    /// Of a job whose machines have not started, so that none answers.
    fn start() -> Top {
        let sandbox = Sandbox::new();
        assert_eq!(sandbox.run("regrow init job -n 8 --machines 8 -- true").code, Some(0));
        let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
        let master = File::from(openpt(flags).unwrap());
        unlockpt(&master).unwrap();
        tcsetwinsize(&master, Winsize { ws_row: 24, ws_col: 80, ws_xpixel: 0, ws_ypixel: 0 }).unwrap();
        let slave = File::from(ioctl_tiocgptpeer(&master, flags).unwrap());
        let mut command = Command::new("setsid");
        command
            .arg("--ctty")
            .arg(sandbox.path("bin/regrow"))
            .arg("top")
            .arg(sandbox.path("job"))
            .env("TERM", "xterm");
        let process =
            command.stdin(slave.try_clone().unwrap()).stdout(slave.try_clone().unwrap()).spawn().unwrap();
        let mut top = Top { process, master, _slave: slave, sandbox };
        top.read_until("quit");
        assert!(!top.is_cooked());
        top
    }

    fn read_until(&mut self, text: &str) {
        let (mut seen, mut byte) = (Vec::new(), [0]);
        while !seen.ends_with(text.as_bytes()) {
            self.master.read_exact(&mut byte).unwrap();
            seen.extend(byte);
        }
    }

    fn is_cooked(&self) -> bool {
        tcgetattr(&self.master).unwrap().local_modes.contains(LocalModes::ICANON | LocalModes::ECHO)
    }

    fn assert_leaves_with(mut self, code: i32) {
        self.read_until(LEAVE_SCREEN_AND_SHOW_CURSOR);
        assert!(self.is_cooked());
        assert_eq!(self.process.wait().unwrap().code(), Some(code));
    }
}

#[test]
fn keys_and_signals_give_the_terminal_back() {
    for keys in ["tsjq", "\x03"] {
        let mut top = Top::start();
        top.master.write_all(keys.as_bytes()).unwrap();
        top.assert_leaves_with(0);
    }
    for signal in [Signal::TERM, Signal::HUP, Signal::QUIT] {
        let top = Top::start();
        kill_process(Pid::from_child(&top.process), signal).unwrap();
        top.assert_leaves_with(128 + signal.as_raw());
    }
}

#[test]
fn a_job_directory_that_goes_gives_it_back_too() {
    let top = Top::start();
    std::fs::remove_dir_all(top.sandbox.path("job")).unwrap();
    top.assert_leaves_with(2);
}

#[test]
fn top_does_not_outlive_its_terminal() {
    let Top { mut process, master, _slave, sandbox: _sandbox } = Top::start();
    drop(master);
    assert!(process.wait().unwrap().code().is_some());
}
