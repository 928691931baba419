//! Running a command to its end. One that hangs fails its test, as any other wait does.

use crate::job::patience;
use crate::process::Process;
use rustix::process::Signal;
use std::process::{Child, Command, Output, Stdio};
use std::sync::mpsc;

/// Runs a command that has to work, and returns its stdout.
pub fn succeed(command: &mut Command) -> String {
    let output = output_of(command);
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{command:?} ended with {}:\n{stdout}{stderr}", output.status);
    stdout.into()
}

pub fn output_of(command: &mut Command) -> Output {
    wait_for_end(start(command))
}

pub(crate) fn start(command: &mut Command) -> Child {
    let child = command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    child.unwrap_or_else(|error| panic!("{command:?} did not start: {error}"))
}

/// Waits until it has exited, and nothing else has its output open.
pub(crate) fn wait_for_end(child: Child) -> Output {
    let process = Process::find(child.id());
    let (ended, end) = mpsc::channel();
    std::thread::spawn(move || ended.send(child.wait_with_output()));
    let Ok(output) = end.recv_timeout(patience()) else {
        let Some(process) = process.filter(|process| process.is_alive()) else {
            panic!("gave up waiting for the output of a command that has exited");
        };
        let description = process.describe();
        process.signal(Signal::KILL);
        panic!("gave up waiting for the end of process {description}");
    };
    output.unwrap()
}
