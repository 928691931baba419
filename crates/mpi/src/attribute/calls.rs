//! The attribute calls, which are the same for every kind of object.

use std::rc::Rc;

use super::{Attribute, HasAttributes, Keyval, Value};
use crate::abi::{Callback, Out, OutWord, Word};
use crate::constants::{APPNUM, KEYVAL_INVALID, TAG_UB, WIN_BASE, WIN_MODEL};
use crate::error::Result;
use crate::handle::Handle;

pub fn create_keyval(copy: Callback, delete: Callback, key: Out, state: Word) -> Result<()> {
    let keyval = Rc::new(Keyval::new(copy, delete, state));
    keyval.key.set(Handle::insert(keyval.clone()).raw());
    key.set(keyval.key.get())
}

pub fn free_keyval(key: Out) -> Result<()> {
    Handle::<Keyval>::new(key.get()? as i32).release()?;
    key.set(KEYVAL_INVALID)
}

pub fn set_attr<T: HasAttributes>(handle: Handle<T>, key: i32, value: Word) -> Result<()> {
    let (object, keyval) = (handle.get()?, Handle::new(key).get()?);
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
        object.attributes().find(&Handle::new(key).get()?).map(|attribute| attribute.value)
    };
    found.set(value.is_some())?;
    value.map_or(Ok(()), |value| out.out.set_wrapping(value.seen_from(out.language)))
}

pub fn delete_attr<T: HasAttributes>(handle: Handle<T>, key: i32) -> Result<()> {
    handle.get()?.attributes().delete(handle.raw(), &Handle::new(key).get()?)
}
