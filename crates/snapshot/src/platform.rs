//! What two machines must have in common for an image to run on both, with equal bits.
//!
//! Libraries choose their code paths once, at start-up, and an image carries those choices along. So
//! instruction sets count, and so does the vendor, by which BLAS libraries choose and on which
//! approximate instructions depend. Model, frequency, caches and mitigations do not.

use std::arch::x86_64::{__cpuid, __cpuid_count, _xgetbv};
use std::ops::Range;
use std::slice;
use std::sync::OnceLock;

use object::read::elf::ElfFile64;
use object::{LittleEndian, Object, ObjectSymbol};
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::procfs::{self, Area};
use crate::scratch::Table;

/// Machines with the same value can restore each other's images, and compute the same bits.
///
/// # Panics
/// If `/proc` is not mounted.
pub fn platform() -> u64 {
    let platform = Host::get().expect("/proc/self/maps is readable").platform;
    xxh3_64(&postcard::to_stdvec(&platform).expect("numbers can be encoded"))
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Platform {
    pub vendor: [u32; 3],
    /// One bit for each of [`FEATURES`].
    pub features: u64,
    /// The enabled register sets and their size: a parked thread's signal frame has this layout.
    pub xsave: (u64, u32),
    /// A digest of where the vdso's parts and entry points lie, since libc holds pointers to them.
    pub vdso: u64,
}

/// This process's platform, and where its vdso is. Both stay true across a restore.
pub(crate) struct Host {
    pub platform: Platform,
    /// The kernel's mappings, in order of address.
    pub vdso_parts: Vec<Range<u64>>,
    pub vdso_code: Range<u64>,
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

impl Host {
    pub fn get() -> Result<&'static Host> {
        static HOST: OnceLock<Host> = OnceLock::new();
        match HOST.get() {
            Some(host) => Ok(host),
            None => Self::examine().map(|host| HOST.get_or_init(|| host)),
        }
    }

    fn examine() -> Result<Host> {
        let (mut vdso_parts, mut vdso_code) = (Vec::new(), 0..0);
        for line in procfs::lines(procfs::read(c"/proc/thread-self/maps", &mut Table::new()?)?) {
            let area = Area::parse(line)?;
            if area.is_vdso_part() {
                vdso_parts.push(area.start..area.end);
            }
            if area.name == b"[vdso]" {
                vdso_code = area.start..area.end;
            }
        }
        let vendor = __cpuid(0);
        let platform = Platform {
            vendor: [vendor.ebx, vendor.edx, vendor.ecx],
            features: features().enumerate().map(|(index, (_, present))| u64::from(present) << index).sum(),
            xsave: xsave_layout(),
            vdso: vdso_digest(&vdso_parts, &vdso_code)?,
        };
        Ok(Host { platform, vdso_parts, vdso_code })
    }
}

/// Leaves out the code itself, which the kernel patches for each CPU. No thread is parked inside it.
fn vdso_digest(parts: &[Range<u64>], code: &Range<u64>) -> Result<u64> {
    if code.is_empty() {
        return Ok(0);
    }
    let mut digest = Xxh3Default::new();
    for address in parts.iter().flat_map(|part| [part.start, part.end]) {
        digest.update(&address.wrapping_sub(code.start).to_le_bytes());
    }
    // SAFETY: the vdso is readable, constant, and mapped for as long as the process lives.
    let bytes = unsafe { slice::from_raw_parts(code.start as *const u8, (code.end - code.start) as usize) };
    for symbol in ElfFile64::<LittleEndian>::parse(bytes).map_err(|_| Errno::NOEXEC)?.dynamic_symbols() {
        digest.update(symbol.name_bytes().unwrap_or_default());
        digest.update(&symbol.address().to_le_bytes());
    }
    Ok(digest.digest())
}

impl Platform {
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
        } else if self.vdso != captured.vdso {
            Some("its kernel is another build, with another vdso".into())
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
        let here = Host::get().unwrap().platform;
        assert_eq!(here.difference_from(&here), None);
        let fma = features().position(|(name, _)| name == "fma").unwrap();
        let other_cpu = Platform { features: here.features ^ 1 << fma, ..here };
        assert!(here.difference_from(&other_cpu).unwrap().ends_with(" fma"));
        let other_kernel = Platform { vdso: !here.vdso, ..here };
        assert!(here.difference_from(&other_kernel).unwrap().contains("vdso"));
    }
}
