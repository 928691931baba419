//! Calls that make, move or remove a name. Whether one was made shows in which file each name stands for.

use super::ask::Asked;
use super::change::Intent;
use super::claims::{Action, Claim, Rival, Tick, key};
use super::file_times::{FileTime, calendar};
use super::late::effects;
use super::location::{Location, THOROUGH, open_path};
use super::paths::descriptor_named;
use super::table::{Inode, State, examine, inode_of};
use crate::outage::is_outage;
use crate::session::Session;
use libc::*;
use regrow_sys::paths::{join, moved, show, start_of_last};
use regrow_sys::{Place, Returned, Syscall, at};
use regrow_undo::identity::{FileId, status_with_true_times};
use rustix::fs::{Mode, OFlags};
use rustix::io::Result;
use serde::{Deserialize, Serialize};
use std::os::fd::{AsFd, BorrowedFd};

#[derive(Default, Serialize, Deserialize)]
pub struct Name {
    /// The default, if there is no such directory.
    pub directory: Location,
    /// When a name in it had last been changed, unless a further change might leave that time as it is.
    modified: Option<(i64, u32)>,
    looked_at: std::time::Duration,
    last: Vec<u8>,
    /// What it stands for, and what the program is told that that is.
    pub file: Option<(FileId, Inode)>,
}

impl Name {
    pub fn of(directory: i32, path: &[u8]) -> Result<Name> {
        Name::look(directory, path).or_else(|errno| {
            let is_gone = errno == rustix::io::Errno::STALE
                && !path.starts_with(b"/")
                && super::nfs::is_deleted_on_server(directory);
            if is_gone { Ok(Name::default()) } else { Err(errno) }
        })
    }

    fn look(directory: i32, mut path: &[u8]) -> Result<Name> {
        while let [rest @ .., b'/'] = path {
            path = rest;
        }
        let (above, last) = path.split_at(start_of_last(path));
        let opened = rustix::fs::openat(
            at(directory),
            [above, b"."].concat(),
            OFlags::PATH | OFlags::CLOEXEC,
            Mode::empty(),
        );
        let Some(opened) = unless_absent(opened)? else {
            return Ok(Name { last: last.to_vec(), ..Name::default() });
        };
        Ok(Name {
            directory: Location::of(opened.as_fd())?,
            looked_at: calendar(),
            modified: modified(opened.as_fd())?
                .filter(|&(whole, part)| FileTime::new(whole, part).is_proof()),
            last: last.to_vec(),
            file: file_called(opened.as_fd(), last)?,
        })
    }

    pub fn path(&self) -> Vec<u8> {
        join(&self.directory.path, &self.last)
    }

    /// The range stands for the directory.
    pub fn claim(&self, action: Action) -> Claim {
        let directory = key(&self.directory.id) / 2;
        Claim { key: key(&self.last), range: directory..directory + 1, action }
    }

    fn id(&self) -> Option<FileId> {
        self.file.map(|(id, _)| id)
    }

    fn shown(&self) -> Option<Inode> {
        self.file.map(|(_, shown)| shown)
    }
}

/// What a call does to the name that shows whether it was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    Make,
    Remove,
    /// It is to stand for this file instead.
    Exchange(Option<FileId>),
}

/// Only an outage is an error. Anything else will make the program's own call fail too.
pub(super) fn unless_absent<T>(result: Result<T>) -> Result<Option<T>> {
    result.map(Some).or_else(|errno| if is_outage(errno) { Err(errno) } else { Ok(None) })
}

fn modified(directory: BorrowedFd) -> Result<Option<(i64, u32)>> {
    let status = regrow_nfs::refresh_at(directory, b"").and_then(|()| status_with_true_times(directory));
    unless_absent(status.map(|it| (it.stx_mtime.tv_sec, it.stx_mtime.tv_nsec)))
}

fn file_called(directory: BorrowedFd, last: &[u8]) -> Result<Option<(FileId, Inode)>> {
    let identify =
        |file: std::os::fd::OwnedFd| Ok((FileId::of(file.as_fd())?, inode_of(&examine(file.as_fd(), b"")?)));
    unless_absent(open_path(directory, last).and_then(identify))
}

