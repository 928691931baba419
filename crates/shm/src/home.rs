//! What a rank is told of its computer. That is the one on which it first started, wherever it runs later.

use serde::{Deserialize, Serialize};

/// The files in which the system says the same. The C library counts processors by the last three.
pub const HOME_FILES: [&str; 5] = [
    "/proc/sys/kernel/hostname",
    "/etc/hostname",
    "/sys/devices/system/cpu/online",
    "/sys/devices/system/cpu/possible",
    "/sys/devices/system/cpu/present",
];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Home {
    pub host_name: Vec<u8>,
    /// The CPUs that the rank may use, as a `cpu_set_t`.
    pub cpus: [u64; 16],
    pub umask: u32,
    /// The soft limits that a daemon passes on. `None` stands for no limit.
    pub limits: Vec<Option<u64>>,
    /// The contents of each of [`HOME_FILES`], where they are known.
    pub files: [Option<Vec<u8>>; HOME_FILES.len()],
}

/// How a restarted rank is known to its commands.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FirstIds {
    /// When its first process started, in ticks since that machine did.
    pub start: u64,
    /// Each first id with the real one, where they differ.
    pub pairs: Vec<[i32; 2]>,
}

impl FirstIds {
    pub fn real(&self, first: i32) -> Option<i32> {
        self.pairs.iter().find(|pair| pair[0] == first).map(|pair| pair[1])
    }

    pub fn first(&self, real: i32) -> Option<i32> {
        self.pairs.iter().find(|pair| pair[1] == real).map(|pair| pair[0])
    }
}
