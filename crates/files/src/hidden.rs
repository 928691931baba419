//! NFS keeps a file that is deleted while it is open by giving it a hidden name, which goes when the rank fails. So where
//! such a file cannot be treated as memory (`scratch`), the rank gives it one itself, and removes that when it closes the file
//! or ends. Meanwhile it is an ordinary file, for a successor and for a resume.

use super::ask::Asked;
use super::names::Name;
use super::pinned::LOOK_AGAIN;
use super::table::{Inode, Kind, State, examine};
use crate::session::{Layer, Question, Session};
use libc::{AT_FDCWD, SYS_renameat, SYS_unlink};
use regrow_sys::limits::lift_limits;
use regrow_sys::paths::{join, parent, start_of_last};
use regrow_sys::{Op, Place, Returned, Syscall, borrow};
use std::os::fd::RawFd;

/// The hidden name of each such file.
pub type Hidden = std::collections::BTreeMap<Inode, Vec<u8>>;

impl Session<'_> {
    /// Renames the file in place of the `call` that deletes it, if it is such a one.
    pub(super) fn hide(
        &mut self,
        call: Syscall,
        place: Place,
        name: &Name,
        asked: Asked,
    ) -> Option<Returned> {
        let ((id, shown), files) = (name.file?, &self.files);
        let open = files.table.select(|it| {
            it.found.shown == shown
                && it.state != State::Scratch
                && matches!(it.found.kind, Kind::Regular | Kind::Input)
        });
        let is_plain = matches!(call.op(), Op::Remove { flags: 0, .. });
        let fd = *open
            .first()
            .filter(|_| is_plain && name.directory.host.is_none() && !files.hidden.contains_key(&shown))?;
        let is_last_on_nfs = |session: &mut Self| {
            regrow_nfs::is_regular(borrow(fd)) == Ok(true)
                && session.files.table[fd].state == State::Attached
                && examine(borrow(fd), b"").is_ok_and(|it| it.stx_nlink == 1)
        };
        self.remember(asked.question, is_last_on_nfs).then_some(())?;
        let (hidden, path) =
            (format!(".regrow-deleted-{}", id.inode).into_bytes(), call.path(place.argument));
        let to = [&path[..start_of_last(path)], &hidden, b"\0"].concat();
        let directory = place.directory as usize;
        let args = [directory, call.args[place.argument], directory, to.as_ptr() as usize, 0, 0];
        let places = [1, 3].map(|argument| Place { argument, ..place });
        let result = self.rename(Syscall { number: SYS_renameat, args }, places, 0, asked);
        self.files.hidden.extend((result == 0).then_some((shown, hidden)));
        Some(result)
    }

    /// Forgets `fd`, which is about to be closed.
    pub(super) fn unlist(&mut self, fd: RawFd) {
        let files = &mut self.files;
        let shown = files.table[fd].found.shown;
        let path = files.hidden.contains_key(&shown).then(|| files.table[fd].found.at.path.clone());
        files.table.remove(fd);
        if let Some(path) = path.filter(|_| files.table.select(|it| it.found.shown == shown).is_empty()) {
            self.delete_hidden(shown, &path);
        }
    }

    /// The program is about to end.
    pub fn delete_all_hidden(&mut self) {
        let files = &self.files;
        for fd in files.table.select(|it| files.hidden.contains_key(&it.found.shown)) {
            let found = &self.files.table[fd].found;
            self.delete_hidden(found.shown, &found.at.path.clone());
        }
    }

    fn delete_hidden(&mut self, shown: Inode, last_seen: &[u8]) {
        let Some(hidden) = self.files.hidden.get(&shown) else { return };
        let path = [&join(parent(last_seen), hidden)[..], b"\0"].concat();
        let call = Syscall { number: SYS_unlink, args: [path.as_ptr() as usize, 0, 0, 0, 0, 0] };
        let (place, asked) = (
            Place { directory: AT_FDCWD, argument: 0, follows: false },
            Asked::plain(Question::about(SYS_unlink, 0)),
        );
        let _lifted = lift_limits();
        while self.remove_name(call, place, asked) == LOOK_AGAIN {}
        self.files.hidden.remove(&shown);
    }
}