impl Session<'_> {
    pub(super) fn look_up(&mut self, directory: i32, path: &[u8]) -> Name {
        let name = self.persist(&format!("look up {}", show(path)), |_| Name::of(directory, path));
        Name { file: name.file.map(|(id, inode)| (id, self.files.table.shown(inode))), ..name }
    }

    fn announce_names<const N: usize>(
        &mut self,
        call: Syscall,
        places: [Place; N],
        asked: Asked,
    ) -> Intent<(Tick, Vec<Name>)> {
        let look = |session: &mut Self| {
            session.refuse_if_missed(call);
            places
                .iter()
                .map(|place| session.look_up(place.directory, call.path(place.argument)))
                .collect::<Vec<_>>()
        };
        let intent =
            self.announce(asked, look, |names| names.iter().map(|it| it.claim(Action::MakeName)).collect());
        intent.before.1.iter().for_each(|name| self.note_changed(&name.path()));
        intent
    }

    /// `source` is where the path of the file is, in a call that links one.
    pub(super) fn make_name(
        &mut self,
        call: Syscall,
        place: Place,
        source: Option<Place>,
        asked: Asked,
    ) -> Returned {
        let intent = self.announce_names(call, [place], asked);
        let name = &intent.before.1[0];
        if name.file.is_none() {
            self.files.carried.forget(&name.path());
        }
        let scratch =
            source.and_then(|source| descriptor_named(call, source)).filter(|&fd| self.is_scratch(Some(fd)));
        let result = match scratch {
            Some(fd) => self.link_scratch(fd, call, asked, &intent),
            None => self.change_names(call, asked, &intent, Effect::Make, vec![name.claim(Action::MakeName)]),
        };
        // The file may have been written under no name, or under one that is about to be removed.
        if let (0, Some(_), Some(host)) = (result, source, name.directory.host) {
            self.files.own_disk.remember(name.path(), host);
        }
        result
    }

    pub(super) fn remove_name(&mut self, call: Syscall, place: Place, asked: Asked) -> Returned {
        let intent = self.announce_names(call, [place], asked);
        let name = &intent.before.1[0];
        let kept = self.keep_if_private(name.shown());
        if kept.is_none()
            && let Some(result) = self.hide(call, place, name, asked)
        {
            return result;
        }
        let semaphore = self.files.open_semaphore(name);
        let mut claims = vec![name.claim(Action::RemoveName)];
        claims.extend(kept.as_ref().and_then(|kept| kept.claim.clone()));
        let result = self.change_names(call, asked, &intent, Effect::Remove, claims);
        if result == 0 {
            self.become_scratch(name.shown(), kept);
            self.follow_socket(&name.path(), b"");
            self.adopt_semaphore(name, semaphore);
            self.files.own_disk.forget(&name.path());
            self.files.carried.forget(&name.path());
            self.files.put_off.forget(&name.path());
            self.files.table.numbers.forget(&name.path());
        }
        result
    }

    pub(super) fn rename(&mut self, call: Syscall, places: [Place; 2], flags: u32, asked: Asked) -> Returned {
        let intent = self.announce_names(call, places, asked);
        let (from, to, swaps) = (&intent.before.1[0], &intent.before.1[1], flags & RENAME_EXCHANGE != 0);
        let (old, new, is_void) = (from.path(), to.path(), from.id() == to.id());
        let kept = self.keep_if_private(to.shown().filter(|_| flags == 0 && !is_void));
        let mut claims = vec![from.claim(Action::RemoveName), to.claim(Action::MakeName)];
        claims.extend((to.file.is_some() || flags == 0).then(|| to.claim(Action::RemoveName)));
        claims.extend(swaps.then(|| from.claim(Action::MakeName)));
        claims.extend(kept.as_ref().and_then(|kept| kept.claim.clone()));
        let effect = if swaps { Effect::Exchange(to.id()) } else { Effect::Remove };
        let withheld = self.files.carried.withhold(&[&old, &new]);
        let result = self.change_names(call, asked, &intent, effect, claims);
        self.files.take_back_copies(withheld);
        if result != 0 || is_void {
            return result;
        }
        self.become_scratch(to.shown(), kept);
        self.note_renamed(&new);
        self.follow_socket(&old, &new);
        let files = &mut self.files;
        files.carried.rename(&old, &new, swaps);
        files.table.numbers.rename(&old, &new, swaps);
        if !swaps {
            files.own_disk.forget(&old);
            files.put_off.rename(&old, &new);
        }
        // Another rank may have written it, and knows it only by its old name.
        if let Some(host) = to.directory.host {
            files.own_disk.remember(new.clone(), host);
        } else {
            files.own_disk.remember_elsewhere(&new, to.directory.id);
        }
        for file in files.table.files().filter(|file| file.state != State::Scratch) {
            let path = &mut file.found.at.path;
            if let Some(now) = moved(path, &old, &new).or_else(|| moved(path, &new, &old).filter(|_| swaps)) {
                *path = now;
            }
        }
        if swaps {
            self.note_renamed(&old);
        }
        result
    }

    pub(super) fn change_names(
        &mut self,
        call: Syscall,
        asked: Asked,
        intent: &Intent<(Tick, Vec<Name>)>,
        effect: Effect,
        claims: Vec<Claim>,
    ) -> Returned {
        let (since, names) = &intent.before;
        self.once(asked, intent.in_doubt, &claims, |session| {
            let is_on_server = names[0].directory.host.is_none();
            let (result, ()) =
                session.change_despite_outage(is_on_server, intent.in_doubt, &claims, |session, in_doubt| {
                    let is_made = in_doubt && session.was_made(&names[0], effect, *since, true);
                    (if is_made { 0 } else { session.execute_claimed(call, &claims, names) }, ())
                });
            (result, if result < 0 { Vec::new() } else { claims.clone() })
        })
    }

    /// Whether an earlier incarnation made the change. Unless it `is_race`, it does not matter who else made the same.
    pub(super) fn was_made(&mut self, name: &Name, effect: Effect, since: Tick, is_race: bool) -> bool {
        if name.directory.path.is_empty() {
            return false;
        }
        let verb = if effect == Effect::Make { "creating" } else { "removing or renaming" };
        let doing = format!("{verb} {}", show(&name.path()));
        let Some(directory) = name.directory.find(THOROUGH) else {
            self.recorder.halt(format!("it failed while {doing}, and that directory cannot be found again"))
        };
        let state = match effect {
            Effect::Exchange(_) => effects::State::Opaque,
            _ => effects::State::Name(name.last.clone(), effect == Effect::Make),
        };
        self.note_call_in_flight(&name.directory, &name.claim(Action::Write), state);
        self.await_proof(&doing, |session| {
            let now = session.persist(&format!("look up {}", show(&name.path())), |_| {
                unless_absent(regrow_nfs::refresh_at(directory.as_fd(), b""))?;
                file_called(directory.as_fd(), &name.last)
            });
            let mut rivals =
                session.rivals(&[name.claim(Action::Write)], since, name.directory.host.is_none(), &doing);
            rivals.retain(|rival| is_race || rival.claim.action != Action::MakeName);
            let now = now.map(|(id, _)| id);
            let is_undone = now == name.id()
                && now.is_none() == (effect == Effect::Make)
                && session.may_be_undone(name, directory.as_fd(), since);
            (judge(effect, name.id(), now, &rivals).filter(|_| !is_undone), rivals)
        })
    }

    /// The name is as it was. Whether the change may have been made all the same, and undone by a process that claims
    /// nothing, such as a server that takes requests from the directory.
    fn may_be_undone(&mut self, name: &Name, directory: BorrowedFd, since: Tick) -> bool {
        self.files.claims.was_begun
            && !self.files.claims.was_never_called()
            && self.persist("look at a directory", |_| modified(directory)) != name.modified
            && !self.in_job_directory(|log| {
                log.has_changed_names(name.claim(Action::Write), since, name.looked_at)
            })
    }
}

