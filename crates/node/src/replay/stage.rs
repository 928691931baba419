//! Makes a job in the scratch space, with a key of its own, and starts a bundle's rank in it.

use super::Debugging;
use crate::blocking::{Blocking, Job, Workers};
use crate::bundle::{Bundle, Fate, Index, format};
use crate::checkpoint::Fetched;
use crate::log::{LargeFile, Spiller};
use crate::process::Launcher;
use crate::rank_process::{News, RankProcess, SpawnConfig};
use mio::{Events, Poll, Registry};
use regrow_code::{Resolver, Store};
use regrow_job::{Description, JobDir};
use regrow_protocol::receipt::{Call, GLANCE_BITS, Outcome, Receipt};
use regrow_protocol::{IncarnationId, carry};
use regrow_shm::Solo;
use regrow_vault::Checksums;
use std::fs::{self, File};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Its sends are freed at once.
const LOG_MEMORY: u64 = 64 << 20;
/// No rank gets as far as this call.
const NEVER: Call = Call::MAX >> 1 & !GLANCE_BITS;
const NAP: Duration = Duration::from_millis(2);

pub struct Stage {
    pub process: RankProcess,
    job: Job,
    spiller: Spiller,
    poll: Poll,
    registry: Arc<Registry>,
    events: Events,
    began: Instant,
}

/// The bundle's, with an end that keeps the rank in replay for good.
fn receipts_to_replay(recorded: &[u8], Index { standing, .. }: &Index) -> Vec<u8> {
    let (mut receipts, mut start) = (Vec::with_capacity(recorded.len()), 0);
    for (receipt, end) in Receipt::all(recorded) {
        // A fence forbids only what would be done a second time. Only the last digest of its sends is of interest.
        if !matches!(receipt, Receipt::Fence | Receipt::Wrote(_)) {
            receipts.extend_from_slice(&recorded[start..end]);
        }
        start = end;
    }
    // A rank that was running stops at its first call that needs another receipt.
    let through = if standing.fate == Fate::Running { standing.missed } else { NEVER - 1 };
    let last = Receipt::Decided { call: NEVER, outcome: Outcome::All };
    [Receipt::Wrote(standing.sent), Receipt::Missed { through }, last]
        .iter()
        .for_each(|it| it.encode(&mut receipts));
    receipts
}

fn make_job(bundle: &Bundle) -> io::Result<JobDir> {
    let scratch = bundle.path.join(format::SCRATCH);
    let mut description = Description {
        store: scratch.clone(),
        has_own_store: false,
        log_memory: Some(LOG_MEMORY),
        log_spill: 0,
        bundle_memory: Some(0),
        ..bundle.index.job.clone()
    };
    // What the rank finds there is in its receipts.
    description.programs.iter_mut().filter(|it| !it.cwd.is_dir()).for_each(|it| it.cwd = scratch.clone());
    let job = JobDir::create(&scratch.join("job"), description).map_err(io::Error::other)?;
    let input = fs::read(bundle.path.join(format::STDIN)).unwrap_or_default();
    job.keep_input(Some(&input)).map_err(io::Error::other)?;
    for name in [regrow_undo::READS, format::HOMES].into_iter().filter(|it| bundle.path.join(it).is_dir()) {
        std::os::unix::fs::symlink(bundle.path.join(name), job.path().join(name))?;
    }
    Ok(job)
}

impl Stage {
    pub fn set(bundle: &Bundle, debugging: Option<&Debugging>) -> io::Result<Stage> {
        let (index, blocking, mut checksums) =
            (&bundle.index, Blocking::outside_the_loop(), Checksums::default());
        if let Some(difference) = regrow_snapshot::difference_from(&index.platform) {
            return Err(io::Error::other(format!(
                "this computer cannot replay the bundle: {difference}. Use one with the same kind of processor as the job's"
            )));
        }
        bundle.check(|bytes| checksums.update(bytes))?;
        let open = |_| {
            let file = LargeFile::new(File::open(bundle.path.join(format::CHECKPOINT))?);
            Fetched::open(file, &checksums, Duration::from_secs(600), &blocking)
        };
        let checkpoint = index.checkpoint.map(open).transpose()?;
        let receipts = receipts_to_replay(&fs::read(bundle.path.join(format::RECEIPTS))?, index);

        let job = Job::new(&make_job(bundle)?);
        let description = job.description();
        let mut launcher = Launcher::new(Some(&description.regrow_lib))?;
        let code = Resolver::new(Store::new(bundle.path.join(format::CODE)), description.created);
        launcher.code_server = Some(regrow_code::serve(code)?);
        let poll = Poll::new()?;
        let registry = Arc::new(poll.registry().try_clone()?);
        let solo = Solo {
            claims: index.claims.as_os_str().as_encoded_bytes().into(),
            stops: debugging.is_some(),
            traps_nan: debugging.is_some_and(|it| it.traps_nan),
        };
        let undo = regrow_undo::Undo::in_job(job.path());
        let spawn_config = SpawnConfig {
            job: &job,
            machine: crate::rank_process::home::machine_of(description, index.rank),
            store: &description.store,
            undo: undo.directory(),
            writes_made: [0; 2],
            pause: index.pause,
            ranks_here: 0,
            has_been_here: false,
            awaits_other_ranks: false,
            cpus: Vec::new(),
            carrying: carry::Settings { mode: description.receipts, replicas: 1, ..Default::default() },
            launcher: &Arc::new(launcher),
            registry: &registry,
            workers: &Workers::new(|| {}),
            now: Duration::ZERO,
            solo: Some(solo),
        };
        // The incarnation after a resume is the first, and has no receipts.
        let incarnation_id = IncarnationId { rank: index.rank, incarnation: 2 };
        let process = RankProcess::start(&spawn_config, incarnation_id, checkpoint.as_ref(), &receipts)?;
        let (spiller, events) = (Spiller::spawn(|| {})?, Events::with_capacity(8));
        Ok(Stage { process, job, spiller, poll, registry, events, began: Instant::now() })
    }

    pub fn attend(&mut self, news: &mut News) {
        self.process.finish_starting(&self.job, news);
        self.process.check_computers();
        self.process.pacing.end_rest();
        self.process.stirred = true;
        self.process.attend(self.began.elapsed(), news, &self.registry);
    }

    pub fn supply_and_wait(&mut self, is_busy: bool) -> io::Result<()> {
        self.process.tend_log(&self.spiller, self.began.elapsed(), || 0, &mut News::default());
        let link = &mut self.process.link;
        link.wake_rank();
        link.doze();
        let nap = if is_busy || link.has_urgent_news() { Duration::ZERO } else { NAP };
        let polled = self.poll.poll(&mut self.events, Some(nap));
        link.rise();
        polled.or_else(|cause| if cause.kind() == io::ErrorKind::Interrupted { Ok(()) } else { Err(cause) })
    }
}
