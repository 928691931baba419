//! How many spares a job needs. Machines are taken to fail independently, so the losses in a given time have a Poisson distribution.

use super::slurm::Allocation;
use crate::args::{MachineOptions, Spares};
use crate::words::timeline::{Present, Timeline};
use crate::words::units::{duration, percent};
use crate::words::{Result, count, refusal};
use regrow_control::Event;
use regrow_job::Description;
use regrow_job::tuning::time_between_losses;
use std::fmt;
use std::time::Duration;

/// For one machine, unless the user states a rate: 512 of them then lose one in six hours.
const USUAL_LIFE: Duration = Duration::from_secs(512 * 6 * 3600);
/// How long a lost machine is taken to be away, where it can come back or another can be borrowed.
const REPAIR: Duration = Duration::from_secs(24 * 3600);
/// The chance of running out that is accepted. For a job of 21 allocations it comes to 1%.
const ACCEPTED_RISK: f64 = 0.0005;
const RISK_WORTH_A_WARNING: f64 = 0.1;
/// As many as a job with the default k may lose at once.
const FEWEST: u32 = 2;

/// What a job's spares will have to make up for.
pub struct Outlook {
    spares: u32,
    between_losses: Duration,
    horizon: Duration,
}

impl Outlook {
    /// Losses in the job's `history` correct the rate.
    pub fn of(job: &Description, history: &[Event], allocation: Option<&Allocation>) -> Outlook {
        let past = Timeline::of(history, Present::Unknown);
        let losses = past.failures.iter().map(|failure| failure.losses as u32).sum();
        let stated = job.expect_loss_every.unwrap_or(USUAL_LIFE / job.hosts.len() as u32);
        Outlook {
            spares: of(job) as u32,
            between_losses: time_between_losses(Some(stated), losses, Duration::from_millis(past.ran_ms())),
            horizon: horizon(allocation, job.site.borrows_nodes),
        }
    }

    /// The chance that more machines are lost than there are spares, for no spare, for one, and so on.
    fn risks(&self) -> impl Iterator<Item = f64> {
        let expected = self.horizon.div_duration_f64(self.between_losses).max(f64::MIN_POSITIVE);
        // In logarithms, since the chance of no loss may be too small for a number.
        (1..).scan((-expected, 1.0), move |(chance, risk): &mut (f64, f64), next: u32| {
            *risk -= chance.exp();
            *chance += (expected / f64::from(next)).ln();
            Some(risk.max(0.0))
        })
    }

    fn risk(&self) -> f64 {
        self.risks().nth(self.spares as usize).expect("there is no end to them")
    }

    /// No job has more machines than this gives at most.
    fn needed(&self) -> u32 {
        self.risks().take(1 << 16).take_while(|&risk| risk > ACCEPTED_RISK).count() as u32
    }

    pub fn warning(&self) -> Option<String> {
        (self.risk() >= RISK_WORTH_A_WARNING).then(|| {
            format!(
                "{self}. Ranks would then be packed onto other machines, and slow the whole job. Add {}, or give the true \
                 rate with --expect-loss-every.",
                count(self.needed().saturating_sub(self.spares) as usize, "spare")
            )
        })
    }
}

impl fmt::Display for Outlook {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [between, horizon] =
            [self.between_losses, self.horizon].map(|it| duration(it.as_millis() as u64));
        write!(
            f,
            "at one loss in {between}, the job needs {} for {horizon}. It has {}, and a chance of {} to run out",
            count(self.needed() as usize, "spare"),
            self.spares,
            percent(self.risk())
        )
    }
}

/// How many of its machines start with no ranks.
pub fn of(job: &Description) -> usize {
    job.dealt().iter().filter(|blocks| blocks.is_empty()).count()
}

/// Slurm takes a dead node out of an allocation for good.
fn horizon(allocation: Option<&Allocation>, borrows_nodes: bool) -> Duration {
    let left = allocation.and_then(Allocation::time_left).unwrap_or(REPAIR);
    if borrows_nodes { left.min(REPAIR) } else { left }
}

/// `on`, with a number for `--spares auto`. If the job's `ranks` are known, they come first, and the spares are what they leave.
pub fn settle(
    on: MachineOptions,
    ranks: Option<u32>,
    expect_loss_every: Option<Duration>,
    borrows_nodes: bool,
) -> Result<MachineOptions> {
    if on.spares != Some(Spares::Auto) {
        return Ok(on);
    }
    let (allocation, listed) = (Allocation::of(&on)?, super::machines::batch_allocation(&on)?);
    let machines = match (&allocation, listed, on.machines) {
        (Some(allocation), ..) => allocation.size(),
        (_, Some(listed), _) => listed.hosts.len() as u32,
        (.., Some(machines)) => machines,
        _ => return Err(refusal!("--spares auto goes with an allocation. In a hosts file, write `spare`.")),
    };
    let between_losses = expect_loss_every.unwrap_or(USUAL_LIFE / machines);
    let outlook = Outlook { spares: 0, between_losses, horizon: horizon(allocation.as_ref(), borrows_nodes) };
    let spares = match ranks {
        Some(_) if on.machines.is_none() => 0,
        _ => outlook.needed().max(FEWEST).min(machines / 3),
    };
    Ok(MachineOptions { spares: Some(Spares::Count(spares)), ..on })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn day(spares: u32, between_losses_s: u64) -> Outlook {
        Outlook { spares, between_losses: Duration::from_secs(between_losses_s), horizon: REPAIR }
    }

    #[test]
    fn four_losses_a_day_use_up_two_spares_on_most_days_and_need_twelve() {
        assert_eq!((day(2, 6 * 3600).risk() * 100.0).round(), 76.0);
        assert!(day(2, 6 * 3600).warning().unwrap().contains("Add 10 spares"));
        assert_eq!(day(12, 6 * 3600).warning(), None);
    }

    #[test]
    fn a_rate_at_which_no_day_passes_without_a_thousand_losses_has_an_answer_too() {
        assert!((1440..1600).contains(&day(0, 60).needed()));
        assert_eq!(day(0, regrow_job::LONGEST_TIME.as_secs()).needed(), 0);
    }
}
