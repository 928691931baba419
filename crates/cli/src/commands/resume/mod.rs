//! `regrow resume`: begins the job's next leg, from its newest good archive.
//!
//! All that can refuse comes first, and changes nothing. Then the new leg fences the old one out, the
//! program's files are put back, and the daemons start. If this is killed at any point, it can be run again.

mod choice;
mod files;
mod inputs;
mod lease;
mod temporary;

use crate::args::ResumeOptions;
use crate::args::binding::{BindingOptions, Variables};
use crate::console;
use crate::contact::address;
use crate::contact::survey::Survey;
use crate::launch::slurm::Allocation;
use crate::launch::{Manner, binding, build, checks, describe, input, launch, machines, network, spares};
use crate::random;
use crate::signals::Signals;
use crate::words::way_on::when;
use crate::words::{Result, refusal, say};
use choice::Choice;
use files::Files;
use regrow_control::{Founder, JobState, Order, Past};
use regrow_job::{Description, InputCheck, JobDir, Resumed};
use regrow_protocol::machine::LEASE;
use regrow_protocol::roster::Roster;
use regrow_undo::OnDoubt;
use regrow_undo::copies::Since;
use std::collections::HashSet;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

/// The answers of `--check`, besides 0 and a refusal.
const NO_ARCHIVE: i32 = 1;
const FINISHED: i32 = 3;

/// How long the last leg's daemons get to give up their ports. Even a killed one keeps them while it waits for a disk.
const PORTS_FREED_WITHIN: Duration = Duration::from_secs(60);

/// Why there is nothing to resume, and what `--check` then exits with.
struct Nothing(i32, String);

/// What the next leg is to be. To have one is to have passed every check that `--check` and the resume share.
struct Plan {
    choice: Choice,
    description: Description,
    files: Files,
    /// What a rank would halt the job for, should the program use it again.
    lack: Option<String>,
}

pub fn resume(options: &ResumeOptions) -> Result<i32> {
    if options.check {
        return build::become_regrow_of(&options.job).and_then(|()| check(options));
    }
    build::become_regrow_of_aloud(&options.job)?;
    let path = options.job.display();
    let lock = JobDir::open(&options.job)?.resume_lock().take_unless_alive();
    let lock =
        lock.map_err(|cause| refusal!("cannot write in {path}: {cause}. Repair that, and resume again."))?;
    let _held = lock.map(console::resume_lock::hold).ok_or_else(|| {
        refusal!("another `regrow resume` is starting the job. Watch it with: regrow attach {path}")
    })?;
    // Another may have begun a leg before the lock was had.
    let last = JobDir::open(&options.job)?;
    let survey = Survey::take_among_other_jobs(&last)?;
    let surveyed = Instant::now();
    let Plan { choice, description, files, lack } =
        plan(options, &last, &survey)?.map_err(|Nothing(_, why)| refusal!("{why}"))?;
    lack.inspect(|lack| say(format_args!("warning: {lack}")));
    if !options.no_start {
        await_ports(&description, last.description())?;
        if is_from_stop(&survey, &choice) {
            inputs::await_locks(&last, &files, inputs::LOCKS_FREED_WITHIN)?;
        }
    }

    let job = begin_leg(&last, &survey, &choice, description)?;
    // Some ranks may live, and hold a lease. So they may if a job that seems stopped has been put back from a backup.
    thread::sleep(
        match survey.leases_left.filter(|_| is_from_stop(&survey, &choice) && !files.are_copies()) {
            Some(left) => (left * 5 / 4).saturating_sub(surveyed.elapsed()),
            None => LEASE * 5 / 4,
        },
    );
    let lease = lease::Lease::take(&job, files.are_changed_on_server())?;
    job.list_cut_off_resumes()?;
    // A late call that has landed by now is taken back like any other.
    let _ = std::fs::remove_dir_all(job.path().join("late"));
    files.put_back()?;
    temporary::replace_unmakeable(&job, &files)?;
    clear_up(&last, &job);
    job.mark_ready()?;
    drop(lease);
    inputs::tell_of_edits(&job, &choice);
    say(format_args!("going on from the archive of {}", when(&choice.index.archived)));
    if options.no_start {
        return Ok(0);
    }
    let _receiver = input::substitute(&job)?;
    unlock_once_running(job.clone());
    describe::warn_of_layout(job.description());
    launch(&job, &options.on, options.tag_output, Manner::Regrow, &Signals::catch()?)
}

