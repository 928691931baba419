//! The key of an attribute, with the program's functions for copying and deleting its values.

use std::cell::Cell;

use super::Value;
use crate::abi::{Callback, Language, Word};
use crate::constants::{ERR_KEYVAL, KEYVAL_INVALID, SUCCESS};
use crate::error::{Result, ensure};
use crate::handle::object;

type CopyInC = unsafe extern "C" fn(i32, i32, i64, i64, *mut i64, *mut i32) -> i32;
type DeleteInC = unsafe extern "C" fn(i32, i32, i64, i64) -> i32;
type CopyInFortran =
    unsafe extern "C" fn(&mut i32, &mut i32, &mut i64, &mut i64, &mut i64, &mut i32, &mut i32);
type DeleteInFortran = unsafe extern "C" fn(&mut i32, &mut i32, &mut i64, &mut i64, &mut i32);
/// C++'s ways in. They take the program's function first, and the kind of value, where 0 is a pointer.
pub type CopyProxy = unsafe extern "C" fn(*mut u8, i32, i32, i64, i32, i64, *mut i64, *mut i32) -> i32;
pub type DeleteProxy = unsafe extern "C" fn(*mut u8, i32, i32, i32, i64, i64) -> i32;

pub struct Keyval {
    /// The handle, for callbacks, which may outlive it.
    pub key: Cell<i32>,
    copy: Callback,
    delete: Callback,
    state: Word,
    proxies: Cell<Option<(CopyProxy, DeleteProxy)>>,
}

object!(Keyval, "attribute key", KEYVAL_INVALID, ERR_KEYVAL, |_| None);

impl Keyval {
    pub fn new(copy: Callback, delete: Callback, state: Word) -> Self {
        Self { key: Cell::new(KEYVAL_INVALID), copy, delete, state, proxies: Cell::new(None) }
    }

    pub fn call_through(&self, copy: CopyProxy, delete: DeleteProxy) {
        self.proxies.set(Some((copy, delete)));
    }

    /// The value for a duplicate of `object`, if it is to have one.
    pub fn copy(&self, mut object: i32, value: &Value) -> Result<Option<Value>> {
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
                code = self.copy.function::<CopyInC>()(object, key, state, value, &mut copy, &mut keep);
            } else {
                let function = self.copy.function::<CopyInFortran>();
                function(&mut object, &mut key, &mut state, &mut value, &mut copy, &mut keep, &mut code);
            }
        }
        ensure!(code == SUCCESS, code, "The program's function for copying an attribute failed.");
        let value = if language == Language::Fortran77 { (copy as i32).into() } else { copy };
        Ok((keep != 0).then(|| Value::new(Word { value, language })))
    }

    pub fn delete(&self, mut object: i32, value: &Value) -> Result<()> {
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
                code = self.delete.function::<DeleteInC>()(object, key, value, state);
            } else {
                self.delete.function::<DeleteInFortran>()(
                    &mut object,
                    &mut key,
                    &mut value,
                    &mut state,
                    &mut code,
                );
            }
        }
        ensure!(code == SUCCESS, code, "The program's function for deleting an attribute failed.");
        Ok(())
    }
}
