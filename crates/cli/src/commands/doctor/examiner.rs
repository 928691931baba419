//! `regrow __examine`: the doctor's part on one machine. It takes requests from its stdin alone.

use super::dialogue::{Answer, Facts, Plan, Request};
use super::findings::{Findings, Topic};
use super::{binary, disks, limits, ports, trial, verbs};
use crate::contact::address;
use crate::launch::checks;
use crate::words::{Result, answer, refusal};
use regrow_job::{Description, Program};
use std::io;
use std::time::SystemTime;

/// Under srun all get the same arguments, and so no name.
pub fn examine(name: Option<String>) -> Result<i32> {
    let name = name.or_else(|| std::env::var("SLURMD_NODENAME").ok());
    let name = name.ok_or_else(|| refusal!("only `regrow doctor` starts this."))?;
    let mut requests = io::stdin().lines().map_while(|line| serde_json::from_str(&line.ok()?).ok());
    let Some(Request::Plan(plan)) = requests.next() else {
        return Err(refusal!("this is another version of Regrow than the one that runs the doctor."));
    };
    let Plan { job, .. } = &*plan;
    let me = job.hosts.iter().position(|host| host.name == name);
    let me = me.ok_or_else(|| refusal!("the job has no machine called {name}."))?;
    let tell = |said: Answer| answer(said.line(&name));
    let conclude =
        |findings: &mut Findings| findings.take().map(Answer::Finding).chain([Answer::Done]).for_each(tell);
    let findings = &mut Findings::default();

    limits::check(job, me, findings);
    let is_within_limits = !findings.has_fatal();
    // One of them may end this process.
    findings.take().map(Answer::Finding).for_each(tell);
    disks::look_for_marks(&plan, findings);
    if let Err(refusal) = checks::interpreters(job) {
        findings.fatal(Topic::Program, refusal.to_string());
    }
    let computer = read("/proc/sys/kernel/random/boot_id");
    let (store, mark) = disks::try_store(job, &name, &computer, findings).unzip();
    let mut facts = Facts {
        hardware: hardware(),
        cores: std::thread::available_parallelism().map_or(1, |cores| cores.get() as u64),
        memory: regrow_node::available_memory(),
        is_listening: ports::listen(job, me, findings),
        store,
        computer: computer.clone(),
        ..Facts::default()
    };
    job.distinct_programs().for_each(|program| examine_program(job, program, &mut facts, findings));
    verbs::check(job, me, findings);
    // Machines that share a computer share its kernel.
    let is_first_here = !job.hosts[..me].iter().any(|host| address::is_local(host.address.ip()));
    match checks::system(job) {
        Err(refusal) => findings.fatal(Topic::System, refusal.to_string()),
        Ok(()) if job.protection && is_within_limits && is_first_here => trial::check(&job.store, findings),
        Ok(()) => {}
    }
    tell(Answer::Facts(facts));
    conclude(findings);

    for request in requests {
        if let Request::Call { listening } = request {
            tell(Answer::Time(SystemTime::now()));
            ports::call_peers(job, me, &listening, findings);
            mark.iter().for_each(|mark| disks::look_for_sharers(mark, job.id, &computer, findings));
            conclude(findings);
        }
    }
    Ok(0)
}

fn examine_program(job: &Description, program: &Program, facts: &mut Facts, findings: &mut Findings) {
    if !program.path.is_file() {
        let path = program.path.display();
        findings.fatal(
            Topic::Program,
            format!("there is no {path}. Put the program at that path on every machine."),
        );
    }
    // Why a daemon could not even get this far has been found among the limits.
    let Ok(linkage) = regrow_node::inspect(job, program) else { return };
    binary::check_linkage(&linkage, findings);
    facts.cpu = regrow_snapshot::platform();
}

fn hardware() -> String {
    let cpus = read("/proc/cpuinfo");
    let model = cpus.lines().find_map(|line| line.strip_prefix("model name")?.split_once(": "));
    format!(
        "{}, Linux {}",
        model.map_or("an unknown CPU", |(_, model)| model),
        read("/proc/sys/kernel/osrelease")
    )
}

fn read(path: &str) -> String {
    regrow_nfs::read_to_string(path).unwrap_or_default().trim().to_owned()
}