/// It changes nothing, and waits for nothing.
fn plan(
    options: &ResumeOptions,
    last: &JobDir,
    survey: &Survey,
) -> Result<std::result::Result<Plan, Nothing>> {
    let on_doubt = if options.accept_wrong_files { OnDoubt::GoOn } else { OnDoubt::Refuse };
    let mut choice = match judge(last, survey, options.archive)? {
        Ok(choice) => choice,
        Err(nothing) => return Ok(Err(nothing)),
    };
    refuse_copy_beside_original(last)?;
    let input = check_input(last, on_doubt)?;
    let description = match describe(options, last, &survey.view.roster) {
        // A batch script may give the options that suit its allocation only to the resume itself.
        Err(_)
            if options.check
                && !options.on.names_machines()
                && options.k.is_none()
                && options.ranks.is_none() =>
        {
            last.description().clone()
        }
        description => Description { input, ..description? },
    };
    choice.check_build(last, description.hosts.iter().any(|host| address::is_local(host.address.ip())))?;
    let files = Files::check(last, &choice, &description.hosts, since(last, survey, &choice), on_doubt)?;
    choice.older.truncate(description.keep_archives as usize - 1);
    if !options.no_start {
        binding::check(&description, &options.on)?.inspect(|text| say(format_args!("warning: {text}")));
        checks::system_if_used(&description)?;
    }
    let is_kept = |old: &Founder| {
        let is_same = |new: &Founder| {
            new.address.ip() == old.address.ip() || [old, new].iter().all(|it| it.address.ip().is_loopback())
        };
        description.hosts.iter().any(is_same)
    };
    let rooted =
        choice.labels.iter().enumerate().find_map(|(rank, it)| Some((rank, it.state.verdict.roots()?)));
    if let Some((rank, roots)) = rooted.filter(|_| !last.description().hosts.iter().all(is_kept)) {
        say(format_args!(
            "warning: rank {rank} {roots}. On another computer it may halt the job, or leave a doubt"
        ));
    }
    let lack = inputs::finding(last, &files, &choice)?;
    Ok(Ok(Plan { choice, description, files, lack }))
}

fn check(options: &ResumeOptions) -> Result<i32> {
    let job = match JobDir::open(&options.job) {
        Err(regrow_job::Error::NotAJob(path)) if JobDir::is_unused(&path)? => {
            say(format_args!("no job has been started in {} yet", path.display()));
            return Ok(NO_ARCHIVE);
        }
        Err(regrow_job::Error::NotAJob(path)) => {
            return Err(refusal!(
                "{} is not empty, and has no job.json for its latest leg. Nothing was changed. If it held a job, bring that file back from a backup. Otherwise name another directory.",
                path.display()
            ));
        }
        job => job?,
    };
    let survey = Survey::take_among_other_jobs(&job)?;
    match plan(options, &job, &survey)? {
        Ok(Plan { choice, files, lack, .. }) => {
            if let Some(finding) = lack.filter(|_| !options.accept_wrong_files) {
                return Err(refusal!(
                    "{finding}. If the program needs it no more, give --accept-wrong-files."
                ));
            }
            if is_from_stop(&survey, &choice) {
                inputs::await_locks(&job, &files, Duration::from_secs(1))?;
            }
            inputs::tell_of_edits(&job, &choice);
            say(format_args!("the job can go on from the archive of {}", when(&choice.index.archived)));
            Ok(0)
        }
        Err(Nothing(code, why)) => {
            say(why);
            Ok(code)
        }
    }
}

