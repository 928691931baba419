//! Writes at the end of a file.
//!
//! Other ranks may append too, so where the bytes will land is not known. Each is announced with the size of the
//! file, and synced at once. A successor in doubt looks beyond that size, at the bytes that no other rank claims,
//! and that the launcher has not [printed](regrow_undo::printed).

mod others;
mod turn;

pub use others::in_turn;
pub use turn::Appenders;

use super::ask::Asked;
use super::change::Intent;
use super::claims::{Action, Claim, Rival, Stage, Tick};
use super::late::MOST_SOUGHT;
use super::late::effects::State;
use super::location::refresh;
use super::reopening::{reopen, with_own};
use crate::session::{Question, Session};
use regrow_shm::clock;
use regrow_sys::limits::{lift_limits, repeat_signal};
use regrow_sys::process::sleep;
use regrow_sys::{Returned, borrow};
use regrow_undo::identity::{system_of, true_size_where};
use regrow_undo::printed::Printed;
use rustix::fs::{OFlags, SeekFrom};
use rustix::io::{Errno, Result};
use std::collections::BTreeMap;
use std::ops::Range;
use std::os::fd::{OwnedFd, RawFd};
use std::time::Duration;

/// How much is searched at a time, beyond the length of what is looked for.
const WINDOW: usize = 1 << 20;
/// A longer append that another rank is in doubt of is taken to contain anything.
const LONGEST_EXAMINED: u64 = 16 << 10;

/// A launcher that has not brought its note up to date within this time is taken to have died.
const LAUNCHERS_DELAY: Duration = Duration::from_secs(5);

/// Where some or all of the bytes were found.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Copy {
    start: u64,
    len: usize,
}

