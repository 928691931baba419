//! **A child claims what it may change, and the claim is open for as long as it may.**
//!
//! ```text
//! claims/open/7.3.4711    thread 4711, which descends from the third child of rank 7
//! claims/open/7.3         all that descend from that child, which are its *family*
//! ```
//!
//! A thread claims each change before its call, and ends its claims when it next closes a descriptor, calls `exec` or exits.
//! A change that passes no call is claimed for the family, as soon as it becomes possible: before a shared mapping, and
//! before code runs that cannot be watched, for which everything is claimed. The rank ends whatever is left once the family has gone.

use super::change::Edit;
use super::claims::{Action, Claim, EVERYTHING, Log};
use super::location::Location;
use super::names::Name;
use super::table::Inode;
use libc::*;
use regrow_sys::changes::is_writable;
use regrow_sys::loan::own_family;
use regrow_sys::paths::{MOST_LINKS, join};
use regrow_sys::process::{real_pid, thread_id};
use regrow_sys::procfs::path_of;
use regrow_sys::{Op, Place, Role, Syscall, Target, Transfer, borrow};
use rustix::io::Result;
use std::collections::BTreeMap;
use std::os::fd::RawFd;
use std::sync::Mutex;

/// After so many claims on one file a thread claims all of it, so that a long run of writes needs few.
const MOST_EXACT: usize = 32;
/// What is appended is not known, so any bytes there may be the child's.
const ANY_APPEND: Action = Action::Append { len: u64::MAX, digest: 0 };
const LONGEST_DIGESTED: usize = 16 << 10;

/// A thread's open claims on bytes.
type Held = BTreeMap<Inode, Vec<Claim>>;

/// A process, and those of its threads that have open claims. To forget them only leaves them to the rank.
static THREADS: Mutex<(i32, BTreeMap<i32, Held>)> = Mutex::new((0, BTreeMap::new()));

/// `None` if another thread has the lock, or had it when this process was forked.
fn with_threads<T>(action: impl FnOnce(&mut BTreeMap<i32, Held>) -> T) -> Option<T> {
    let (mut threads, process) = (THREADS.try_lock().ok()?, real_pid());
    if threads.0 != process {
        *threads = (process, BTreeMap::new());
    }
    Some(action(&mut threads.1))
}

/// The log, and what this process's family is called there.
fn family() -> Result<(Log, String)> {
    let board = Role::Child.board();
    let name = format!("{}.{}", board.rank(), own_family()?);
    Ok((Log::of_children(board.claims()), name))
}

fn claim_for_thread(claims: &[Claim]) -> Result<()> {
    if claims.is_empty() {
        return Ok(());
    }
    with_threads(|threads| _ = threads.entry(thread_id()).or_default());
    family().and_then(|(mut log, family)| log.open_claims(&format!("{family}.{}", thread_id()), claims))
}

fn claim_for_family(claims: &[Claim]) -> Result<()> {
    if claims.is_empty() {
        return Ok(());
    }
    family().and_then(|(mut log, family)| log.open_claims(&family, claims))
}

/// In a child: comes before each of the program's own calls. The thread has finished its earlier ones.
pub fn end_claims_of_thread(call: Syscall) {
    if call.closed().is_some() && with_threads(|threads| threads.remove(&thread_id())).flatten().is_some() {
        // If this fails they stay open, which is safe.
        let _ = family().and_then(|(mut log, family)| log.end_claims(&format!("{family}.{}", thread_id())));
    }
}

/// In a child: comes before each call, so that no successor makes a change again over one of the child's.
pub fn claim_for_child(call: Syscall) {
    super::trail::before(call);
    let call = call.without_resolve();
    let claim = |_| match call.place() {
        Some(place) => claim_for_thread(&claims_by_path(call, place)?),
        None => claim_by_descriptor(call),
    };
    match crate::outage::patiently(claim) {
        // A process that a rank has left running may outlive the job directory.
        Err(rustix::io::Errno::NOENT) if Role::Child.board().is_dismissed() => {}
        Err(errno) => regrow_sys::halt_by(&Role::Child.board(), &crate::undoing::complaint(errno)),
        Ok(()) => {}
    }
}

fn claims_by_path(call: Syscall, place: Place) -> Result<Vec<Claim>> {
    if call.path(place.argument) == b"/dev/null" {
        return Ok(Vec::new());
    }
    let name = |place: Place| Name::of(place.directory, call.path(place.argument));
    let if_absent = |name: Name| name.file.is_none().then(|| name.claim(Action::MakeName));
    let if_present = |name: &Name| name.file.map(|_| name.claim(Action::RemoveName));
    let edit = || Edit::of(call).map(|edit| edit.map(|edit| edit.claim));
    let claims = match call.op() {
        _ if !call.changes_by_path() => Vec::new(),
        Op::Open { flags, .. } => {
            let made = (flags & O_CREAT != 0).then(|| created(call, place)).transpose()?.and_then(if_absent);
            vec![made, (flags & O_TRUNC != 0).then(edit).transpose()?.flatten()]
        }
        Op::Move { from, to, .. } => {
            let (from, to) = (name(from)?, name(to)?);
            vec![if_present(&from), if_present(&to), Some(to.claim(Action::MakeName))]
        }
        Op::Remove { .. } => vec![if_present(&name(place)?)],
        Op::Make(..) | Op::Link { .. } => vec![if_absent(name(place)?)],
        _ => vec![edit()?],
    };
    Ok(claims.into_iter().flatten().collect())
}

