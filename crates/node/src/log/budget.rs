//! How much memory one sender log may take. Unless the user has given that, it changes while the rank runs.

use regrow_job::Description;
use regrow_job::tuning::{Claim, FIRST_LOG_BUDGET, LARGEST_LOG_BUDGET, SMALLEST_LOG_BUDGET};
use regrow_shm::{HUGE_PAGE, LARGEST_RING, LOG_START, SMALL_PAGE, Setup};
use rustix::process::{Resource, getrlimit};

/// A budget that is chosen has pages of the size that a fixed one of this much would have.
const PAGED_FOR: u64 = 256 << 20;

#[derive(Clone, Copy)]
pub struct Budget {
    pub bytes: u64,
    pub least: u64,
    pub most: u64,
    wanted: u64,
    /// It has come to want more since it was last set.
    pub is_outgrown: bool,
    /// The most that the log has held. It fades with each checkpoint.
    peak: u64,
}

impl Budget {
    pub fn fixed(bytes: u64) -> Budget {
        Budget { bytes, least: bytes, most: bytes, wanted: bytes, is_outgrown: false, peak: 0 }
    }

    /// With the size and the number of the pages.
    pub fn of(job: &Description) -> (Budget, u32, u32) {
        let (page_size, pages) = Setup::paging(job.log_memory.unwrap_or(PAGED_FOR), job.ranks);
        if job.log_memory.is_some() {
            return (Budget::fixed(u64::from(pages) * u64::from(page_size)), page_size, pages);
        }
        // The memory of a smaller page could not be given back.
        let page_size = page_size.max(SMALL_PAGE as u32);
        let page = u64::from(page_size);
        // Each stream may have a page open, which cannot be spilled.
        let least = SMALLEST_LOG_BUDGET.max(4 * u64::from(job.ranks) * page);
        let most = LARGEST_LOG_BUDGET.min(mappable(job)).max(least) / page * page;
        let first = FIRST_LOG_BUDGET.clamp(least, most);
        // Pages that the rank has been given cannot be taken back, so it gets few until the machine's room is known.
        let bytes = if job.protection { least } else { first };
        (Budget { bytes, least, most, ..Budget::fixed(first) }, page_size, (most / page) as u32)
    }

    pub fn limit(&mut self, most: u64) {
        (self.least, self.most, self.wanted) = (self.least.min(most), most, self.wanted.min(most));
    }

    pub fn note_backlog(&mut self, backlog: u64) {
        self.peak = self.peak.max(backlog);
    }

    /// Its log is nearly full of bytes that only await checkpoints, which are thus too slow for this budget.
    pub fn note_outgrown(&mut self) {
        let wanted = (2 * self.bytes).clamp(self.wanted, self.most);
        self.is_outgrown |= std::mem::replace(&mut self.wanted, wanted) < wanted;
    }

    /// `worthwhile` is what any log of the machine may have, if there is room.
    pub fn claim(&self, worthwhile: u64) -> Claim {
        Claim { peak: self.peak, wanted: worthwhile.clamp(self.wanted, self.most) }
    }

    /// A checkpoint has become durable.
    pub fn end_cycle(&mut self) {
        self.peak -= self.peak / 4;
    }
}

/// A log is mapped at its largest size, which the daemon's limits count although it takes no memory.
fn mappable(job: &Description) -> u64 {
    let limit = |resource| getrlimit(resource).current.unwrap_or(u64::MAX);
    let ranks = job.ranks.div_ceil(job.hosts.iter().filter(|host| !host.spare).count().max(1) as u32).max(1);
    // The rest is for the ranks of lost machines, and for the daemon itself.
    let in_file = limit(Resource::Fsize).saturating_sub((LOG_START + HUGE_PAGE + SMALL_PAGE) as u64);
    let with_ring = in_file.min(limit(Resource::As) / 4 / u64::from(ranks));
    with_ring - (with_ring / 2).min(LARGEST_RING as u64)
}
