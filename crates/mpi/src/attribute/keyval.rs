//! The key of an attribute, with the program's functions for copying and deleting its values.

use std::cell::Cell;
use std::ops::Deref;
use std::rc::Rc;

use super::Value;
use crate::abi::{Callback, Language, Word};
use crate::constants::{ERR_KEYVAL, KEYVAL_INVALID, SUCCESS};
use crate::error::{Result, ensure};
use crate::handle::{Handle, Object, object};

type CopyInC = unsafe extern "C" fn(i64, i32, i64, i64, *mut i64, *mut i32) -> i32;
type DeleteInC = unsafe extern "C" fn(i64, i32, i64, i64) -> i32;
type CopyInFortran =
    unsafe extern "C" fn(&mut i64, &mut i32, &mut i64, &mut i64, &mut i64, &mut i32, &mut i32);
type DeleteInFortran = unsafe extern "C" fn(&mut i64, &mut i32, &mut i64, &mut i64, &mut i32);
/// C++'s ways in. They take the program's function first, and the kind of value, where 0 is a pointer.
pub type CopyProxy = unsafe extern "C" fn(*mut u8, i32, i32, i64, i32, i64, *mut i64, *mut i32) -> i32;
pub type DeleteProxy = unsafe extern "C" fn(*mut u8, i32, i32, i32, i64, i64) -> i32;

pub struct Keyval {
    /// The handle, for callbacks.
    key: Cell<i32>,
    /// What its attributes are set on.
    noun: &'static str,
    is_freed: Cell<bool>,
    copy: Callback,
    delete: Callback,
    state: Word,
    proxies: Cell<Option<(CopyProxy, DeleteProxy)>>,
}

object!(Keyval, "attribute key", KEYVAL_INVALID, ERR_KEYVAL, |_| None);

/// A copy of a keyval's handle. Every attribute has one, so the handle stays valid after the program has
/// freed it, until the last attribute is deleted.
pub struct Key(Rc<Keyval>);

impl Key {
    /// The key, if it was made for a `T`.
    pub fn of<T: Object>(raw: i32) -> Result<Self> {
        let handle = Handle::<Keyval>::new(raw);
        let keyval = handle.get()?;
        ensure!(
            keyval.noun == T::NOUN,
            ERR_KEYVAL,
            "The key was made for a {}, not a {}.",
            keyval.noun,
            T::NOUN
        );
        handle.retain();
        Ok(Self(keyval))
    }

    /// Gives up the program's own copy. Doing so again has no effect, since delete callbacks often do.
    pub fn free(&self) -> Result<()> {
        if self.is_freed.replace(true) { Ok(()) } else { self.handle().release() }
    }

    fn handle(&self) -> Handle<Keyval> {
        Handle::new(self.key.get())
    }
}

impl Deref for Key {
    type Target = Keyval;

    fn deref(&self) -> &Keyval {
        &self.0
    }
}

impl PartialEq for Key {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl Clone for Key {
    fn clone(&self) -> Self {
        self.handle().retain();
        Self(self.0.clone())
    }
}

impl Drop for Key {
    fn drop(&mut self) {
        self.handle().release().expect("a key is a copy of its handle");
    }
}

impl Keyval {
    /// The handle of a new keyval for attributes of a `T`.
    pub fn create<T: Object>(copy: Callback, delete: Callback, state: Word) -> i32 {
        let (key, is_freed, proxies) = Default::default();
        let keyval = Rc::new(Self { key, noun: T::NOUN, is_freed, copy, delete, state, proxies });
        keyval.key.set(Handle::insert(keyval.clone()).raw());
        keyval.key.get()
    }

    pub fn call_through(&self, copy: CopyProxy, delete: DeleteProxy) {
        self.proxies.set(Some((copy, delete)));
    }

    /// The value for a duplicate of `object`, if it is to have one.
    pub fn copy(&self, object: i32, value: &Value) -> Result<Option<Value>> {
        if self.copy.is_null() {
            return Ok(None);
        }
        let Word { value: mut state, language } = self.state;
        let (mut key, mut value) = (self.key.get(), value.seen_from(language));
        let (mut copy, mut keep, mut code) = (0, 0, SUCCESS);
        // SAFETY: not null, and these are the signatures that MPI gives the callback. A default integer
        // is the first half of a wide one on a little-endian machine.
        unsafe {
            if let Some((proxy, _)) = self.proxies.get() {
                code = proxy(self.copy.address(), object, key, state, 0, value, &mut copy, &mut keep);
            } else if language == Language::C {
                code = self.copy.function::<CopyInC>()(
                    self.copy.show(object),
                    key,
                    state,
                    value,
                    &mut copy,
                    &mut keep,
                );
            } else {
                let function = self.copy.function::<CopyInFortran>();
                function(
                    &mut self.copy.show(object),
                    &mut key,
                    &mut state,
                    &mut value,
                    &mut copy,
                    &mut keep,
                    &mut code,
                );
            }
        }
        ensure!(
            code == SUCCESS,
            self.copy.take_code(code),
            "The program's function for copying an attribute failed."
        );
        let value = if language == Language::Fortran77 { (copy as i32).into() } else { copy };
        Ok((keep != 0).then(|| Value::new(Word { value, language })))
    }

    pub fn delete(&self, object: i32, value: &Value) -> Result<()> {
        if self.delete.is_null() {
            return Ok(());
        }
        let Word { value: mut state, language } = self.state;
        let (mut key, mut value, mut code) = (self.key.get(), value.seen_from(language), SUCCESS);
        // SAFETY: as in `copy`.
        unsafe {
            if let Some((_, proxy)) = self.proxies.get() {
                code = proxy(self.delete.address(), object, key, 0, value, state);
            } else if language == Language::C {
                code = self.delete.function::<DeleteInC>()(self.delete.show(object), key, value, state);
            } else {
                self.delete.function::<DeleteInFortran>()(
                    &mut self.delete.show(object),
                    &mut key,
                    &mut value,
                    &mut state,
                    &mut code,
                );
            }
        }
        ensure!(
            code == SUCCESS,
            self.delete.take_code(code),
            "The program's function for deleting an attribute failed."
        );
        Ok(())
    }
}
