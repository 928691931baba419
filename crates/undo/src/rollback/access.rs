//! Finds a mode, an owner or a group that somebody else has given to something, and that a roll-back would take away.

use super::past::Past;
use crate::attributes::Attributes;
use crate::identity::FileId;
use crate::record::Access;
use crate::recording::look;
use crate::recording::shares::key_of_share;
use crate::{Error, as_path};
use std::os::fd::AsFd;

impl Past {
    /// What is at `path` is to get the attributes that are `wanted`, or give way to something that has them. Those are
    /// of `original`. The result continues "after the archive".
    pub fn others_access(
        &self,
        path: &[u8],
        original: FileId,
        wanted: &Attributes,
    ) -> Result<Option<String>, Error> {
        let examine = || {
            let Some(seen) = look(path)?.filter(|it| it.kind == wanted.kind()) else { return Ok(None) };
            let (file, Some(status)) = (seen.file.as_fd(), seen.status()?) else { return Ok(None) };
            rustix::io::Result::Ok(Some((FileId::of(file)?, Attributes::of(file, &status)?)))
        };
        // A roll-back changes modes as it goes.
        let found = if self.shares.is_interrupted { Ok(None) } else { examine() };
        let Some((id, now)) = found.map_err(Error::io("look at", as_path(path)))? else { return Ok(None) };
        let is_later = now.changed.time.0 > self.last_second(path, None);
        let is_others = |access: Access| {
            let key = (key_of_share(id), access);
            let met = self.shares.met.get(&key).filter(|_| id != original);
            let values = Vec::from_iter(self.shares.granted.get(&key).into_iter().chain(met).flatten());
            let is_known = (id == original || met.is_some()) && !values.contains(&&None);
            let (value, mut taken_back) = (now.value(access), now.clone());
            taken_back.adopt(access, wanted);
            match is_known && value != wanted.value(access) {
                true => !values.contains(&&Some(value)),
                false => taken_back != now && is_later,
            }
        };
        Ok(Access::ALL.into_iter().any(is_others).then(|| {
            format!(
                "something other than the job seems to have changed who may use {}, and that would be taken back",
                as_path(path).display()
            )
        }))
    }
}
