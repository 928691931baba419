//! Checks the user's options, and turns them into a job's description.

use crate::args::JobOptions;
use crate::args::binding::Variables;
use crate::args::programs::ProgramOptions;
use crate::launch::input::Input;
use crate::launch::installation::Installation;
use crate::launch::slurm::Allocation;
use crate::launch::{machines, program, spares};
use crate::words::{Result, count, refusal, say};
use bytesize::ByteSize;
use regrow_control::Founder;
use regrow_job::tuning::FIRST_LOG_BUDGET;
use regrow_job::{Description, FORMAT, JobDir, MOST_LOG_MEMORY, MOST_RANKS, Program, Site};
use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

const DEFAULT_K: u32 = 3;

pub fn create(path: &Path, description: Description, input: &Input) -> Result<JobDir> {
    let was_there = regrow_nfs::exists(path);
    let job = JobDir::create(path, Description { input: input.check(), ..description })?;
    fill(&job, input).inspect_err(|_| job.remove_unless_run(was_there))?;
    Ok(job)
}

fn fill(job: &JobDir, input: &Input) -> Result<()> {
    input.keep(job)?;
    if job.description().protection {
        regrow_node::keep_build(job).map_err(|cause| {
            refusal!(
                "cannot keep a copy of the program and its libraries in {}: {cause}. Use a directory with more room.",
                job.path().display()
            )
        })?;
        let Description { programs, environment, .. } = job.description();
        let directories = programs.iter().flat_map(|it| names_of_working_directory(it, environment));
        regrow_undo::Undo::in_job(job.path())
            .note_places(directories)
            .map_err(|cause| refusal!("{cause}"))?;
    }
    Ok(())
}

/// Each absolute path by which the program is told of it. Those in `PWD` and in arguments may lead through links.
fn names_of_working_directory<'a>(
    program: &'a Program,
    environment: &'a BTreeMap<String, String>,
) -> impl Iterator<Item = &'a Path> {
    let told = program.variables.get("PWD").or(environment.get("PWD")).into_iter().chain(&program.args);
    let real = program.cwd.canonicalize().ok();
    let is_it = move |path: &&Path| path.is_absolute() && path.canonicalize().ok() == real;
    told.map(Path::new).filter(is_it).chain([program.cwd.as_path()])
}

/// Describes the job that will be in the directory `job`. Nothing is written yet.
pub fn describe(options: &JobOptions, wanted: &[ProgramOptions], id: u64, job: &Path) -> Result<Description> {
    let environment = environment(options);
    let mut programs =
        wanted.iter().map(|it| describe_program(it, options, &environment)).collect::<Result<Vec<_>>>()?;
    BTreeSet::from_iter(programs.iter().map(|it| &*it.path)).into_iter().try_for_each(program::check)?;

    // The first program that has no -n takes the slots that the others leave.
    let (least, open) =
        (total(programs.iter().map(|it| it.ranks)), wanted.iter().position(|it| it.ranks.is_none()));
    let on = super::binding::mapped_slots(&wanted[0].binding.over(&options.binding), &options.on)?;
    let given = open.is_none().then_some(least);
    let on = &spares::settle(on, given, options.expect_loss_every, options.borrow_nodes)?;
    if options.borrow_nodes && Allocation::of(on)?.is_none() {
        say("warning: --borrow-nodes has no effect outside an allocation of Slurm's");
    }
    let tasks = Allocation::of(on)?.map(|slurm| slurm.tasks(on).max(least));
    let ranks = if open.is_some() { tasks } else { Some(least) };
    let mut site = machines::site(on, Site { borrows_nodes: options.borrow_nodes, ..Site::default() })?;
    let (hosts, order) = machines::founders(on, &mut site, ranks, id)?;
    let slots = hosts.iter().filter(|host| !host.spare).map(|host| host.slots.unwrap_or(1));
    let ranks = ranks.unwrap_or_else(|| total(slots).max(least));
    if ranks > MOST_RANKS {
        return Err(match open {
            Some(_) => refusal!(
                "the machines have slots for {ranks} ranks, and a job has 1 to {MOST_RANKS}. Give -n."
            ),
            None => refusal!("the programs have {ranks} ranks in all, and a job has 1 to {MOST_RANKS}."),
        });
    }
    programs[open.unwrap_or(0)].ranks += ranks - least;
    let k = replicas(options.k, options.protection, &hosts)?;
    if options.archive_every.is_some() && !options.protection {
        return Err(refusal!(
            "an archive is made of checkpoints, and --protection off takes none. Leave out one of the two."
        ));
    }
    if options.rehearse && !options.protection {
        return Err(refusal!("a job with --protection off survives no rehearsal. Leave out one of the two."));
    }
    if options.check_replay.is_some() && !options.protection {
        return Err(refusal!(
            "a job with --protection off keeps nothing to replay. Leave out that or --check-replay."
        ));
    }
    options.log_memory.map_or(Ok(()), |bytes| check_log_memory(bytes, ranks))?;
    let installation = Installation::find()?;
    installation.check_library()?;
    if options.protection && !regrow_code::allows_programs(&absolute(job)?) {
        return Err(refusal!(
            "ranks run a copy of the program that is kept in the job directory, and {} is on a file system that is mounted with noexec. Choose another directory.",
            job.display()
        ));
    }

    let mut blocks = order.deal(ranks, &hosts).concat();
    blocks.sort_by_key(|block| block.start);
    let store = match &options.store {
        Some(store) => absolute(store)?,
        // The id shows in the name of a job directory, and whoever could guess the store's name could take it first.
        None => default_store(&absolute(job)?, crate::random::new_id()?, options.on.machines.is_some()),
    };
    Ok(Description {
        format: FORMAT,
        id,
        created: SystemTime::now(),
        programs,
        regrow_lib: installation.lib,
        environment,
        ranks,
        first_placement: blocks.iter().map(|block| block.len() as u32).collect(),
        k,
        hosts,
        order,
        site,
        store,
        has_launcher: false,
        has_own_store: options.store.is_none(),
        checkpoint_every: options.checkpoint_every,
        expect_loss_every: options.expect_loss_every,
        stores_all_copies: options.checkpoints_in == crate::args::CheckpointsIn::Store,
        archive_every: options.archive_every,
        keep_archives: options.keep_archives,
        rebalance_after: options.rebalance_after,
        on_event: event_hook(options.on_event.as_deref().unwrap_or_default())?,
        rehearses: options.rehearse,
        check_replay_after: options.check_replay,
        log_memory: options.log_memory,
        log_spill: options.log_spill.unwrap_or(4 * options.log_memory.unwrap_or(FIRST_LOG_BUDGET)),
        omits_bundles: !options.bundles,
        bundle_memory: options.bundle_memory,
        wait_for_machines: options.wait_for_machines,
        failure_timeout: options.failure_timeout,
        protection: options.protection,
        receipts: options.receipts.unwrap_or_default(),
        copies: options.copies.unwrap_or_default(),
        encrypt: !options.no_encrypt,
        network: options.network.or(&Default::default())?,
        trusted: trusted(&options.trusted)?,
        resumed: None,
        metrics_port: options.metrics_port,
        home: home_of(&absolute(job)?),
        input: Default::default(),
    })
}

