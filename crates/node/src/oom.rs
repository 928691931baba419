//! Whether the kernel has been killing processes for lack of memory.
//!
//! Its signal is a plain `SIGKILL`, and its log needs privilege. But anyone may read how many it has sent, for the
//! machine's memory and for the limits of control groups alike.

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