/// Whether this rank made the change, given what the name stood for before, and what it stands for now.
fn judge(effect: Effect, before: Option<FileId>, now: Option<FileId>, rivals: &[Rival]) -> Option<bool> {
    let (alike, could, is_as_if_made) = match effect {
        Effect::Make => (Some(Action::MakeName), before.is_none(), now.is_some()),
        Effect::Remove => (Some(Action::RemoveName), before.is_some(), now.is_none()),
        Effect::Exchange(other) => (None, before.is_some() && other.is_some(), now == other),
    };
    // Each time that a rival cleared the way, and no other took it, this rank may have.
    if rivals.iter().any(|rival| Some(rival.claim.action) != alike) {
        None
    } else if !could || now == before || rivals.iter().any(|rival| rival.is_made) {
        Some(false)
    } else {
        (is_as_if_made && rivals.is_empty()).then_some(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ONE: Option<FileId> =
        Some(FileId { inode: 1, generation: regrow_undo::identity::Generation::Unknown });
    const TWO: Option<FileId> =
        Some(FileId { inode: 2, generation: regrow_undo::identity::Generation::Unknown });

    fn rival(action: Action, is_made: bool) -> [Rival; 1] {
        [Rival { rank: 0, claim: Claim::whole(1, action), is_made }]
    }

    #[test]
    fn a_name_that_nobody_else_claims_is_the_ranks_own() {
        assert_eq!(judge(Effect::Make, None, ONE, &[]), Some(true));
        assert_eq!(judge(Effect::Make, None, None, &[]), Some(false));
    }

    #[test]
    fn a_race_that_another_rank_won_is_lost() {
        assert_eq!(judge(Effect::Make, None, ONE, &rival(Action::MakeName, true)), Some(false));
    }

    #[test]
    fn two_ranks_that_failed_in_the_race_cannot_tell_who_won() {
        assert_eq!(judge(Effect::Make, None, ONE, &rival(Action::MakeName, false)), None);
        assert_eq!(judge(Effect::Make, None, None, &rival(Action::MakeName, false)), Some(false));
    }

    #[test]
    fn a_name_that_another_rank_has_removed_may_have_been_made() {
        assert_eq!(judge(Effect::Make, None, None, &rival(Action::RemoveName, true)), None);
    }

    #[test]
    fn a_name_that_stands_for_an_unknown_file_proves_nothing() {
        assert_eq!(judge(Effect::Remove, ONE, TWO, &[]), None);
    }

    #[test]
    fn an_exchange_shows_in_which_file_has_the_name() {
        assert_eq!(judge(Effect::Exchange(TWO), ONE, TWO, &[]), Some(true));
        assert_eq!(judge(Effect::Exchange(TWO), ONE, ONE, &[]), Some(false));
        assert_eq!(judge(Effect::Exchange(TWO), ONE, ONE, &rival(Action::MakeName, true)), None);
    }
}
