//! Who may use a file is taken back only if the job has changed that. Otherwise a resume would undo the user's `chmod`.

use super::UndoRecorder;
use super::looking::{At, follow, look};
use crate::attributes::Attributes;
use crate::record::{Access, Record, key_of_access};
use rustix::io::Result;
use std::os::fd::AsFd;

impl UndoRecorder {
    /// This part of the attributes of what `at` names is about to change. If that is a symbolic link, the call `follows` it or not.
    pub fn before_granting(&mut self, at: At, follows: bool, access: Access) -> Result<()> {
        self.durably(|recorder| {
            let Some(seen) = if follows { follow } else { look }(&at.path())?.filter(|it| it.kind.is_file())
            else {
                return Ok(());
            };
            if let Some(id) = recorder.keep_range(&seen, 0..0)?
                && !recorder.has_key(key_of_access(id, access))?
                && let Some(status) = seen.status()?
            {
                recorder
                    .put(&Record::Granted(id, access, Attributes::of(seen.file.as_fd(), &status)?), [])?;
            }
            Ok(())
        })
    }
}
