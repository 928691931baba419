//! The working directory. One that the program has entered may be gone by the time of the restore,
//! because the program has left it and removed it since. So it is entered for good only when replay ends.

use super::naming::moved;
use super::reading::Asked;
use super::show;
use crate::Session;
use crate::syscall::{Returned, Syscall};

#[derive(Default)]
pub struct Directory {
    /// `None` while the program is where it was started.
    path: Option<Vec<u8>>,
    /// Whether the process may be somewhere else.
    is_detached: bool,
}

impl Directory {
    pub fn has_changed(&self) -> bool {
        self.path.is_some()
    }

    pub fn rename(&mut self, from: &[u8], to: &[u8]) {
        if let Some(path) = self.path.as_ref().and_then(|path| moved(path, from, to)) {
            self.path = Some(path);
        }
    }

    /// Goes there if it can, for the sake of what is not recorded.
    pub fn detach(&mut self) {
        self.is_detached = self.path.is_some();
        let _ = self.path.as_deref().map(rustix::process::chdir);
    }
}

impl Session<'_> {
    pub(super) fn change_directory(&mut self, call: Syscall, asked: Asked) -> Returned {
        let mut is_live = false;
        let (result, path) = self.remember(asked.question, |session| {
            session.require(asked.fd);
            is_live = true;
            (call.execute(), rustix::process::getcwd(Vec::new()).unwrap_or_default().into_bytes())
        });
        let files = &mut self.outside.files;
        files.directory.path = Some(path);
        if !is_live {
            files.directory.detach();
            files.is_detached = true;
        }
        result
    }

    pub(super) fn enter_directory_again(&mut self) {
        let Directory { path, is_detached } = &mut self.outside.files.directory;
        if let Some(path) = path.as_deref().filter(|_| std::mem::take(is_detached))
            && let Err(errno) = rustix::process::chdir(path)
        {
            self.recorder.halt(format!("its working directory {} cannot be entered: {errno}", show(path)));
        }
    }
}
