//! A rank that only writes receipts, at a set rate, to load the loggers.
//!
//! Its daemon cannot tell it from any other rank. The receipts are deliveries that no forecast covers, so each
//! is urgent, and the checkpoints that trim them are real captures. No message lies behind them, which lets one
//! slow core make as many as eight fast ones would. After a failure it checks that every receipt that it inherits
//! is the one that it wrote.

use clap::Parser;
use regrow_protocol::rank::{Capture, Port, Report};
use regrow_protocol::receipt::Receipt;
use regrow_protocol::{ORIGIN, Rank};
use regrow_shm::{RankEnd, Record, clock, fd};
use regrow_snapshot::{Captured, Options, Staging};
use std::error::Error;
use std::time::Duration;

/// A rank that is behind looks whether a capture is wanted after this many receipts.
const LONGEST_BURST: u64 = 4096;
/// Sequence numbers and receives are as large as those of a job that has run for weeks.
const COUNTS: std::ops::Range<u64> = ORIGIN..1 << 36;

/// Writes receipts. Start it with `regrow run`.
#[derive(Parser)]
struct Load {
    /// Receipts a second, for each rank. One that cannot be met means flat out
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u64).range(1..))]
    rate: u64,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Microseconds between bursts. A machine's ranks burst together, as those of a halo exchange do
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..))]
    period: u64,
}

struct Generator {
    load: Load,
    daemon: RankEnd,
    written: u64,
    /// How many were inherited from earlier incarnations, and checked.
    replayed: u64,
    /// How long it has been writing, apart from the time that failures took.
    ran: Duration,
    most_behind: Duration,
}

fn main() -> Result<(), Box<dyn Error>> {
    let (load, zero) = (Load::parse(), Duration::ZERO);
    let daemon = RankEnd::open()?.ok_or("start this with regrow run")?;
    let mut generator = Generator { load, daemon, written: 0, replayed: 0, ran: zero, most_behind: zero };
    regrow_snapshot::launcher_gave(None, fd::OUTPUTS);
    generator.begin_incarnation()?;
    generator.run()?;
    generator.finish();
    Ok(())
}

impl Generator {
    fn begin_incarnation(&mut self) -> Result<(), Box<dyn Error>> {
        let pid = std::process::id();
        self.daemon.tell(&Record::Initialized { pid });
        if self.daemon.setup().incarnation == 0 {
            return Ok(());
        }
        let before = self.written;
        for (receipt, _) in Receipt::all(&std::fs::read(format!("/proc/self/fd/{}", fd::RECEIPTS))?) {
            if matches!(receipt, Receipt::Delivery { .. }) && receipt != self.next_receipt() {
                return Err(format!("receipt {} came back as {receipt:?}", self.written).into());
            }
        }
        self.replayed += self.written - before;
        self.ran += self.time_for(self.written - before);
        self.daemon.report(Report::CaughtUp);
        self.daemon.report(Report::NewGround);
        Ok(())
    }

    fn run(&mut self) -> Result<(), Box<dyn Error>> {
        let (length, mut staging) = (Duration::from_secs(self.load.seconds), Staging::new(fd::STAGING));
        let mut last = clock();
        while self.ran < length {
            if self.daemon.is_capture_wanted() && self.capture(&mut staging)? == Captured::Restored {
                std::mem::replace(
                    &mut self.daemon,
                    RankEnd::open()?.ok_or("it was restored with no daemon")?,
                )
                .discard_after_restore();
                self.begin_incarnation()?;
                last = clock();
            }
            let now = clock();
            self.ran += now - std::mem::replace(&mut last, now);
            self.most_behind = self.most_behind.max(self.ran.saturating_sub(self.time_for(self.written)));
            let due = (self.ran.as_secs_f64() * self.load.rate as f64) as u64;
            for _ in 0..due.saturating_sub(self.written).min(LONGEST_BURST) {
                let receipt = self.next_receipt();
                self.daemon.report(Report::Receipt(receipt));
            }
            self.daemon.note_progress(self.written);
            self.daemon.wake_daemon();
            if self.written >= due {
                let period = self.load.period;
                std::thread::sleep(Duration::from_micros(period - clock().as_micros() as u64 % period));
            }
        }
        Ok(())
    }

    /// It depends on nothing but the rank and its number, so that a successor can check it.
    fn next_receipt(&mut self) -> Receipt {
        let setup = self.daemon.setup();
        let mut random = fastrand::Rng::with_seed(u64::from(setup.rank) << 44 ^ self.written);
        self.written += 1;
        // As many sources as the target's job has, so that a small job's receipts are no shorter.
        let source: Rank = random.u32(..setup.ranks.max(4096));
        Receipt::Delivery { source, sequence: random.u64(COUNTS), receive: random.u64(COUNTS) }
    }

    fn time_for(&self, receipts: u64) -> Duration {
        Duration::from_secs_f64(receipts as f64 / self.load.rate as f64)
    }

    fn capture(&mut self, staging: &mut Staging) -> Result<Captured, Box<dyn Error>> {
        let (options, began) = (Options { ignore_fds: &fd::ALL, ..Options::default() }, clock());
        let captured = regrow_snapshot::capture(staging, &options, &mut || self.daemon.pause())?;
        if let Captured::Original { len, .. } = captured {
            let capture = Capture { taken: Vec::new(), unreplayed: 0, deliveries: self.written };
            self.daemon.finish_capture(capture, len);
            self.daemon.tell(&Record::Resumed { after: clock() - began });
        }
        Ok(captured)
    }

    /// The line depends on timing that no receipt records, so a failure between it and the exit halts the job.
    fn finish(&mut self) {
        println!(
            "LOAD rank={} receipts={} rate={:.0} most_behind_ms={} replayed={}",
            self.daemon.setup().rank,
            self.written,
            self.written as f64 / self.ran.as_secs_f64(),
            self.most_behind.as_millis(),
            self.replayed
        );
        self.daemon.tell(&Record::Finalized);
        self.daemon.wake_daemon();
    }
}
