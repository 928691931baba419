//! `regrow run`: `init`, then one `node` per machine, then a console that can end the job.

use crate::args::RunOptions;
use crate::args::programs::ProgramOptions;
use crate::launch::{Litter, Manner, binding, checks, describe, input, launch, machines};
use crate::random;
use crate::signals::Signals;
use crate::words::{Result, say, way_on};
use std::path::{Path, PathBuf};

pub fn run(run: &RunOptions, manner: Manner) -> Result<i32> {
    let (options, id) = (&run.options, random::new_id()?);
    let programs = options.programs()?;
    let on_one_machine = !options.on.names_machines()
        && machines::spanning_allocation(&options.on)?.is_none()
        && machines::batch_allocation(&options.on)?.is_none_or(|listed| listed.hosts.len() == 1);
    let is_throwaway = manner == Manner::Mpiexec && on_one_machine && run.job.is_none();
    let path = match &run.job {
        Some(path) => path.clone(),
        None if is_throwaway => {
            let parent = Some(std::env::temp_dir()).filter(|it| regrow_code::allows_programs(it));
            parent.unwrap_or_default().join(format!("regrow-job-{id:016x}"))
        }
        None => default_directory(&programs, id),
    };
    let mut description = describe::describe(options, &programs, id, &describe::absolute(&path)?)?;
    description.has_launcher = true;
    description.omits_bundles |= is_throwaway;
    checks::system_if_used(&description)?;
    binding::check(&description, &options.on)?.inspect(|text| say(format_args!("warning: {text}")));
    checks::ports(&description)?;
    checks::new_job(&description)?;
    checks::interpreters_if_used(&description)?;
    if options.store.is_some() {
        checks::store(&description)?;
    }

    let input = input::read()?;
    let signals = Signals::catch()?;
    let was_there = regrow_nfs::exists(&path);
    let job = describe::create(&path, description, &input)?;
    let mut directory = Litter(is_throwaway.then(|| path.clone()));
    let _receiver = input.receive_rest(&job);
    if !is_throwaway {
        describe::warn_of_layout(job.description());
        if run.job.is_none() {
            say(format_args!("the job directory is {}", path.display()));
        }
    }
    let code = launch(&job, &options.on, run.tag_output, manner, &signals);
    // A log that the user is sent to stays.
    if code.as_ref().is_err_and(|refusal| !refusal.0.contains(&*job.path().join("logs").to_string_lossy())) {
        job.remove_unless_run(was_there);
    }
    if directory.0.take_if(|_| way_on::needs_directory(&job)).is_some() {
        say(format_args!("the job directory {} stays, until you delete it", job.path().display()));
    }
    code
}

pub fn has_default_directory(job: &regrow_job::JobDir) -> bool {
    job.path().to_string_lossy().ends_with(&format!("-{:08x}", job.description().id as u32))
}

pub fn default_directory(programs: &[ProgramOptions], id: u64) -> PathBuf {
    let program = Path::new(&programs[0].command[0]).file_name().unwrap_or_default();
    format!("regrow-{}-{:08x}", program.display(), id as u32).into()
}
