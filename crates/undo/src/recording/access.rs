//! Who may use a file is taken back only if the job has changed that. Otherwise a resume would undo the user's `chmod`.
//!
//! ```text
//! SHELF/marks/FILE.Mode.384.granted   the job has given a file or a directory this mode or group, or `any`
//! ```

use super::UndoRecorder;
use super::looking::{At, Reach, follow, look};
use super::shares::{Length, key_of_share};
use crate::attributes::Attributes;
use crate::record::{Access, Record, key_of_access};
use rustix::io::Result;
use std::os::fd::AsFd;

pub const GRANTED: &str = "granted";

impl UndoRecorder {
    /// This part of the attributes of what `at` names is about to change, to this [`Attributes::value`] if that is known.
    /// If it is a symbolic link, the call `follows` it or not.
    pub fn before_granting(
        &mut self,
        at: At,
        follows: bool,
        access: Access,
        value: Option<u32>,
    ) -> Result<()> {
        self.durably(|recorder| {
            let Some(seen) = if follows { follow } else { look }(&at.path())? else { return Ok(()) };
            recorder.keep_change(&seen, 0..0, Length::Same)?;
            let volume = recorder.volume(&seen)?;
            if volume.reach != Reach::Within || !seen.kind.is_file() && !seen.kind.is_dir() {
                return Ok(());
            }
            if let Some(id) = recorder.keep_range(&seen, 0..0)?
                && !recorder.has_key(key_of_access(id, access))?
                && let Some(status) = seen.status()?
            {
                recorder
                    .put(&Record::Granted(id, access, Attributes::of(seen.file.as_fd(), &status)?), [])?;
            }
            let value = value.map_or("any".into(), |it| it.to_string());
            let key = key_of_share(volume.identify(seen.file.as_fd())?.file);
            recorder.mark(key, &format!("{access:?}.{value}.{GRANTED}"), b"-")?;
            recorder.sync_marks(volume)
        })
    }
}