impl Session<'_> {
    pub(super) fn append(&mut self, fd: RawFd, bytes: &[u8], moves_offset: bool) -> Returned {
        let _lifted = lift_limits();
        let asked = Asked::of(Question::new(libc::SYS_write, bytes), fd);
        let whole = [Claim::whole(self.key_of(fd), Action::Write)];
        let Intent { before: (since, size), in_doubt } =
            self.announce(asked, |session| session.end_of_file(fd), |_| whole.to_vec());
        let found = &self.files.table[fd].found;
        let action =
            |bytes: &[u8]| Action::Append { len: bytes.len() as u64, digest: crc32fast::hash(bytes) };
        let claim = Claim { key: found.at.key(), range: size..u64::MAX, action: action(bytes) };
        let mut is_replayed = true;
        let (result, end) = self.once(asked, in_doubt, std::slice::from_ref(&claim), |session| {
            is_replayed = false;
            // The launcher tells of each failure in its log, and takes no lock for that.
            let file = || Vec::from_iter(reopen(fd, OFlags::PATH));
            session.require_no_intruder_unless(file, |session| session.note_of_launcher(fd).is_some());
            let needs_turn = session.appends_from_any_machine(fd);
            if needs_turn {
                session.take_turn_to_append(&claim, in_doubt);
            }
            let made = if in_doubt { session.find_append(fd, bytes, &claim, since) } else { Copy::default() };
            if in_doubt {
                session.note_append_in_flight(fd, made, &claim, bytes, since);
            }
            let (result, place) = session.finish_append(fd, bytes, made, &claim, needs_turn);
            session.sync(fd);
            if needs_turn {
                session.end_turn_to_append(claim.key);
            }
            // An NFS client chooses the place itself. Others may not learn where their bytes landed, and claim only the bounds.
            let knows_place = session.files.table[fd].found.at.host.is_some()
                || system_of(borrow(fd)) == Ok(libc::NFS_SUPER_MAGIC);
            let range = match knows_place {
                true => place.clone(),
                false => size..session.end_of_file(fd),
            };
            let landed = &bytes[..result.max(0) as usize];
            let action = if landed.len() == bytes.len() { claim.action } else { action(landed) };
            (
                (result, place.end),
                Vec::from_iter((result > 0).then_some(Claim { key: claim.key, range, action })),
            )
        });
        if is_replayed {
            // Others may have appended, so the file may have reached any limit that there is.
            repeat_signal(result, u64::MAX);
        }
        self.put_off_sync(fd);
        let (files, landed) = (&mut self.files, &bytes[..result.max(0) as usize]);
        let found = &mut files.table[fd].found;
        files.remade.note_append(found.at.id, end.saturating_sub(landed.len() as u64), landed);
        if result > 0 {
            files.carried.note_append(&found.at, end - landed.len() as u64, landed);
        }
        if result > 0 && moves_offset {
            found.offset = end;
        }
        let _ = rustix::fs::seek(borrow(fd), SeekFrom::Start(found.offset));
        let at = found.at.clone();
        self.stamp_copies(vec![at]);
        result
    }

    /// Whether the file is on NFS, and ranks on other machines may append to it too.
    fn appends_from_any_machine(&self, fd: RawFd) -> bool {
        let files = &self.files;
        files.own_disk.spans_hosts && files.claims.is_remote && self.is_uncached(fd)
    }

    /// Appends what follows the part that has been `made`. Gives the call's result, and the bounds of all its bytes.
    fn finish_append(
        &mut self,
        fd: RawFd,
        bytes: &[u8],
        made: Copy,
        claim: &Claim,
        has_turn: bool,
    ) -> (Returned, Range<u64>) {
        let place = made.start..made.start + made.len as u64;
        if made.len == bytes.len() {
            return (made.len as i64, place);
        }
        self.begin_append(fd, &bytes[made.len..], claim, has_turn);
        let flag = (self.files.table[fd].found.flags & libc::O_APPEND == 0).then_some(true);
        let written = self.write_leased(fd, &bytes[made.len..], None, flag);
        if written < 0 && self.is_uncached(fd) && !super::nfs::is_deleted_on_server(fd) {
            self.halt_if_outage(fd, written);
        }
        let reached = rustix::fs::tell(borrow(fd)).unwrap_or(0);
        if made.len == 0 {
            return (written, reached.saturating_sub(written.max(0) as u64)..reached);
        } else if written < 0 || reached != place.end + written as u64 {
            let name = self.files.table[fd].name();
            self.recorder.halt(format!(
                "it failed half way through appending to {name}, and the rest can no longer follow that"
            ));
        }
        (made.len as i64 + written, place.start..reached)
    }

    /// Claims the append, from where the file is known to have reached.
    fn begin_append(&mut self, fd: RawFd, bytes: &[u8], claim: &Claim, has_turn: bool) {
        self.await_lease_to_append(fd, bytes);
        let files = &mut self.files;
        files.claims.subject.clone_from(&files.table[fd].found.at);
        loop {
            let has_waited = has_turn && self.files.appenders.is_shared(claim.key);
            let end = if has_waited { self.end_of_file(fd) } else { claim.range.start };
            self.claim(Stage::Begun, vec![Claim { range: end..u64::MAX, ..claim.clone() }], None);
            if !has_turn || self.confirm_turn(claim) {
                return;
            }
        }
    }

    /// A call that has not been `made` may yet land at any later end. But one that has found its end keeps to that, and an NFS
    /// client sends it, perhaps twice, as a write at the end that it knows.
    fn note_append_in_flight(&mut self, fd: RawFd, made: Copy, own: &Claim, bytes: &[u8], since: Tick) {
        let (at, is_on_nfs) = (self.files.table[fd].found.at.clone(), self.is_uncached(fd));
        if made.len < bytes.len() {
            let state = State::Append(own.range.start, bytes[..bytes.len().min(MOST_SOUGHT)].into());
            self.note_call_since(Some(since), &at, own, state);
        }
        if is_on_nfs || (1..bytes.len()).contains(&made.len) {
            let start = if made.len > 0 { made.start } else { self.end_claimed_for(own) };
            let claim =
                Claim { key: at.key(), range: start..start + bytes.len() as u64, action: Action::Write };
            if self.note_call_since(Some(since), &at, &claim, State::Bytes(start, bytes.into())) {
                // A neighbour's append may have moved that end.
                self.files.remade.is_due = ![start, claim.range.end].contains(&self.end_of_file(fd));
            }
        }
    }

    fn end_claimed_for(&mut self, own: &Claim) -> u64 {
        let unended = self.in_job_directory(|log| log.unended(log.incarnation));
        let claims = unended.iter().flat_map(|it| &it.claims).filter(|it| it.key == own.key);
        claims.map(|it| it.range.start).fold(own.range.start, u64::max)
    }

    fn end_of_file(&mut self, fd: RawFd) -> u64 {
        let is_remote = self.files.table[fd].found.at.host.is_none();
        self.wait_out("find the end of a file", |_| {
            true_size_where(borrow(fd), is_remote)
                .or_else(|errno| if super::nfs::is_deleted_on_server(fd) { Ok(0) } else { Err(errno) })
        })
    }

    /// What an earlier incarnation appended of `bytes`.
    fn find_append(&mut self, fd: RawFd, bytes: &[u8], claim: &Claim, since: Tick) -> Copy {
        let file = &self.files.table[fd];
        let (doing, is_shared) = (format!("appending to {}", file.name()), file.found.at.host.is_none());
        let reading = format!("read {}, to see how far it had got in appending", file.name());
        self.await_proof(&doing, |session| {
            let region = claim.range.start..session.end_of_file(fd);
            let rivals = session.rivals(std::slice::from_ref(claim), since, is_shared, &doing);
            let printed = session.printed_within(fd, &region);
            let find = |file: &OwnedFd| {
                refresh(file).and_then(|_| own_copy(file, bytes, region.clone(), &rivals, printed.clone()))
            };
            let found = session.wait_out(&reading, |session| match with_own(fd, OFlags::RDONLY, find) {
                Err(Errno::ACCESS) => {
                    find(&session.open_despite_mode(borrow(fd), claim.key, OFlags::RDONLY)?)
                }
                found => found,
            });
            (found, rivals)
        })
    }

    /// The launcher's note on the file, if it prints there.
    fn note_of_launcher(&mut self, fd: RawFd) -> Option<Vec<u8>> {
        let name = Printed::name(self.files.table[fd].found.at.id);
        self.in_job_directory(|log| log.read(name.as_bytes(), u64::MAX)).map(|(note, _)| note)
    }

    /// What the launcher has printed in `region`.
    fn printed_within(&mut self, fd: RawFd, region: &Range<u64>) -> Vec<Range<u64>> {
        let (mut printed, deadline) = (Printed::default(), clock() + LAUNCHERS_DELAY);
        while !region.is_empty()
            && let Some(note) = self.note_of_launcher(fd)
        {
            printed = Printed::decode(&note).unwrap_or(printed);
            if printed.file_len >= region.end || clock() > deadline {
                break;
            }
            sleep(Duration::from_millis(50));
        }
        Vec::from_iter(printed.ranges.into_iter().filter(|it| region.start < it.end && it.start < region.end))
    }
}