fn total(counts: impl Iterator<Item = u32>) -> u32 {
    counts.fold(0, u32::saturating_add)
}

fn describe_program(
    own: &ProgramOptions,
    job: &JobOptions,
    environment: &BTreeMap<String, String>,
) -> Result<Program> {
    let cwd = absolute(own.cwd.as_deref().or(job.cwd.as_deref()).unwrap_or(Path::new(".")))?;
    let cwd = absolute(&regrow_job::lasting(&cwd).unwrap_or(cwd))?;
    if !cwd.is_dir() {
        return Err(refusal!("{} is not a directory, so the ranks cannot start in it.", cwd.display()));
    }
    let mut variables = BTreeMap::from_iter(own.variables.iter().cloned());
    // A shell takes `cd ..` from this name, so one that leads through a symbolic link is kept.
    let is_cwd = |name: &Path| name.is_absolute() && name.canonicalize().is_ok_and(|it| it == cwd);
    let is_given = job.variables.iter().any(|(name, _)| name == "PWD");
    if !is_given && !environment.get("PWD").is_some_and(|name| is_cwd(Path::new(name))) {
        variables.entry("PWD".to_owned()).or_insert(cwd.display().to_string());
    }
    let variable = |name: &str| variables.get(name).or(environment.get(name)).map(String::as_str);
    let path = program::find(&own.command[0], variable("PATH").unwrap_or_default(), &cwd)?;
    let binding = own.binding.over(&job.binding).binding(Variables(&variable))?;
    Ok(Program {
        binding,
        path,
        args: own.command[1..].to_vec(),
        ranks: own.ranks.unwrap_or(1),
        cwd,
        variables,
    })
}

pub fn event_hook(command: &str) -> Result<Option<regrow_job::EventHook>> {
    if command.is_empty() {
        return Ok(None);
    }
    Ok(Some(regrow_job::EventHook { command: command.into(), cwd: absolute(Path::new("."))? }))
}

fn trusted(programs: &[String]) -> Result<Vec<String>> {
    let resolve = |program: &String| match program {
        _ if program.is_empty() || program.contains('\n') => {
            Err(refusal!("--trust needs the name of a program, or its path, on one line."))
        }
        _ if program.contains('/') => Ok(absolute(program.as_ref())?.display().to_string()),
        _ => Ok(program.clone()),
    };
    let trusted = programs.iter().map(resolve).collect::<Result<Vec<_>>>()?;
    if trusted.join("\n").len() > libc::PATH_MAX as usize {
        return Err(refusal!("--trust has room for 4096 bytes in all. Give names in place of paths."));
    }
    Ok(trusted)
}

