//! `regrow node`: one machine's daemon, in the foreground.

use super::node_restart::Restart;
use super::sweeper::Sweeper;
use crate::args::NodeArgs;
use crate::contact::{address, mismatch};
use crate::launch::daemons::CANNOT_START;
use crate::launch::installation::Installation;
use crate::launch::{build, checks, describe};
use crate::words::{HALTED, Result, refusal, say};
use regrow_job::JobDir;
use regrow_node::{NodeOptions, StartError};
use regrow_protocol::roster::End;
use rustix::process::{Signal, getpid, kill_process};
use std::io::{self, IsTerminal, Read};
use std::net::SocketAddr;
use std::num::NonZeroU16;
use tracing_subscriber::EnvFilter;

pub fn node(args: &NodeArgs) -> Result<i32> {
    if args.signals_on_stdin {
        std::thread::spawn(relay_signals);
    }
    let (mut restart, mut has_run) = (Restart::inherited(), false);
    let mut cause = match serve(args, &mut restart, &mut has_run) {
        Ok(code) => return Ok(code),
        Err(cause) => cause,
    };
    let has_served = restart.served_leg().is_some();
    if has_run || has_served {
        cause = restart.after_failing(&args.name, cause);
    }
    let refusal = refusal!("machine {}{CANNOT_START}{cause}", args.name);
    if has_served {
        say(refusal);
        return Ok(HALTED);
    }
    Err(refusal)
}

/// `has_run` is set for the errors that may pass, if another process has been this machine's daemon, or may have been.
fn serve(args: &NodeArgs, restart: &mut Restart, has_run: &mut bool) -> Result<i32> {
    if !regrow_job::is_machine_name(&args.name) {
        return Err(refusal!(
            "that is not a machine's name. Use letters, digits, dots, dashes and underscores."
        ));
    }
    // A directory that is not mounted yet names no build, so the build is looked for second. Another may read a format
    // that this one cannot. But if the job directory cannot be read at all, that is the error to report.
    let (job, is_own_build) = (JobDir::open(&args.job), build::become_regrow_of(&args.job));
    let job = job.inspect_err(|error| *has_run = error.is_outage())?;
    if restart.has_served_another(&job) {
        say("another job has taken the directory of this daemon's, so the daemon leaves");
        return Ok(HALTED);
    }
    restart.learn(&job);
    let is_claimed = job.may_be_claimed(&args.name);
    is_own_build.inspect_err(|_| *has_run = is_claimed)?;
    match (restart.served_leg(), job.committed_end()) {
        (Some(leg), _) if leg < job.leg() => {
            say("the job has been resumed without this daemon, which therefore leaves");
            return Ok(HALTED);
        }
        (Some(_), Some(end)) => return Ok(end.code),
        (None, Some(End { code, .. })) => {
            return Err(refusal!(
                "the job has ended, with code {code}, so there is nothing to join. See `regrow status`."
            ));
        }
        (_, None) => {}
    }
    let address = choose_address(&job, args)?;
    if job.leg() > 0 && !job.is_ready().inspect_err(|error| *has_run = error.is_outage())? {
        // That will pass, and each try looks for the latest leg again.
        *has_run = true;
        return Err(refusal!(
            "`regrow resume` has not yet put the program's files back. If it has ended, run it again."
        ));
    }
    mismatch::rule_out(&job, job.description().host(&args.name).is_some() && !is_claimed)?;

    checks::system(job.description())?;
    *has_run = is_claimed;
    if !job.description().protection {
        Installation::find()?.check_library()?;
    }
    let address = resolve(address)?;
    let store = args.store.as_deref().map(describe::absolute).transpose()?;
    if job.description().hosts.iter().all(|host| host.address != address) {
        job.announce(address)?;
    }
    if let Some(member) = &args.via {
        job.announce(resolve(parse_address(member, job.description().hosts[0].address.port())?)?)?;
    }

    let filter = EnvFilter::try_from_env("REGROW_LOG").unwrap_or_else(|_| EnvFilter::new("warn,regrow=info"));
    let log = super::node_log::Log::spawn(io::stderr())
        .map_err(|cause| refusal!("it cannot start a thread: {cause}"))?;
    let writer = log.clone();
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(move || writer.clone())
        .with_ansi(io::stderr().is_terminal())
        .init();
    let sweeper = Sweeper::start(&job.description().store_of(&args.name, store.as_deref()))
        .map_err(|cause| refusal!("it cannot start a process: {cause}"))?;
    let options = NodeOptions {
        name: args.name.clone(),
        address: Some(address),
        rack: args.rack.clone(),
        store,
        has_served: restart.served_leg().is_some(),
        is_launched: args.launched,
    };
    let code = regrow_node::run(&job, options);
    drop(sweeper);
    log.drain();
    // The daemon that made the claim is most likely still there.
    *has_run &= !code.as_ref().is_err_and(StartError::is_port_in_use);
    code.map_err(|cause| refusal!("{cause}"))?.ok_or_else(|| restart.after_serving(&job))
}

/// A host and a port.
fn choose_address(job: &JobDir, args: &NodeArgs) -> Result<(String, u16)> {
    let description = job.description();
    let listed = description.host(&args.name).map(|host| host.address);
    let Some(text) = &args.address else {
        return listed.map(|address| (address.ip().to_string(), address.port())).ok_or_else(|| {
            refusal!("the job lists no machine of that name. To join as a spare, give --address and --rack.")
        });
    };
    parse_address(text, listed.unwrap_or(description.hosts[0].address).port())
}

fn parse_address(text: &str, default_port: u16) -> Result<(String, u16)> {
    let (host, port) = address::split(text);
    let port = match port {
        Some(port) => port.parse::<NonZeroU16>().map_err(|_| refusal!("`{port}` is not a port."))?.get(),
        None => default_port,
    };
    Ok((host.into(), port))
}

fn resolve((host, port): (String, u16)) -> Result<SocketAddr> {
    let ip = address::resolve(&host).map_err(|cause| refusal!("cannot find the address {host}: {cause}."))?;
    Ok(SocketAddr::new(ip, port))
}

/// Each byte asks for SIGTERM or SIGKILL. The end of stdin means only that the launcher has gone.
fn relay_signals() {
    // SAFETY: `sigfillset` initialises the set before it is read, and the mask is this thread's
    // alone. Blocking everything leaves the daemon's own threads to take its signals.
    unsafe {
        let mut all = std::mem::MaybeUninit::uninit();
        libc::sigfillset(all.as_mut_ptr());
        libc::pthread_sigmask(libc::SIG_BLOCK, all.as_ptr(), std::ptr::null_mut());
    }
    for byte in io::stdin().lock().bytes().map_while(io::Result::ok) {
        if let Some(signal) =
            [Signal::TERM, Signal::KILL].into_iter().find(|signal| signal.as_raw() == i32::from(byte))
        {
            let _ = kill_process(getpid(), signal);
        }
    }
}
