//! Starts an examiner on each machine, in the way that `regrow run` would start its daemon, and hears them out.

use super::dialogue::{Answer, Facts, Request};
use super::findings::{Findings, Topic};
use crate::args::MachineOptions;
use crate::launch::installation::Installation;
use crate::launch::{daemons, machines, remote};
use crate::signals::Signals;
use crate::words::{Result, refusal};
use regrow_job::Description;
use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

/// How long all may be silent, before those that still owe an answer are given up.
const PATIENCE: Duration = Duration::from_secs(120);
const LEAVE_WITHIN: Duration = Duration::from_secs(5);
const TURN: Duration = Duration::from_millis(20);

/// What is known of a machine that has been examined.
#[derive(Clone, Debug, Default)]
pub struct Machine {
    pub name: String,
    /// Its place in the job's list.
    pub place: usize,
    pub facts: Facts,
    /// The least by which its calendar differs from the doctor's.
    pub skew: Duration,
}

/// One process: an examiner, an ssh, or an srun of many.
struct Carrier {
    process: Child,
    names: Vec<String>,
    /// Dropping it closes stdin.
    requests: Option<Sender<Arc<str>>>,
    /// The last line that was no answer.
    complaint: String,
}

pub struct Visits {
    carriers: Vec<Carrier>,
    /// A carrier's next line, or `None` at its end.
    lines: Receiver<(usize, Option<String>)>,
    /// Those that have not failed.
    machines: BTreeMap<String, Machine>,
    signals: Signals,
}

impl Visits {
    pub fn start(job: &Description, on: &MachineOptions) -> Result<Visits> {
        let regrow = Installation::find()?.executable;
        let names = Vec::from_iter(job.hosts.iter().map(|host| &*host.name));
        let mut commands = Vec::new();
        if let Some(allocation) = machines::spanning_allocation(on)? {
            let mut srun = allocation.srun(&names);
            srun.arg(&regrow).arg("__examine");
            commands.push((srun, &names[..]));
        } else {
            for (host, name) in job.hosts.iter().zip(&names) {
                let args = ["__examine", name].map(OsStr::new);
                commands.push((remote::command(&job.site, host, &regrow, &args), std::slice::from_ref(name)));
            }
        }
        daemons::allow_descriptors(2 * commands.len() as u64 + daemons::OWN_DESCRIPTORS);

        let (sender, lines) = mpsc::channel();
        let machine = |(place, name): (usize, &&str)| {
            (name.to_string(), Machine { name: name.to_string(), place, ..Machine::default() })
        };
        let machines = names.iter().enumerate().map(machine).collect();
        let mut visits = Visits { carriers: Vec::new(), lines, machines, signals: Signals::catch()? };
        for (command, names) in commands {
            let program = command.get_program().to_owned();
            let carrier = Carrier::start(command, names, visits.carriers.len(), sender.clone());
            let failed = |cause| refusal!("cannot run {}: {cause}. Put it on the PATH.", program.display());
            visits.carriers.push(carrier.map_err(failed)?);
        }
        Ok(visits)
    }

    /// Returns once every machine has answered, or has been found unfit to.
    pub fn ask(&mut self, request: &Request, findings: &mut Findings) -> Result<()> {
        let line: Arc<str> = (serde_json::to_string(request).expect("its paths are UTF-8") + "\n").into();
        let asked = SystemTime::now();
        self.carriers
            .iter()
            .flat_map(|it| &it.requests)
            .for_each(|requests| drop(requests.send(line.clone())));
        let mut awaited = std::mem::take(&mut self.machines);
        let mut heard = Instant::now();
        while !awaited.is_empty() && heard.elapsed() < PATIENCE {
            if self.signals.take().is_some() {
                return Err(refusal!("interrupted."));
            }
            let Ok((carrier, line)) = self.lines.recv_timeout(TURN) else { continue };
            let carrier = &mut self.carriers[carrier];
            heard = Instant::now();
            let Some(line) = line else {
                for name in &carrier.names {
                    if awaited.remove(name).or_else(|| self.machines.remove(name)).is_some() {
                        findings.on(name).fatal(Topic::Machines, carrier.failure());
                    }
                }
                continue;
            };
            let Ok((name, answer)) = serde_json::from_str::<(String, Answer)>(&line) else {
                carrier.complaint = line;
                continue;
            };
            let Some(machine) = awaited.get_mut(&name) else { continue };
            match answer {
                Answer::Finding(finding) => findings.on(&name).add(finding),
                Answer::Facts(facts) => machine.facts = facts,
                // It read its clock between the question and now, however slow the way.
                Answer::Time(time) => {
                    let skew = asked.duration_since(time).or_else(|_| time.duration_since(SystemTime::now()));
                    machine.skew = skew.unwrap_or_default();
                }
                Answer::Done => self.machines.extend(awaited.remove_entry(&name)),
            }
        }
        for name in awaited.keys() {
            let text = "its examination did not end. Log in there, and look for a file system that hangs.";
            findings.on(name).fatal(Topic::Machines, text);
        }
        findings.pass(Topic::Machines);
        Ok(())
    }

    /// The places of the machines that can be called.
    pub fn listening(&self) -> Vec<usize> {
        let mut places =
            Vec::from_iter(self.machines.values().filter(|it| it.facts.is_listening).map(|it| it.place));
        places.sort_unstable();
        places
    }

    pub fn end(mut self) -> Vec<Machine> {
        let mut machines = Vec::from_iter(std::mem::take(&mut self.machines).into_values());
        machines.sort_by_key(|machine| machine.place);
        machines
    }
}

/// The examiners get time to remove their marks, and to free the ports for the job.
impl Drop for Visits {
    fn drop(&mut self) {
        self.carriers.iter_mut().for_each(|carrier| carrier.requests = None);
        let deadline = Instant::now() + LEAVE_WITHIN;
        for Carrier { process, .. } in &mut self.carriers {
            while matches!(process.try_wait(), Ok(None)) && Instant::now() < deadline {
                thread::sleep(TURN);
            }
            let _ = process.kill();
            let _ = process.wait();
        }
    }
}

impl Carrier {
    fn start(
        mut command: Command,
        names: &[&str],
        index: usize,
        lines: Sender<(usize, Option<String>)>,
    ) -> io::Result<Carrier> {
        let (output, to_output) = io::pipe()?;
        // In a group of its own it is spared Ctrl-C, and tidies up when its stdin ends.
        command.process_group(0).stdin(Stdio::piped()).stdout(to_output.try_clone()?).stderr(to_output);
        let mut process = command.spawn()?;
        let mut stdin = process.stdin.take().expect("it is a pipe");
        let (requests, queue) = mpsc::channel::<Arc<str>>();
        thread::Builder::new()
            .spawn(move || queue.iter().try_for_each(|line| stdin.write_all(line.as_bytes())))?;
        thread::Builder::new().spawn(move || {
            let said = BufReader::new(output).split(b'\n').map_while(io::Result::ok);
            let said = said.map(|line| Some(String::from_utf8_lossy(&line).trim().to_owned()));
            said.chain([None]).try_for_each(|line| lines.send((index, line)))
        })?;
        let names = names.iter().map(|&name| name.to_owned()).collect();
        Ok(Carrier { process, names, requests: Some(requests), complaint: "it said nothing".into() })
    }

    fn failure(&self) -> String {
        format!(
            "Regrow cannot be run there ({}). It needs the same Regrow at the same path as here, and over ssh \
             a login without a password.",
            self.complaint.trim_start_matches("regrow: ").trim_end_matches('.')
        )
    }
}
