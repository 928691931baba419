//! What belongs to the machine, and not to the job: the operating system's data, its caches of names, and connections to
//! its services. The next machine has others, and so has this one after an update. So an image holds them.

use super::early_mappings::version_at;
use super::paths::SSSD;
use super::stand_ins::areas_in;
use super::table::Version;
use libc::{AF_INET, AF_INET6, AF_UNIX};
use regrow_code::{Client, Found};
use regrow_snapshot::{Origin, Substitute, Surroundings};
use regrow_sys::paths::{is_within, parent};
use regrow_sys::sockets::is_server;
use std::collections::BTreeMap;
use std::sync::Mutex;

/// A larger mapping, such as an archive of every locale, is kept once for the whole job, like code.
const MOST_COPIED: usize = 16 << 20;

/// These change all the time. nscd sends descriptors of its caches, which lie here on one distribution or another.
const CHANGING: [&[u8]; 7] =
    [b"/var/cache/nscd", b"/var/db/nscd", b"/var/lib/nscd", b"/var/run/nscd", b"/run/nscd", b"/sys", SSSD];

pub const SURROUNDINGS: Surroundings = Surroundings { origin, is_service };

/// It may not allocate, as [`regrow_code::Name::in_path`] does.
fn origin(path: &[u8]) -> Origin {
    let is_digest = |part: &[u8]| part.get(32) == Some(&b'.') && part[..32].iter().all(u8::is_ascii_hexdigit);
    if parent(path).split(|&byte| byte == b'/').any(is_digest) {
        Origin::Kept
    } else if super::is_in_system(path) || is_within(path, &CHANGING) {
        Origin::Machine
    } else {
        Origin::Job
    }
}

fn is_service(address: &[u8]) -> bool {
    let Some((&family, [_, ..])) = address.split_first_chunk() else { return false };
    matches!(u16::from_ne_bytes(family).into(), AF_UNIX | AF_INET | AF_INET6) && !is_server(address)
}

/// The kept copies of the large files of the system's that this process has mapped. Any other is copied into the image.
pub fn substitutes() -> Vec<Substitute> {
    type Original = (Vec<u8>, Version);
    static KEPT: Mutex<BTreeMap<Original, Vec<u8>>> = Mutex::new(BTreeMap::new());
    let Ok(mut kept) = KEPT.try_lock() else { return Vec::new() };
    let large = areas_in(0..usize::MAX).into_iter().filter(|it| {
        it.addresses().len() > MOST_COPIED
            && origin(&it.name) == Origin::Machine
            && !is_within(&it.name, &CHANGING)
    });
    let substitutes = large.filter_map(|area| {
        let key = (area.name.clone(), version_at(&area.name)?);
        let path = kept.get(&key).cloned().or_else(|| keep(&area.name))?;
        kept.insert(key, path.clone());
        Some(Substitute {
            addresses: area.addresses().start as u64..area.addresses().end as u64,
            inode: area.inode,
            path,
        })
    });
    substitutes.collect()
}

fn keep(path: &[u8]) -> Option<Vec<u8>> {
    let client = Client::inherited()?;
    // By this way to it, the path is not pinned to what another machine has there.
    let Found::Kept(name) = client.load(&[b"/proc/self/root", path].concat(), false).ok()?.found else {
        return None;
    };
    client.locate(&name).ok()
}

impl super::Files {
    /// The files that a restore is to map in the place of others.
    pub fn substitutes(&self) -> Vec<Substitute> {
        substitutes().into_iter().chain(super::mapping::substitutes(&self.mappings)).collect()
    }
}
