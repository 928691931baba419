//! Changes on a machine's own disk, which a roll-back cannot reach. A rank that is resumed on that machine would meet
//! them, so they are noted. Temporary files are not, since the rank would draw other names for its own.

use super::Keeper;
use super::looking::{At, Reach, Volume, glance, parent};
use rustix::fs::CWD;
use rustix::io::Result;

impl Keeper {
    /// A file is about to be created as `mkstemp` does it: under a name that it will change if that is taken.
    pub fn before_creating_temporary(&mut self, at: At) -> Result<()> {
        match at.resolve() {
            Some(path) if self.reach_of(&path)? == Reach::Beyond => self.durably(|keeper| {
                keeper.temporary.extend(glance(At(CWD, &path)).is_err().then_some(path));
                Ok(())
            }),
            _ => self.before_making(at),
        }
    }

    /// That of the directory which has, or would have, this name.
    pub(super) fn reach_of(&mut self, path: &[u8]) -> Result<Reach> {
        let Ok(directory) = glance(At(CWD, parent(path))) else { return Ok(Reach::Needless) };
        Ok(self.volume(&directory, || parent(path).to_vec())?.map_or(Reach::Needless, |it| it.reach))
    }

    /// What is at `path`, on `volume`, is about to be changed. Gives the volume back if changes there are kept.
    pub(super) fn admit(
        &mut self,
        volume: Option<Volume>,
        path: impl FnOnce() -> Vec<u8>,
    ) -> Result<Option<Volume>> {
        // One such file is enough for a refusal.
        if volume.is_some_and(|it| it.reach == Reach::Beyond) && !self.has_noted_own_disk {
            let path = path();
            if !self.temporary.contains(&path) && !path.ends_with(b" (deleted)") {
                let path = String::from_utf8_lossy(&path);
                self.note_unseen(format!("the job changed {path} on a machine's own disk"))?;
                self.has_noted_own_disk = true;
            }
        }
        Ok(volume.filter(|it| it.reach == Reach::Within))
    }
}