/// Gives what the next leg is to check its stdin against.
fn check_input(job: &JobDir, on_doubt: OnDoubt) -> Result<InputCheck> {
    let check = job.description().input;
    let Err(cause) = job.read_input() else { return Ok(check) };
    let finding = format!("the job's stdin in {} cannot be trusted: {cause}", job.input().display());
    if matches!(on_doubt, OnDoubt::Refuse) {
        let mark = match check {
            InputCheck::Late => {
                " If its checksum is damaged or gone too, bring that back from a backup, or vouch for the input with --accept-wrong-files."
            }
            _ => "",
        };
        return Err(refusal!(
            "{finding}. Nothing was changed. Copy the original input over that file. If the program reads no more of it, any file will do there, with --accept-wrong-files.{mark}"
        ));
    }
    say(format_args!("warning: {finding}"));
    Ok(InputCheck::Waived)
}

fn judge(job: &JobDir, survey: &Survey, wanted: Option<u64>) -> Result<std::result::Result<Choice, Nothing>> {
    let path = job.path().display();
    match &survey.end {
        None if !survey.answered.is_empty() => Err(refusal!(
            "the job in {path} is still running, so nothing was changed. Watch it with `regrow attach {path}`, or end it first with `regrow stop {path}`."
        )),
        Some(end) if regrow_job::is_finish(end, &survey.view.roster) || job.marked_finish().is_some() => {
            // A handler of a signal may have ended it half way. And the user may go back to before a doubt, by number.
            let may_go_back = survey.view.roster.has_ended_early() || end.code != 0 && wanted.is_some();
            let choice = if may_go_back { choice::choose(job, &[], wanted)? } else { None };
            Ok(choice.ok_or_else(|| {
                Nothing(
                    FINISHED,
                    format!("the job in {path} has finished, so there is nothing to resume. `regrow attach {path}` prints its output."),
                )
            }))
        }
        // Going on would take back the results of a job that has finished, or have a batch script run it again.
        _ if job.may_have_finished() => Err(refusal!(
            "cannot tell whether the job in {path} has finished: the farewells/ or views/ in {} are damaged or cannot be read. Nothing was changed. Repair that, or delete its farewells/ if you know that the job has not finished.",
            job.leg_path().display()
        )),
        _ => Ok(choice::choose(job, &survey.view.roster.archives.kept, wanted)?.ok_or_else(|| {
            Nothing(
                NO_ARCHIVE,
                format!(
                    "the job in {path} has no archive, so it must be run again. `regrow stop` writes one, and --archive-every writes them while a job runs."
                ),
            )
        })),
    }
}

/// Ranks know their files by absolute paths, so those of a copy that lies elsewhere would write to the original's.
fn refuse_copy_beside_original(job: &JobDir) -> Result<()> {
    let Description { home: Some(home), id, programs, .. } = job.description() else { return Ok(()) };
    let inode = |path: &Path| regrow_nfs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
    let is_there =
        job.has_key_in(home) || JobDir::open(home).is_ok_and(|there| there.description().id == *id);
    if inode(home) == inode(job.path()) || !is_there {
        return Ok(());
    }
    let (copy, home, cwd) = (job.path().display(), home.display(), programs[0].cwd.display());
    Err(refusal!(
        "{copy} is a copy of the job in {home}, and its ranks would write to that job's files, in {cwd}. Nothing was changed. Resume that job, or move it and its files away, and put the copies in their place."
    ))
}

