//! `regrow bundle`: what it takes to replay some ranks of a running job alone. It restarts none of them.

use crate::args::bundles::BundleArgs;
use crate::contact::survey::Survey;
use crate::words::{Result, refusal, say};
use regrow_job::JobDir;
use regrow_node::bundle::Collector;
use std::collections::BTreeSet;
use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::time::{Duration, Instant};

/// For each rank. Senders keep the pages that are being copied, and must not do so for ever.
const MOST_TIME: Duration = Duration::from_secs(600);

pub fn bundle(BundleArgs { job: path, ranks, output }: &BundleArgs) -> Result<i32> {
    // Only the job's own build can talk to its daemons about this.
    crate::launch::build::become_regrow_of(path)?;
    let (job, ranks) = (JobDir::open(path)?, BTreeSet::from_iter(ranks.iter().copied()));
    let description = job.description();
    if !description.protection {
        return Err(refusal!("the job runs with --protection off, and keeps nothing to replay a rank from."));
    } else if let Some(rank) = ranks.last().filter(|&&it| it >= description.ranks) {
        return Err(refusal!("the job has no rank {rank}. Its ranks are 0 to {}.", description.ranks - 1));
    } else if let Some(taken) =
        ranks.iter().map(|it| output.join(it.to_string())).find(|it| regrow_nfs::exists(it))
    {
        return Err(refusal!("{} is there already. Give another --output, or delete it.", taken.display()));
    }
    for rank in ranks {
        let survey = Survey::take_patiently(&job)?;
        survey.require_running(&job)?;
        let made = DirBuilder::new().recursive(true).mode(0o700).create(output);
        made.map_err(|cause| refusal!("cannot make {}: {cause}.", output.display()))?;
        let bundle = Collector::new(&job, &survey.view.roster, Instant::now() + MOST_TIME)
            .collect(rank, output)
            .map_err(|cause| refusal!("cannot bundle rank {rank}: {cause}."))?;
        say(format_args!(
            "the bundle of rank {rank} reaches back {}. Replay it with: regrow replay {}",
            bundle.index.describe_reach(),
            bundle.path.display()
        ));
    }
    Ok(0)
}
