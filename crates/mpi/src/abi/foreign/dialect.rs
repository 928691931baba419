//! What another ABI calls things: Open MPI's in C and in Fortran, or the standard's. Inside, all is as under MPICH.
//!
//! A handle that the program has made is MPICH's integer, with a mark in C. No address of Regrow's heap is shown, since those
//! depend on timing. Open MPI's predefined handles are the addresses of its own library's objects, which are never read.

use super::{FAMILIES, Family};
use crate::abi::{Language, objects};
use crate::constants::*;
use libc::{RTLD_DEFAULT, RTLD_LAZY, RTLD_NOLOAD};
use std::ffi::CString;
use std::sync::OnceLock;

const MARK: i64 = 1 << 40;
/// For a value that the other ABI does not have. No call accepts it.
const INVALID: i32 = 0x7fff_fff0;

/// A line of `table/other_abis.txt`: the family, the values here in C and in Fortran, and the three others.
type Row = (Family, [i32; 2], [&'static str; 3]);

include!(concat!(env!("OUT_DIR"), "/other_abis.rs"));

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Abi {
    OpenMpi,
    Standard,
}

pub struct Dialect {
    pub abi: Abi,
    pub in_fortran: bool,
    /// For each family, each constant here and there.
    pairs: [Vec<(i32, i64)>; FAMILIES],
    /// `MPI_BOTTOM`, `MPI_IN_PLACE`, the two statuses to ignore, and `MPI_UNWEIGHTED`.
    pub sentinels: [usize; 5],
}

static DIALECTS: OnceLock<Option<[Dialect; 2]>> = OnceLock::new();

/// Call at the program's first call. Says whether it has another ABI than MPICH's.
pub fn choose(objects: &[objects::Object]) -> bool {
    let user_of =
        |names: &[&[u8]]| objects.iter().find(|it| it.needed.iter().any(|needed| names.contains(needed)));
    let choose = || {
        user_of(&objects::OWN_ABI).is_none().then_some(())?;
        if user_of(&[b"libmpi_abi.so.1"]).is_some() {
            return Some([false, true].map(|in_fortran| Dialect::new(Abi::Standard, in_fortran, |_| 0)));
        }
        let user = user_of(&[b"libmpi.so.40", b"libmpi_mpifh.so.40"])?;
        // SAFETY: this loads nothing, and the names end with a NUL. A program's own copy of an object comes first.
        let address = |name: &str| unsafe {
            let name = CString::new(name).expect("it has no NUL");
            let scopes = [RTLD_DEFAULT, libc::dlopen(user.path.as_ptr(), RTLD_LAZY | RTLD_NOLOAD)];
            let found =
                scopes.into_iter().map(|scope| libc::dlsym(scope, name.as_ptr()).addr()).find(|&it| it != 0);
            libc::dlerror();
            found.unwrap_or(usize::MAX)
        };
        (address("ompi_mpi_comm_world") != usize::MAX)
            .then(|| [false, true].map(|in_fortran| Dialect::new(Abi::OpenMpi, in_fortran, address)))
    };
    DIALECTS.get_or_init(choose).is_some()
}

/// `None` under MPICH's ABI.
pub fn of(language: Language) -> Option<&'static Dialect> {
    Some(&DIALECTS.get()?.as_ref()?[usize::from(language != Language::C)])
}

impl Dialect {
    fn new(abi: Abi, in_fortran: bool, address: impl Fn(&str) -> usize) -> Dialect {
        let mut pairs = [const { Vec::new() }; FAMILIES];
        for (family, own, others) in rows() {
            let other = others[if abi == Abi::Standard { 2 } else { usize::from(in_fortran) }];
            let value = match other.strip_prefix("0x") {
                _ if other.starts_with("ompi") => Some(address(other) as i64),
                Some(digits) => i64::from_str_radix(digits, 16).ok(),
                None => other.parse().ok(),
            };
            pairs[family as usize].extend(value.map(|value| (own[usize::from(in_fortran)], value)));
        }
        let sentinels = match abi {
            Abi::OpenMpi if in_fortran => {
                ["bottom", "in_place", "status_ignore", "statuses_ignore", "unweighted"]
                    .map(|name| address(&format!("mpi_fortran_{name}_")))
            }
            Abi::OpenMpi => [0, 1, 0, 0, 2],
            Abi::Standard => [0, 1, 0, 0, 10],
        };
        Dialect { abi, in_fortran, pairs, sentinels }
    }

    fn pairs(&self, family: Family) -> &[(i32, i64)] {
        &self.pairs[family as usize]
    }

    #[inline(never)]
    pub fn inward(&self, family: Family, value: i64) -> i32 {
        let (pairs, is_pointer) = (self.pairs(family), family.is_handle() && !self.in_fortran);
        if is_pointer && value >> 32 == MARK >> 32 {
            return value as i32;
        } else if family.has_flags() {
            let known = pairs.iter().fold(0, |all, it| all | it.1);
            let flags = pairs.iter().filter(|it| value & it.1 != 0).fold(0, |all, it| all | it.0);
            return if value & !known == 0 { flags } else { flags | 1 << 30 };
        }
        match pairs.iter().find(|it| it.1 == value) {
            Some(&(own, _)) => own,
            None if is_pointer || pairs.iter().any(|it| i64::from(it.0) == value) && !family.is_open() => {
                INVALID
            }
            // Such as MPICH's `MPI_ROOT`, which is no rank there.
            None if value < 0 && pairs.iter().any(|it| i64::from(it.0) == value) => -INVALID,
            None => value as i32,
        }
    }

    #[inline(never)]
    pub fn outward(&self, family: Family, value: i32) -> i64 {
        let pairs = self.pairs(family);
        let find = |value| pairs.iter().find(|it| it.0 == value).map(|it| it.1);
        match family {
            _ if family.has_flags() => {
                pairs.iter().filter(|it| value & it.0 != 0).fold(0, |all, it| all | it.1)
            }
            // Programs compare a code with a class, since Open MPI returns nothing else.
            Family::Error if (1..ERR_LASTCODE).contains(&value) => {
                find(crate::error::codes::class_of(value)).or(find(ERR_OTHER)).unwrap_or(1)
            }
            _ if family.is_handle() && !self.in_fortran => {
                find(value).unwrap_or(MARK | i64::from(value as u32))
            }
            _ => find(value).unwrap_or(value.into()),
        }
    }

    /// Where the other value of one of a family's constants is kept for good.
    pub fn constant(&self, family: Family, own: i32) -> *const i64 {
        &self.pairs(family).iter().find(|it| it.0 == own).expect("the table has it").1
    }

    /// The room that the program has for a string which has `own` here.
    pub fn room(&self, own: i32) -> usize {
        self.pairs(Family::Limit).iter().filter(|it| it.0 == own).map(|it| it.1).min().unwrap_or(own.into())
            as usize
    }
}