/// The next leg, but for where it goes on from.
fn describe(options: &ResumeOptions, last: &JobDir, roster: &Roster) -> Result<Description> {
    let (old, random) = (last.description(), random::new_id()?);
    if options.ranks.is_some_and(|ranks| ranks != old.ranks) {
        return Err(refusal!("the job has {} ranks, and that cannot change. Leave out -n.", old.ranks));
    }
    let mut programs = old.programs.clone();
    for program in programs.iter_mut().filter(|_| options.binding != BindingOptions::default()) {
        program.binding = options.binding.binding(Variables(&|_| None))?;
    }
    let on = binding::mapped_slots(&options.binding, &options.on)?;
    let on = &spares::settle(on, Some(old.ranks), None, false)?;
    let is_allocated = Allocation::of(on)?.is_some() || machines::batch_allocation(on)?.is_some();
    let mut site = machines::site(on, old.site.clone())?;
    let (hosts, order) = if on.names_machines() || on.spares.is_some() || on.racks.is_some() || is_allocated {
        machines::founders(on, &mut site, Some(old.ranks), random)?
    } else {
        let with_slots = |host: Founder| Founder { slots: on.slots.or(host.slots), ..host };
        let mut hosts = Vec::from_iter(undrained(old, roster).into_iter().map(with_slots));
        // Machines within one computer have names that no launcher knows.
        if old.site.launcher.is_none() && hosts.iter().all(|host| host.address.ip().is_loopback()) {
            site.launcher = None;
            machines::warn_of_idle(
                on,
                true,
                true,
                "the job goes on within this computer. Name hosts with --hosts",
            );
        } else if site.interface != old.site.interface {
            network::move_onto_interface(&site, &mut hosts)?;
        }
        let order = Some(old.order.clone()).filter(|order| on.slots.is_none() && order.fits(&hosts));
        (hosts, order.unwrap_or_default())
    };
    if order == Order::default() && old.order != order && on.slots.is_none() {
        say(
            "warning: ranks are dealt to these machines in blocks, and not in the order of the earlier list of hosts",
        );
    }
    // The k of a single machine was nobody's choice, and neither is it kept for one.
    let k = options.k.or(Some(old.k).filter(|_| old.hosts.len() > 1 && hosts.len() > 1));
    let is_on_loopback =
        on.machines.is_some() || hosts == undrained(old, roster) && old.store.starts_with(last.path());
    let store = match &options.store {
        Some(store) => describe::absolute(store)?,
        None if !old.has_own_store => old.store.clone(),
        None => describe::default_store(&last.path_of_leg(last.leg() + 1), random::new_id()?, is_on_loopback),
    };
    Ok(Description {
        k: describe::replicas(k, old.protection, &hosts)?,
        hosts,
        order,
        site,
        programs,
        has_launcher: !options.no_start,
        store,
        has_own_store: old.has_own_store && options.store.is_none(),
        archive_every: options.archive_every.or(old.archive_every),
        keep_archives: options.keep_archives.unwrap_or(old.keep_archives),
        rebalance_after: options.rebalance_after.unwrap_or(old.rebalance_after),
        on_event: options.on_event.as_deref().map_or(Ok(old.on_event.clone()), describe::event_hook)?,
        rehearses: false,
        network: options.network.or(&old.network)?,
        check_replay_after: None,
        checkpoint_every: options.checkpoint_every.or(old.checkpoint_every),
        expect_loss_every: options.expect_loss_every.or(old.expect_loss_every),
        stores_all_copies: options
            .checkpoints_in
            .map_or(old.stores_all_copies, |it| it == crate::args::CheckpointsIn::Store),
        wait_for_machines: options.wait_for_machines.unwrap_or(old.wait_for_machines),
        home: describe::home_of(last.path()),
        ..old.clone()
    })
}

/// The last leg's founders. A machine that has joined takes the place of each that was drained, which is otherwise left out if k allows.
/// A spare then gets its ranks.
fn undrained(last: &Description, roster: &Roster) -> Vec<Founder> {
    let up = || roster.machines.values().filter(|it| !it.lost);
    let mut joined =
        up().filter(|it| last.hosts.iter().all(|host| host.name != it.name && host.address != it.address));
    let (mut hosts, mut surplus) = (last.hosts.clone(), last.k as usize..last.hosts.len());
    let mut vacancies = Vec::new();
    hosts.retain_mut(|host| {
        let was_drained =
            roster.machines.iter().any(|(&id, it)| it.name == host.name && roster.is_drained(id));
        if !was_drained || up().any(|it| it.name == host.name) {
            return true;
        }
        let Some(other) = joined.next() else {
            let is_left_out = surplus.next().is_some();
            vacancies.extend((is_left_out && !host.spare).then_some(host.slots));
            return !is_left_out;
        };
        (host.name, host.address, host.rack) = (other.name.clone(), other.address, other.rack.clone());
        true
    });
    for (spare, slots) in hosts.iter_mut().filter(|host| host.spare).zip(vacancies) {
        (spare.spare, spare.slots) = (false, spare.slots.or(slots));
    }
    hosts
}

