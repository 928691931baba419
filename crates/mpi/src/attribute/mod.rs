//! Values that a program caches on communicators, datatypes and windows.

pub mod calls;
mod keyval;
pub mod predefined;

use std::cell::RefCell;
use std::rc::Rc;

use keyval::Key;
pub use keyval::{CopyProxy, DeleteProxy, Keyval};

use crate::abi::{Language, Word};
use crate::error::Result;
use crate::handle::{Handle, Object};

#[derive(Clone)]
pub enum Value {
    /// Set in C, and the same in every language.
    Pointer(i64),
    /// Set in Fortran, or predefined. C gets its address, which is good as an `int *` on a little-endian machine.
    Integer(Rc<i64>),
}

impl Value {
    pub fn integer(value: i64) -> Self {
        Self::Integer(Rc::new(value))
    }

    fn new(Word { value, language }: Word) -> Self {
        if language == Language::C { Self::Pointer(value) } else { Self::integer(value) }
    }

    fn seen_from(&self, language: Language) -> i64 {
        match self {
            Self::Pointer(value) => *value,
            Self::Integer(value) if language == Language::C => Rc::as_ptr(value).expose_provenance() as i64,
            Self::Integer(value) => **value,
        }
    }
}

#[derive(Clone)]
struct Attribute {
    keyval: Key,
    value: Value,
}

#[derive(Default)]
pub struct Attributes {
    /// In the order in which they were set.
    set: RefCell<Vec<Attribute>>,
    /// Predefined values that C was given the address of.
    lent: RefCell<Vec<(i32, Value)>>,
}

impl Attributes {
    fn find(&self, keyval: &Key) -> Option<Attribute> {
        self.set.borrow().iter().find(|attribute| attribute.keyval == *keyval).cloned()
    }

    /// Deletes an attribute if it is set and its callback agrees.
    fn delete(&self, object: i32, keyval: &Key) -> Result<()> {
        if let Some(attribute) = self.find(keyval) {
            keyval.delete(object, &attribute.value)?;
            self.set.borrow_mut().retain(|attribute| attribute.keyval != *keyval);
        }
        Ok(())
    }

    fn lend(&self, key: i32, value: Value) -> Value {
        let mut lent = self.lent.borrow_mut();
        let number = value.seen_from(Language::Fortran);
        match lent.iter().find(|(known, old)| *known == key && old.seen_from(Language::Fortran) == number) {
            Some((_, old)) => old.clone(),
            None => lent.push_mut((key, value)).1.clone(),
        }
    }
}

pub trait HasAttributes: Object {
    fn attributes(&self) -> &Attributes;

    /// The value for one of C's predefined keys.
    fn predefined_attribute(&self, _key: i32) -> Option<Value> {
        None
    }
}

/// Gives a duplicate the attributes whose callbacks want to be copied.
pub fn copy_all<T: HasAttributes>(original: Handle<T>, duplicate: &T) -> Result<()> {
    let attributes = original.get()?.attributes().set.borrow().clone();
    for Attribute { keyval, value } in attributes {
        if let Some(value) = keyval.copy(original.raw(), &value)? {
            duplicate.attributes().set.borrow_mut().push(Attribute { keyval, value });
        }
    }
    Ok(())
}

/// Deletes an object's attributes, the newest first.
pub fn delete_all<T: HasAttributes>(handle: Handle<T>) -> Result<()> {
    let object = handle.get()?;
    let newest = || object.attributes().set.borrow().last().map(|attribute| attribute.keyval.clone());
    while let Some(keyval) = newest() {
        object.attributes().delete(handle.raw(), &keyval)?;
    }
    Ok(())
}