/// Every copy of `bytes` in `gap`, or else their beginning if that is all there is.
fn search(file: &OwnedFd, bytes: &[u8], gap: Range<u64>) -> Result<Vec<Copy>> {
    let (mut buffer, mut copies) = (Vec::new(), Vec::new());
    for start in gap.clone().step_by(WINDOW) {
        buffer.resize((bytes.len() + WINDOW - 1).min((gap.end - start) as usize), 0);
        let len = rustix::io::pread(file, &mut buffer[..], start)?;
        let found = buffer[..len].windows(bytes.len()).zip(start..).filter(|(window, _)| *window == bytes);
        copies.extend(found.map(|(_, start)| Copy { start, len: bytes.len() }));
        if start == gap.start && (1..bytes.len()).contains(&len) && bytes.starts_with(&buffer[..len]) {
            copies.push(Copy { start, len });
        }
    }
    Ok(copies)
}

/// Whether `gap` may hold the start of a write. The kernel cuts one short only at the end of a page.
fn may_hide_a_part(file: &OwnedFd, mut gap: Range<u64>, doubted: &[(u64, u64, u32)]) -> Result<bool> {
    'gap: while !gap.is_empty() {
        for &(_, len, digest) in doubted {
            if len > gap.end - gap.start {
                continue;
            }
            let mut bytes = vec![0; len as usize];
            rustix::io::pread(file, &mut bytes[..], gap.start)?;
            if crc32fast::hash(&bytes) == digest {
                gap.start += len;
                continue 'gap;
            }
        }
        return Ok(gap.start / 4096 != gap.end / 4096);
    }
    Ok(false)
}

