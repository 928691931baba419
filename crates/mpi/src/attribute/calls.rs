//! The attribute calls, which are the same for every kind of object.

use super::{Attribute, HasAttributes, Key, Keyval, Value};
use crate::abi::{Callback, Out, OutWord, Word};
use crate::constants::{APPNUM, KEYVAL_INVALID, TAG_UB, WIN_BASE, WIN_MODEL};
use crate::error::Result;
use crate::handle::Handle;

pub fn create_keyval<T: HasAttributes>(
    copy: Callback,
    delete: Callback,
    key: Out,
    state: Word,
) -> Result<()> {
    key.set(Keyval::create::<T>(copy, delete, state))
}

pub fn free_keyval<T: HasAttributes>(key: Out) -> Result<()> {
    Key::of::<T>(key.get()? as i32)?.free()?;
    key.set(KEYVAL_INVALID)
}

pub fn set_attr<T: HasAttributes>(handle: Handle<T>, key: i32, value: Word) -> Result<()> {
    let (object, keyval) = (handle.get()?, Key::of::<T>(key)?);
    object.attributes().delete(handle.raw(), &keyval)?;
    object.attributes().set.borrow_mut().push(Attribute { keyval, value: Value::new(value) });
    Ok(())
}

pub fn get_attr<T: HasAttributes>(handle: Handle<T>, key: i32, out: OutWord, found: Out) -> Result<()> {
    let object = handle.get()?;
    let value = if (TAG_UB..=APPNUM + 1).contains(&key) || (WIN_BASE..=WIN_MODEL + 1).contains(&key) {
        // C's keys are odd, and Fortran's are one more.
        let key = (key - 1) | 1;
        object.predefined_attribute(key).map(|value| object.attributes().lend(key, value))
    } else {
        object.attributes().find(&Key::of::<T>(key)?).map(|attribute| attribute.value)
    };
    found.set(value.is_some())?;
    value.map_or(Ok(()), |value| out.out.set_wrapping(value.seen_from(out.language)))
}

pub fn delete_attr<T: HasAttributes>(handle: Handle<T>, key: i32) -> Result<()> {
    handle.get()?.attributes().delete(handle.raw(), &Key::of::<T>(key)?)
}