fn await_ports(description: &Description, last: &Description) -> Result<()> {
    let had: HashSet<_> = last.hosts.iter().map(|host| host.address).collect();
    let were_ours = description.hosts.iter().any(|host| had.contains(&host.address));
    let deadline = Instant::now() + if were_ours { PORTS_FREED_WITHIN } else { Duration::ZERO };
    while checks::ports(description).is_err() && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(100));
    }
    checks::ports(description)?;
    if description.has_own_store { Ok(()) } else { checks::store(description) }
}

fn is_from_stop(survey: &Survey, choice: &Choice) -> bool {
    survey.view.state == JobState::Stopped
        && survey.view.roster.archives.kept.last() == Some(&choice.index.archived)
}

fn since(last: &JobDir, survey: &Survey, choice: &Choice) -> Since {
    // Its daemons may have started in vain. A rank makes its claims first.
    let has_run = last.has_started() && regrow_nfs::try_exists(last.claims()).unwrap_or(true);
    match (is_from_stop(survey, choice), has_run) {
        (true, _) => Since::Stopped,
        (false, false) => Since::Unstarted,
        (false, true) => Since::RanOn,
    }
}

fn begin_leg(last: &JobDir, survey: &Survey, choice: &Choice, description: Description) -> Result<JobDir> {
    if survey.end.is_some() {
        console::await_collector(last);
    }
    let draft = last.draft_next_leg()?;
    let is_from_stop = is_from_stop(survey, choice);
    console::carry_over(last, draft.path(), choice.archive.name, &choice.labels, is_from_stop).map_err(|cause| {
        refusal!(
            "cannot copy the job's output so far within {}: {cause}. Nothing was changed. Make room there, and resume again.",
            last.path().display()
        )
    })?;
    let older = choice.older.iter().rev().map(|(archive, index)| (archive.name, index.archived));
    let (archives, kept) = older.chain([(choice.archive.name, choice.index.archived)]).unzip();
    let begun = choice.greatest_number.max(survey.view.roster.archives.begun);
    // The last leg may never have run, and what it did not inherit has been deleted.
    let begun = begun.max(last.description().resumed.as_ref().map_or(0, |resumed| resumed.past.begun));
    let past = Past { kept, begun, events: survey.view.events.to_vec(), doubts: choice.index.doubts.clone() };
    let latest = |kind: usize| choice.labels.iter().map(|it| it.state.user_signals[kind]).max().unwrap_or(0);
    let resumed = Resumed { archives, past, user_signals: [0, 1].map(latest) };
    Ok(draft.begin(Description { resumed: Some(resumed), ..description })?)
}

/// What is left only takes up room, so a failure is no reason to stay halted.
fn clear_up(last: &JobDir, job: &JobDir) {
    let kept = job.description().resumed.as_ref().map_or(&[][..], |resumed| &resumed.past.kept);
    let _ = job.prune_archives(kept);
    last.remove_own_store();
    // No rank replays anything from before an archive.
    let _ = std::fs::remove_dir_all(job.path().join(regrow_undo::READS));
    let _ = std::fs::remove_dir_all(job.path().join(regrow_undo::unsynced::UNSYNCED));
    // A console may still be printing the last leg's.
    (0..last.leg()).for_each(|leg| console::remove_journal(&job.path_of_leg(leg)));
}

/// From then on the daemons keep other resumes out. The lock would do so even if this machine fell silent.
fn unlock_once_running(job: JobDir) {
    thread::spawn(move || {
        while !Survey::take(&job).is_ok_and(|survey| !survey.answered.is_empty()) {
            thread::sleep(Duration::from_secs(1));
        }
        console::resume_lock::release();
    });
}