/// Whether the appends that other ranks have certainly made within `region` leave no room there.
fn is_filled_by(rivals: &[Rival], region: &Range<u64>) -> bool {
    let within = rivals.iter().filter_map(|Rival { rank, claim: Claim { range, action, .. }, is_made }| {
        let &Action::Append { len, .. } = action else { return None };
        (*is_made && region.start <= range.start && range.end <= region.end)
            .then_some(((rank, range.start), len))
    });
    // Two incarnations may have written down the same one. A rank's next has a greater lower bound.
    BTreeMap::from_iter(within).values().sum::<u64>() == region.end - region.start
}

/// The copy in `region` that no other rank made and the launcher has not `printed`, which is empty if there is none. `None` if that is not certain.
fn own_copy(
    file: &OwnedFd,
    bytes: &[u8],
    region: Range<u64>,
    rivals: &[Rival],
    printed: Vec<Range<u64>>,
) -> Result<Option<Copy>> {
    let (mut taken, mut doubted) = (printed, Vec::new());
    for Rival { claim, is_made, .. } in rivals {
        match claim.action {
            Action::Append { len, .. } if *is_made && claim.range.end - claim.range.start <= len => {
                taken.push(claim.range.clone())
            }
            Action::Append { len, digest } => doubted.push((claim.range.start, len, digest)),
            _ => return Ok(None),
        }
    }
    if region.end < region.start {
        return Ok(None);
    }
    if is_filled_by(rivals, &region) {
        return Ok(Some(Copy::default()));
    }
    taken.sort_by_key(|range| range.start);
    let (mut copies, mut from) = (Vec::new(), region.start);
    let mut may_be_torn = false;
    for range in taken.into_iter().chain(std::iter::once(region.end..region.end)) {
        copies.extend(search(file, bytes, from..range.start.min(region.end))?);
        may_be_torn |= may_hide_a_part(file, from..range.start.min(region.end), &doubted)?;
        from = from.max(range.end);
    }
    let may_overlap = |copy: &Copy, &(least, len, digest): &(u64, u64, u32)| {
        if len > LONGEST_EXAMINED || copy.len < bytes.len() {
            return least < copy.start + copy.len as u64;
        }
        let first = (copy.start + 1).saturating_sub(len).max(least);
        let mut around = vec![0; (copy.start + copy.len as u64 + len - 1).saturating_sub(first) as usize];
        let read = rustix::io::pread(file, &mut around[..], first).unwrap_or(0);
        around[..read].windows(len as usize).any(|window| crc32fast::hash(window) == digest)
    };
    let own = copies.iter().find(|copy| !doubted.iter().any(|other| may_overlap(copy, other))).copied();
    // With ranks that failed together, each has made its own if there are enough for all.
    let is_whole = |copy: &Copy| doubted.iter().all(|&(_, len, _)| len == copy.len as u64);
    let are_apart = copies.windows(2).all(|pair| pair[0].start + pair[0].len as u64 <= pair[1].start);
    let spare = copies.get(doubted.len()).copied().filter(|copy| are_apart && is_whole(copy));
    Ok(own.or(spare).or((copies.is_empty() && !may_be_torn).then(Copy::default)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn other(is_made: bool, start: u64, bytes: &[u8]) -> Rival {
        let (len, digest) = (bytes.len() as u64, crc32fast::hash(bytes));
        let range = start..if is_made { start + len } else { u64::MAX };
        Rival { rank: 0, claim: Claim { key: 1, range, action: Action::Append { len, digest } }, is_made }
    }

    /// The start and length of this rank's own copy.
    fn own(contents: &[u8], bytes: &[u8], from: u64, others: &[Rival]) -> Option<(u64, usize)> {
        let file = rustix::fs::memfd_create("log", rustix::fs::MemfdFlags::empty()).unwrap();
        rustix::io::write(&file, contents).unwrap();
        own_copy(&file, bytes, from..contents.len() as u64, others, Vec::new())
            .unwrap()
            .map(|copy| (copy.start, copy.len))
    }

    #[test]
    fn a_file_that_has_been_cut_short_or_written_over_proves_nothing() {
        assert_eq!(own(b"", b"mine\n", 4, &[]), None);
        let emptied = Rival { rank: 0, claim: Claim::whole(1, Action::Write), is_made: true };
        assert_eq!(own(b"", b"mine\n", 0, &[emptied]), None);
    }

    #[test]
    fn a_write_that_was_cut_short_is_found_between_those_of_others() {
        let others = [other(true, 0, b"one\n"), other(true, 6, b"two\n")];
        assert_eq!(own(b"one\nmitwo\n", b"mine\n", 0, &others), Some((4, 2)));
    }

    #[test]
    fn a_line_is_found_among_those_of_other_ranks() {
        assert_eq!(own(b"old\nother\nmine\nother\n", b"mine\n", 4, &[]), Some((10, 5)));
    }

    #[test]
    fn the_same_line_from_before_the_announcement_does_not_count() {
        assert_eq!(own(b"mine\nother\n", b"mine\n", 5, &[]), Some((0, 0)));
    }

    #[test]
    fn a_write_that_was_cut_short_is_continued() {
        assert_eq!(own(b"old\nmi", b"mine\n", 4, &[]), Some((4, 2)));
    }

    #[test]
    fn a_line_is_found_across_the_edge_of_a_window() {
        let contents = [&vec![b'.'; WINDOW - 2][..], b"mine\n", &vec![b'.'; WINDOW]].concat();
        assert_eq!(own(&contents, b"mine\n", 0, &[]), Some((WINDOW as u64 - 2, 5)));
    }

    #[test]
    fn the_same_line_from_another_rank_does_not_count() {
        let others = [other(true, 0, b"done\n")];
        assert_eq!(own(b"done\n", b"done\n", 0, &others), Some((0, 0)));
        assert_eq!(own(b"done\ndone\n", b"done\n", 0, &others), Some((5, 5)));
    }

    #[test]
    fn the_end_of_a_longer_line_does_not_count() {
        assert_eq!(own(b"15\n", b"5\n", 0, &[other(true, 0, b"15\n")]), Some((0, 0)));
        assert_eq!(own(b"15\n", b"5\n", 0, &[other(false, 0, b"15\n")]), None);
    }

    #[test]
    fn two_ranks_that_failed_with_one_copy_between_them_cannot_tell_whose_it_is() {
        let others = [other(false, 0, b"done\n")];
        assert_eq!(own(b"", b"done\n", 0, &others), Some((0, 0)));
        assert_eq!(own(b"done\n", b"done\n", 0, &others), None);
        assert_eq!(own(b"done\ndone\n", b"done\n", 0, &others), Some((5, 5)));
    }

    #[test]
    fn bytes_that_nobody_accounts_for_may_be_the_start_of_the_ranks_own() {
        let (contents, others) = ([&b"line\n"[..], &[b'a'; 4091]].concat(), [other(false, 0, b"line\n")]);
        assert_eq!(own(&contents, &[b'a'; 9000], 0, &others), None);
        assert_eq!(own(b"line\n", &[b'a'; 9000], 0, &others), Some((0, 0)));
    }

    #[test]
    fn a_line_whose_place_is_not_known_is_never_taken_for_the_ranks_own() {
        let mut others = [other(true, 0, b"tick\n")];
        others[0].claim.range = 0..10;
        assert_eq!(own(b"tock\ntick\n", b"tick\n", 0, &others), None);
        assert_eq!(own(b"tock\ntick\n", b"tock\n", 0, &others), Some((0, 5)));
    }

    /// The line of `rank`, of which only the bounds are known.
    fn within(rank: u32, range: Range<u64>) -> Rival {
        Rival { rank, claim: Claim { range, ..other(true, 0, b"tick\n").claim }, is_made: true }
    }

    #[test]
    fn lines_whose_places_are_not_known_may_account_for_every_byte() {
        assert_eq!(own(b"tick\ntick\n", b"tick\n", 0, &[within(0, 0..10), within(1, 0..10)]), Some((0, 0)));
        // One of them may lie before the region, or after it, and one may have been written down twice.
        assert_eq!(own(b"tick\ntick\ntick\n", b"tick\n", 5, &[within(0, 0..15), within(1, 5..15)]), None);
        assert_eq!(own(b"tick\ntick\n", b"tick\n", 0, &[within(0, 0..15), within(1, 0..10)]), None);
        assert_eq!(own(b"tick\ntick\n", b"tick\n", 0, &[within(0, 0..10), within(0, 0..10)]), None);
    }

    #[test]
    fn another_line_that_is_in_doubt_does_not_matter() {
        assert_eq!(own(b"mine\n", b"mine\n", 0, &[other(false, 0, b"ours\n")]), Some((0, 5)));
    }
}