/// The absolute path `job` without symbolic links. Its last parts need not exist yet.
pub fn home_of(job: &Path) -> Option<PathBuf> {
    let resolve = |above: &Path| Some(above.canonicalize().ok()?.join(job.strip_prefix(above).ok()?));
    job.ancestors().find_map(resolve).filter(|it| it.to_str().is_some()).map(|it| it.components().collect())
}

pub fn default_store(leg: &Path, random: u64, is_on_loopback: bool) -> PathBuf {
    if is_on_loopback { JobDir::store_in(leg) } else { format!("/var/tmp/regrow-{random:016x}").into() }
}

pub fn warn_of_layout(description: &Description) {
    if description.hosts.len() == 1 && description.protection {
        say("on a single machine k is 1: the job survives a crashed rank, but not the loss of the machine");
    }
    let warnings = [rack_too_large(description), shared_store(description)];
    warnings.into_iter().flatten().for_each(|text| say(format_args!("warning: {text}")));
}

/// Machines that are simulated on one computer share a disk in any case, unless the user has chosen one.
fn shared_store(job: &Description) -> Option<String> {
    let is_simulated = job.has_own_store && job.hosts.iter().all(|host| host.address.ip().is_loopback());
    let place = job.store.ancestors().find_map(|path| regrow_nfs::open(path).ok())?;
    (job.protection && job.hosts.len() > 1 && !is_simulated && !regrow_undo::is_on_own_disk(place.as_fd())).then(|| {
        format!(
            "the store {} seems to be on a shared file system. All copies of a checkpoint would be on one file server, \
             and all would wait for it. Name a disk of each machine's own with --store.",
            job.store.display()
        )
    })
}

/// Three racks are meant to be enough to lose any, but k machines must be left.
pub fn rack_too_large(job: &Description) -> Option<String> {
    let mut sizes = BTreeMap::<&str, usize>::new();
    job.hosts.iter().for_each(|host| *sizes.entry(&host.rack).or_default() += 1);
    let (rack, size) = sizes.iter().max_by_key(|&(_, size)| size)?;
    let (left, k) = (job.hosts.len() - size, job.k as usize);
    (job.protection && sizes.len() >= 3 && left < k).then(|| {
        format!(
            "the loss of rack {rack} would halt the job, since k is {k} and the other racks have only {left} machines. Add machines to those."
        )
    })
}

pub fn absolute(path: &Path) -> Result<PathBuf> {
    match std::path::absolute(path) {
        Ok(path) if path.to_str().is_some() => Ok(path),
        Ok(path) => Err(refusal!("{} is not UTF-8, which a job's paths must be. Rename it.", path.display())),
        Err(cause) => Err(refusal!("cannot find `{}`: {cause}.", path.display())),
    }
}

fn environment(options: &JobOptions) -> BTreeMap<String, String> {
    let mut environment = BTreeMap::new();
    for (name, value) in std::env::vars_os() {
        match (name.to_str(), value.to_str()) {
            (Some(name), Some(value)) => drop(environment.insert(name.to_owned(), value.to_owned())),
            _ => say(format_args!(
                "the variable {} is not UTF-8, so the ranks will not have it",
                name.display()
            )),
        }
    }
    environment.extend(options.variables.iter().cloned());
    environment
}

pub fn replicas(k: Option<u32>, is_protected: bool, hosts: &[Founder]) -> Result<u32> {
    let most = (hosts.len() as u32).div_ceil(2);
    let k = match k {
        Some(k) => k,
        // Unprotected, k only sizes the consensus group, so no promise is lowered with it.
        None if hosts.len() == 1 || !is_protected => DEFAULT_K.min(most),
        None => DEFAULT_K,
    };
    if k > most {
        return Err(refusal!(
            "too few machines: k = {k} needs {}, and the job has {}. Add machines or spares, or use -k {most}, which survives the loss of {} at once.",
            2 * k - 1,
            hosts.len(),
            count(most as usize - 1, "machine"),
        ));
    }
    Ok(k)
}

fn check_log_memory(log_memory: u64, ranks: u32) -> Result<()> {
    let least = (u64::from(ranks) << 12).max(1 << 20);
    if log_memory > MOST_LOG_MEMORY {
        return Err(refusal!(
            "--log-memory {} is too large for one rank. Give 1TiB or less.",
            ByteSize(log_memory)
        ));
    } else if log_memory >= least {
        return Ok(());
    }
    Err(refusal!(
        "--log-memory {} is too small: a sender log needs 4 KiB for each rank, and 1 MiB at least. Give {}KiB or more.",
        ByteSize(log_memory),
        least >> 10
    ))
}
