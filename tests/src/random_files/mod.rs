//! Random programs of several ranks over all the file calls, run under kills and compared with an undisturbed run.
//!
//! | Module | What it does |
//! |---|---|
//! | `schedule` | draws the ranks' turns, and the messages or files that order them |
//! | `generator`, `effects` | propose calls, and say what each does |
//! | `model`, `tree` | turn down a call that would race, so that every program has one right result |
//! | `batch` | puts many programs in one job, so that each kill strikes them all |
//! | `faults` | kills ranks at chosen lines, or at chosen system calls after them |
//! | `trial` | runs the reference and the job, and gives the verdict |
//! | `report` | lists the program that is to blame, and shrinks it |

mod batch;
mod effects;
mod faults;
mod generator;
mod model;
mod report;
mod schedule;
mod tree;
mod trial;

use batch::Batch;
use clap::{Args, ValueEnum};
use std::collections::BTreeMap;
use std::sync::Mutex;
use trial::Verdict;

/// How often each thing happened.
pub type Tally = BTreeMap<String, usize>;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Class {
    /// Messages order all use of files, and none is lost under another rank. It must come out right
    Ordered,
    /// Files are also deleted or replaced under other ranks, or changed after being protected. It may halt
    Gone,
    /// Ranks also synchronise through locks, flags and appends. It may halt
    Racing,
}

/// What can be left out, so that one known defect does not hide the others.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Feature {
    Rename,
    Exchange,
    Remove,
    Link,
    Symlink,
    Chdir,
    Dup,
    Truncate,
    Fallocate,
    Copy,
    Splice,
    WriteFlags,
    Stdio,
    Readdir,
    Mmap,
    MapShared,
    Lock,
    Metadata,
    Xattr,
    Tmpfile,
    Openat2,
    Proc,
    OddNames,
    Archives,
    Machines,
}

/// These and its seed fix a batch.
#[derive(Args, Clone)]
pub struct Settings {
    /// Only programs of this class [default: by the seed]
    #[arg(long)]
    pub class: Option<Class>,
    /// Calls, names and faults to leave out
    #[arg(long, value_delimiter = ',')]
    pub without: Vec<Feature>,
    /// The most programs in one job
    #[arg(long, default_value_t = Settings::default().batch)]
    pub batch: usize,
    /// The most kills in one job
    #[arg(long, default_value_t = Settings::default().faults)]
    pub faults: usize,
    /// Have every other rank leave some of its changes to children
    #[arg(long)]
    pub children: bool,
    /// Put every job in $TMPDIR. By default most are in /dev/shm, which is faster
    #[arg(long)]
    pub on_disk: bool,
    /// Leave out what POSIX or Regrow does not promise on NFS, which gives a deleted file a hidden name while it is open
    #[arg(long)]
    pub nfs: bool,
    /// Test the tester: run with protection off, and only delay the ranks that would be killed
    #[arg(long)]
    pub unprotected: bool,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            class: None,
            without: Vec::new(),
            batch: 200,
            faults: 6,
            children: false,
            on_disk: false,
            nfs: false,
            unprotected: false,
        }
    }
}

impl Settings {
    /// Those that differ from the defaults, as the command takes them.
    fn arguments(&self) -> String {
        fn name(value: &impl ValueEnum) -> String {
            value.to_possible_value().expect("none is hidden").get_name().into()
        }
        let (usual, without) = (Settings::default(), self.without.iter().map(name).collect::<Vec<_>>());
        let arguments = [
            self.class.map(|class| format!(" --class {}", name(&class))),
            (!without.is_empty()).then(|| format!(" --without {}", without.join(","))),
            (self.batch != usual.batch).then(|| format!(" --batch {}", self.batch)),
            (self.faults != usual.faults).then(|| format!(" --faults {}", self.faults)),
            self.children.then(|| " --children".into()),
            self.on_disk.then(|| " --on-disk".into()),
            self.nfs.then(|| " --nfs".into()),
            self.unprotected.then(|| " --unprotected".into()),
        ];
        arguments.into_iter().flatten().collect()
    }
}

/// A run of batches with consecutive seeds. It ends at the first of its limits.
pub struct Campaign {
    pub settings: Settings,
    pub first_seed: u64,
    pub batches: u64,
    pub programs: usize,
    pub failures: usize,
    /// How many run at once.
    pub jobs: usize,
    pub shrinks: bool,
}

#[derive(Default)]
pub struct Record {
    batches: u64,
    pub programs: usize,
    pub tally: Tally,
    pub failed_seeds: Vec<u64>,
}

impl Campaign {
    /// Prints each failure as it is found.
    pub fn run(&self) -> Record {
        let record = Mutex::default();
        std::thread::scope(|scope| {
            for _ in 0..self.jobs {
                scope.spawn(|| while self.run_next(&record).is_some() {});
            }
        });
        record.into_inner().unwrap()
    }

    fn run_next(&self, record: &Mutex<Record>) -> Option<()> {
        let seed = {
            let mut record = record.lock().unwrap();
            let has_failed = record.failed_seeds.len() >= self.failures;
            if has_failed || record.batches >= self.batches || record.programs >= self.programs {
                return None;
            }
            record.batches += 1;
            self.first_seed + record.batches - 1
        };
        let (batch, mut tally) = (Batch::draw(seed, &self.settings), Tally::new());
        record.lock().unwrap().programs += batch.programs;
        let class = format!("{:?}", batch.class).to_lowercase();
        let outcome = match trial::run(&batch, true, &mut tally) {
            Verdict::Right => "right".into(),
            Verdict::Halted(reason) => {
                tally.insert(format!("{class} jobs halted: {reason}"), 1);
                "halted".into()
            }
            Verdict::Failed(failure) => {
                let outcome = format!("FAILED, {:?}", failure.flaw);
                record.lock().unwrap().failed_seeds.push(seed);
                println!("{}", report::describe(&batch, &failure, &self.settings));
                if self.shrinks {
                    let (batch, failure) = report::shrink(batch.clone(), failure, self.jobs);
                    println!("Shrunk:\n{}", report::describe(&batch, &failure, &self.settings));
                }
                outcome
            }
        };
        tally.insert(format!("{class} jobs {outcome}"), 1);
        tally.insert(format!("{class} programs in jobs {outcome}"), batch.programs);
        let mut record = record.lock().unwrap();
        tally.into_iter().for_each(|(what, count)| *record.tally.entry(what).or_default() += count);
        eprintln!("seed {seed}, {class}, {} programs: {outcome}", batch.programs);
        Some(())
    }
}
