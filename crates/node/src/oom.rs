//! Whether the kernel has been killing processes for lack of memory.
//!
//! Its signal is a plain `SIGKILL`, and its log needs privilege. But anyone may read how many it has sent, for the
//! machine's memory and for the limits of control groups alike.

use regrow_protocol::Rank;
use rustix::fs::{Mode, OFlags};
use std::cell::RefCell;

thread_local! {
    /// The event loop's: the ranks that were killed for memory, until the budget has allowed for that.
    static VICTIMS: RefCell<Vec<Rank>> = const { RefCell::new(Vec::new()) };
}

pub fn note_victim(rank: Rank) {
    VICTIMS.with_borrow_mut(|victims| victims.push(rank));
}

pub fn take_victims() -> Vec<Rank> {
    VICTIMS.take()
}

/// Has the kernel kill this process before its daemon, which maps every log and so looks the largest. With a daemon the
/// whole machine is lost, and k of those at one output step would end the job. It makes only system calls.
#[expect(clippy::disallowed_methods, reason = "the kernel answers this from memory")]
pub fn offer_this_process() {
    let score =
        rustix::fs::open(c"/proc/self/oom_score_adj", OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty());
    // A sandbox may refuse, and the kernel then chooses by size.
    let _ = score.and_then(|score| rustix::io::write(score, b"1000"));
}

/// The kernel's count at some moment. A kernel that keeps none seems never to kill.
pub struct OomKills(Option<u64>);

impl OomKills {
    pub fn now() -> OomKills {
        #[expect(clippy::disallowed_methods, reason = "the kernel answers this from memory")]
        let counters = std::fs::read_to_string("/proc/vmstat").unwrap_or_default();
        OomKills(counters.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok()))
    }

    /// The victim may have been any process of the machine.
    pub fn has_grown(&self) -> bool {
        self.0.zip(OomKills::now().0).is_some_and(|(then, now)| now > then)
    }
}
