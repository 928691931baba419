//! Info objects: keys and values, in the order in which they were first set.

use std::cell::RefCell;

use crate::abi::{Out, OutText, Slot};
use crate::constants::*;
use crate::environment::{self, Phase};
use crate::error::{Result, ensure, index, natural};
use crate::handle::{Handle, object};

#[derive(Clone, Default)]
pub struct Info(RefCell<Vec<(String, String)>>);

object!(Info, "info object", INFO_NULL, ERR_INFO, |raw| (raw == INFO_ENV).then(Info::of_environment));

impl Info {
    fn of_environment() -> Self {
        let info = Self::default();
        if environment::phase() != Phase::Unstarted {
            info.set("maxprocs".into(), environment::world_size().to_string());
        }
        info
    }

    /// A copy of the hints given to a call, where `MPI_INFO_NULL` means none.
    pub fn hints(handle: Handle<Self>) -> Result<Self> {
        let hints = Self::default();
        hints.update(handle)?;
        Ok(hints)
    }

    pub fn update(&self, hints: Handle<Self>) -> Result<()> {
        if !hints.is_null() {
            let entries = hints.get()?.0.borrow().clone();
            entries.into_iter().for_each(|(key, value)| self.set(key, value));
        }
        Ok(())
    }

    pub fn set(&self, key: String, value: String) {
        let mut entries = self.0.borrow_mut();
        match entries.iter_mut().find(|(known, _)| *known == key) {
            Some((_, old)) => *old = value,
            None => entries.push((key, value)),
        }
    }

    pub fn value(&self, key: &str) -> Option<String> {
        self.0.borrow().iter().find(|(known, _)| known == key).map(|(_, value)| value.clone())
    }
}

fn check_key(key: &str) -> Result<()> {
    let valid = (1..=MAX_INFO_KEY as usize).contains(&key.len());
    ensure!(
        valid,
        ERR_INFO_KEY,
        "A key has from 1 to {MAX_INFO_KEY} characters, and this has {}.",
        key.len()
    );
    Ok(())
}

fn look_up(info: Handle<Info>, key: &str, found: Out) -> Result<Option<String>> {
    check_key(key)?;
    let value = info.get()?.value(key);
    found.set(value.is_some())?;
    Ok(value)
}

pub fn info_create(info: Slot<Info>) -> Result<()> {
    info.create(Info::default())
}

pub fn info_dup(info: Handle<Info>, copy: Slot<Info>) -> Result<()> {
    copy.create(Info::clone(&*info.get()?))
}

pub fn info_free(info: Slot<Info>) -> Result<()> {
    info.free()
}

pub fn info_set(info: Handle<Info>, key: String, value: String) -> Result<()> {
    check_key(&key)?;
    ensure!(
        value.len() <= MAX_INFO_VAL as usize,
        ERR_INFO_VALUE,
        "A value has at most {MAX_INFO_VAL} characters."
    );
    info.get()?.set(key, value);
    Ok(())
}

pub fn info_delete(info: Handle<Info>, key: String) -> Result<()> {
    let info = info.get()?;
    check_key(&key)?;
    ensure!(info.value(&key).is_some(), ERR_INFO_NOKEY, "The key `{key}` is not set.");
    info.0.borrow_mut().retain(|(known, _)| *known != key);
    Ok(())
}

pub fn info_get(info: Handle<Info>, key: String, limit: i32, text: OutText, found: Out) -> Result<()> {
    if let Some(value) = look_up(info, &key, found)? {
        text.set(&value, natural(limit, ERR_ARG, "The length")?)?;
    }
    Ok(())
}

pub fn info_get_string(info: Handle<Info>, key: String, room: Out, text: OutText, found: Out) -> Result<()> {
    let Some(value) = look_up(info, &key, found)? else { return Ok(()) };
    let given = natural(room.get()?, ERR_ARG, "The length")?;
    if given > 0 {
        text.set(&value, given - text.terminator_len())?;
    }
    room.set(value.len() + text.terminator_len())
}

pub fn info_get_valuelen(info: Handle<Info>, key: String, len: Out, found: Out) -> Result<()> {
    look_up(info, &key, found)?.map_or(Ok(()), |value| len.set(value.len()))
}

pub fn info_get_nkeys(info: Handle<Info>, count: Out) -> Result<()> {
    count.set(info.get()?.0.borrow().len())
}

pub fn info_get_nthkey(info: Handle<Info>, n: i32, key: OutText) -> Result<()> {
    let info = info.get()?;
    let entries = info.0.borrow();
    key.set(&entries[index(n, entries.len(), ERR_ARG, "The key's number")?].0, MAX_INFO_KEY as usize)?;
    Ok(())
}