/// The name that `open` would make, which may lie beyond dangling symbolic links.
fn created(call: Syscall, place: Place) -> Result<Name> {
    let mut name = Name::of(place.directory, call.path(place.argument))?;
    for _ in (0..MOST_LINKS).take_while(|_| place.follows) {
        let Some(Ok(next)) = name.file.map(|_| rustix::fs::readlink(name.path(), Vec::new())) else { break };
        let next = next.into_bytes();
        let path = if next.starts_with(b"/") { next } else { join(&name.directory.path, &next) };
        name = Name::of(AT_FDCWD, &path)?;
    }
    Ok(name)
}

/// All that one call may change, for a caller that keeps no account of its claims.
pub(super) fn claims_of_call(call: Syscall) -> Result<Vec<Claim>> {
    if let Some(place) = call.place() {
        return claims_by_path(call, place);
    }
    let changed = call.changed_descriptor().filter(|&fd| shareable(fd).is_some());
    changed.into_iter().map(|fd| Ok(Claim::whole(Location::of(borrow(fd))?.key(), Action::Write))).collect()
}

/// `None` unless it is a regular file that another rank could have open.
fn shareable(fd: RawFd) -> Option<Inode> {
    let status = (fd >= 0).then(|| rustix::fs::fstat(borrow(fd)).ok())??;
    let is_in_memory = || status.st_nlink == 0 && path_of(fd).starts_with(b"/memfd:");
    (status.st_mode & S_IFMT == S_IFREG && !is_in_memory()).then_some((status.st_dev, status.st_ino))
}

fn claim_by_descriptor(call: Syscall) -> Result<()> {
    if let Op::Edit(Target::Open(fd), edited) = call.op() {
        let may_succeed = fd >= 0 && (edited.is_attribute() || is_writable(fd));
        let edit = may_succeed.then(|| Edit::of(call)).transpose()?.flatten();
        return claim_for_thread(edit.map(|edit| edit.claim).as_slice());
    }
    let Some((fd, range)) = call.changed_bytes() else { return Ok(()) };
    let Some(inode) = shareable(fd).filter(|_| is_writable(fd)) else { return Ok(()) };
    let held = with_threads(|threads| threads.get(&thread_id())?.get(&inode).cloned());
    let held = held.flatten().unwrap_or_default();
    let locate = || Location::of(borrow(fd)).map(|at| at.key());
    let key = match held.first().map_or_else(locate, |it| Ok(it.key)) {
        Err(_) if super::nfs::is_deleted_on_server(fd) => return Ok(()),
        key => key?,
    };
    if call.number == SYS_mmap {
        // The mapping may be made writable, and longer.
        return claim_for_family(&[Claim { key, range: range.start..u64::MAX, action: Action::Write }]);
    }
    let is_exact = held.len() < MOST_EXACT;
    let claim = match call.op() {
        _ if range.is_empty() => Claim::whole(key, appended(call).filter(|_| is_exact).unwrap_or(ANY_APPEND)),
        _ if !is_exact => Claim::whole(key, Action::Write),
        Op::Write(Transfer { at: Some(_), .. }) => Claim { key, range, action: Action::Write },
        // Another process that shares the offset may write first.
        _ => Claim { key, range: range.start..u64::MAX, action: Action::Write },
    };
    // An append whose bytes are claimed stands for one copy of them, and so for no other append.
    let covers = |held: &Claim| {
        matches!(held.action, Action::Write | ANY_APPEND)
            && (held.action == Action::Write || claim.action != Action::Write)
            && held.range.start <= claim.range.start
            && claim.range.end <= held.range.end
    };
    if !held.iter().any(covers) {
        claim_for_thread(std::slice::from_ref(&claim))?;
        with_threads(|threads| threads.entry(thread_id()).or_default().entry(inode).or_default().push(claim));
    }
    Ok(())
}

fn appended(call: Syscall) -> Option<Action> {
    let len = matches!(call.op(), Op::Write(_)).then(|| call.total())?;
    let digest = || crc32fast::hash(&call.bytes_written());
    (1..=LONGEST_DIGESTED).contains(&len).then(|| Action::Append { len: len as u64, digest: digest() })
}

/// In a child that is about to be unwatched, or in a rank that has lent the board to a program that will be.
pub fn claim_everything() -> Result<()> {
    super::trail::end("run a program that cannot be watched");
    claim_for_family(&[Claim::whole(EVERYTHING, Action::Write)])
}

/// In the rank: ends the claims of those of its families that `has_gone` picks.
pub fn end_claims_of_families(own: &Log, has_gone: impl Fn(u64) -> bool) -> Result<()> {
    let (mut log, prefix) = (Log::of_children(own.directory.clone()), format!("{}.", own.rank));
    let family = |name: &str| name.strip_prefix(&prefix)?.split('.').next()?.parse().ok();
    let mut ended = log.holders()?.into_iter().filter(|name| family(name).is_some_and(&has_gone));
    ended.try_for_each(|name| log.end_claims(&name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn creating_a_file_through_a_dangling_link_claims_its_name() {
        let home = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("target", home.path().join("link")).unwrap();
        let keys = |name: &str| {
            let path = format!("{}/{name}\0", home.path().display());
            let call = Syscall { number: SYS_creat, args: [path.as_ptr() as usize, 0o666, 0, 0, 0, 0] };
            Vec::from_iter(claims_of_call(call).unwrap().into_iter().map(|claim| (claim.key, claim.range)))
        };
        assert_eq!((keys("link").len(), keys("link")), (1, keys("target")));
    }
}
