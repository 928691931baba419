//! What two machines must have in common for an image to run on both, with equal bits.
//!
//! Libraries choose their code paths once, at start-up, and an image carries those choices along. So
//! instruction sets count, and so does the vendor, by which BLAS libraries choose and on which
//! approximate instructions depend. Model, frequency, caches and mitigations do not.

use std::arch::x86_64::{__cpuid, __cpuid_count, _xgetbv};
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Machines with the same value can restore each other's images, and compute the same bits.
pub fn platform() -> u64 {
    xxh3_64(&describe_platform())
}

/// For [`difference_from`], on another machine.
pub fn describe_platform() -> Vec<u8> {
    postcard::to_stdvec(&Platform::get()).expect("numbers can be encoded")
}

/// Says how this machine differs from the one that has been described, if it does.
pub fn difference_from(described: &[u8]) -> Option<String> {
    Platform::get().difference_from(&postcard::from_bytes(described).ok()?)
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Platform {
    pub vendor: [u32; 3],
    /// One bit for each of [`FEATURES`].
    pub features: u64,
    /// The enabled register sets and their size: a parked thread's signal frame has this layout.
    pub xsave: (u64, u32),
    /// Whether the kernel lends processes code for reading clocks. Any such code can stand in for any other.
    pub has_vdso: bool,
}

enum Register {
    Eax,
    Ebx,
    Ecx,
    Edx,
}
use Register::{Eax, Ebx, Ecx, Edx};

/// CPUID leaf, subleaf and register, then the bits there that libraries dispatch on.
type FeatureWord = (u32, u32, Register, &'static [(u32, &'static str)]);

#[rustfmt::skip]
const FEATURES: &[FeatureWord] = &[
    (1, 0, Ecx, &[
        (0, "sse3"), (1, "pclmulqdq"), (9, "ssse3"), (12, "fma"), (13, "cx16"), (19, "sse4.1"),
        (20, "sse4.2"), (22, "movbe"), (23, "popcnt"), (25, "aes"), (27, "osxsave"), (28, "avx"), (29, "f16c"),
    ]),
    (7, 0, Ebx, &[
        (3, "bmi1"), (5, "avx2"), (8, "bmi2"), (11, "rtm"), (16, "avx512f"), (17, "avx512dq"), (19, "adx"),
        (21, "avx512ifma"), (27, "avx512er"), (28, "avx512cd"), (29, "sha"), (30, "avx512bw"), (31, "avx512vl"),
    ]),
    (7, 0, Ecx, &[
        (1, "avx512vbmi"), (6, "avx512vbmi2"), (8, "gfni"), (9, "vaes"), (10, "vpclmulqdq"),
        (11, "avx512vnni"), (12, "avx512bitalg"), (14, "avx512vpopcntdq"),
    ]),
    (7, 0, Edx, &[(22, "amx-bf16"), (23, "avx512fp16"), (24, "amx-tile"), (25, "amx-int8")]),
    (7, 1, Eax, &[(4, "avx-vnni"), (5, "avx512bf16")]),
    (0xd, 1, Eax, &[(1, "xsavec")]),
    (0x8000_0001, 0, Ecx, &[(5, "lzcnt"), (6, "sse4a"), (11, "xop"), (16, "fma4")]),
];

/// Each feature's name, and whether this CPU has it.
fn features() -> impl Iterator<Item = (&'static str, bool)> {
    FEATURES.iter().flat_map(|(leaf, subleaf, register, bits)| {
        let exists = *leaf <= __cpuid(leaf & 0x8000_0000).eax;
        let answer = __cpuid_count(*leaf, *subleaf);
        let word = match register {
            Eax => answer.eax,
            Ebx => answer.ebx,
            Ecx => answer.ecx,
            Edx => answer.edx,
        };
        bits.iter().map(move |&(bit, name)| (name, exists && word >> bit & 1 == 1))
    })
}

fn xsave_layout() -> (u64, u32) {
    if !is_x86_feature_detected!("xsave") {
        return (0, 0);
    }
    // SAFETY: the CPU has the instruction, and the kernel has enabled it.
    (unsafe { _xgetbv(0) }, __cpuid_count(0xd, 0).ebx)
}

impl Platform {
    /// The first call allocates, so it must come before any thread is parked.
    pub fn get() -> Platform {
        static PLATFORM: OnceLock<Platform> = OnceLock::new();
        *PLATFORM.get_or_init(|| {
            let vendor = __cpuid(0);
            Platform {
                vendor: [vendor.ebx, vendor.edx, vendor.ecx],
                features: features()
                    .enumerate()
                    .map(|(index, (_, present))| u64::from(present) << index)
                    .sum(),
                xsave: xsave_layout(),
                has_vdso: crate::vdso::function(b"__vdso_clock_gettime").is_some(),
            }
        })
    }

    /// Says how this machine differs from the one that took an image, if it does.
    pub fn difference_from(&self, captured: &Platform) -> Option<String> {
        let vendor = |platform: &Platform| {
            String::from_utf8_lossy(platform.vendor.map(u32::to_le_bytes).as_flattened()).into_owned()
        };
        if self.vendor != captured.vendor {
            Some(format!("its CPU is {}, not {}", vendor(self), vendor(captured)))
        } else if self.features != captured.features {
            let changes: Vec<_> = (features().enumerate())
                .filter(|(index, _)| (self.features ^ captured.features) >> index & 1 == 1)
                .map(|(_, (name, present))| format!("{} {name}", if present { "adds" } else { "lacks" }))
                .collect();
            Some(format!("its CPU {}", changes.join(", ")))
        } else if self.xsave != captured.xsave {
            Some("its CPU saves registers in another layout (xsave)".into())
        } else if self.has_vdso != captured.has_vdso {
            Some(format!("its kernel has {} vdso", if self.has_vdso { "a" } else { "no" }))
        } else {
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_difference_is_named() {
        let here = Platform::get();
        assert_eq!(here.difference_from(&here), None);
        let fma = features().position(|(name, _)| name == "fma").unwrap();
        let other_cpu = Platform { features: here.features ^ 1 << fma, ..here };
        assert!(here.difference_from(&other_cpu).unwrap().ends_with(" fma"));
        let other_kernel = Platform { has_vdso: !here.has_vdso, ..here };
        assert!(here.difference_from(&other_kernel).unwrap().contains("vdso"));
    }
}
