//! The integers by which a program names objects. As in MPICH:
//!
//! ```text
//!  31   30   29      26  25                    0
//!  | class |   kind    |         index         |    class: 00 null, 01 predefined, 10 made by the program
//! ```

use std::marker::PhantomData;
use std::rc::Rc;

use crate::error::{Error, Result, ensure};
use crate::global::Global;

const MADE: i32 = i32::MIN;
pub const KIND: i32 = 0xf << 26;
const INDEX: i32 = (1 << 26) - 1;
/// A predefined handle is known by its low byte. Datatypes keep their size in the next.
const PREDEFINED_ENTRIES: usize = 256;
/// A few predefined datatypes, such as `MPI_DOUBLE_INT`, have the first handles of the made class.
const FIRST_MADE_ENTRY: usize = PREDEFINED_ENTRIES + 16;

/// Something that a handle can name. Implement it with [`object!`].
pub trait Object: Sized + 'static {
    const NULL: i32;
    const NOUN: &'static str;
    /// The error class for a bad handle.
    const CLASS: i32;

    fn registry() -> &'static Global<Registry<Self>>;

    /// Makes a predefined object when it is first used.
    fn predefined(raw: i32) -> Option<Self>;
}

macro_rules! object {
    ($type:ty, $noun:literal, $null:expr, $class:expr, $predefined:expr) => {
        impl $crate::handle::Object for $type {
            const NULL: i32 = $null;
            const NOUN: &'static str = $noun;
            const CLASS: i32 = $class;

            #[inline]
            fn registry() -> &'static $crate::global::Global<$crate::handle::Registry<Self>> {
                static REGISTRY: $crate::global::Global<$crate::handle::Registry<$type>> =
                    $crate::global::Global::new($crate::handle::Registry::EMPTY);
                &REGISTRY
            }

            fn predefined(raw: i32) -> Option<Self> {
                $predefined(raw)
            }
        }
    };
}
pub(crate) use object;

pub struct Registry<T> {
    entries: Vec<Option<Entry<T>>>,
    vacant: Vec<usize>,
}

struct Entry<T> {
    raw: i32,
    object: Rc<T>,
    /// How many times the program must free the handle.
    copies: usize,
}

impl<T> Registry<T> {
    pub const EMPTY: Self = Self { entries: Vec::new(), vacant: Vec::new() };

    #[inline]
    fn find(&mut self, raw: i32) -> Option<&mut Entry<T>> {
        self.entries.get_mut(position(raw))?.as_mut().filter(|entry| entry.raw == raw)
    }

    fn place(&mut self, raw: i32, object: Rc<T>) {
        let position = position(raw);
        if self.entries.len() <= position {
            self.entries.resize_with(position + 1, || None);
        }
        self.entries[position] = Some(Entry { raw, object, copies: 1 });
    }
}

#[inline]
fn position(raw: i32) -> usize {
    if raw < 0 { PREDEFINED_ENTRIES + (raw & INDEX) as usize } else { raw as usize % PREDEFINED_ENTRIES }
}

/// Whatever integer the program passed for a `T`. It may name nothing.
pub struct Handle<T>(i32, PhantomData<T>);

impl<T> Clone for Handle<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Handle<T> {}

impl<T> PartialEq for Handle<T> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

impl<T> Handle<T> {
    pub const fn new(raw: i32) -> Self {
        Self(raw, PhantomData)
    }

    pub const fn raw(self) -> i32 {
        self.0
    }
}

impl<T: Object> Handle<T> {
    pub const NULL: Self = Self::new(T::NULL);

    pub fn is_null(self) -> bool {
        self.0 == T::NULL
    }

    pub fn index_if_made(self) -> Option<usize> {
        (self.0 & !INDEX == MADE | T::NULL).then_some((self.0 & INDEX) as usize)
    }

    pub fn is_predefined(self) -> bool {
        position(self.0) < FIRST_MADE_ENTRY
    }

    #[inline]
    pub fn get(self) -> Result<Rc<T>> {
        match T::registry().with(|registry| registry.find(self.0).map(|entry| entry.object.clone())) {
            Some(object) => Ok(object),
            None => self.get_for_first_time(),
        }
    }

    #[cold]
    fn get_for_first_time(self) -> Result<Rc<T>> {
        let object = Rc::new(T::predefined(self.0).ok_or_else(|| self.invalid())?);
        T::registry().with(|registry| registry.place(self.0, object.clone()));
        Ok(object)
    }

    pub fn invalid(self) -> Error {
        let detail = match self.is_null() {
            true => format!("The {} is the null handle.", T::NOUN),
            false => format!("{:#010x} names no {}. It was freed, or never made.", self.0, T::NOUN),
        };
        Error::new(T::CLASS, detail)
    }

    /// A handle to an object that has none yet.
    pub fn insert(object: Rc<T>) -> Self {
        T::registry().with(|registry| {
            let position = registry.vacant.pop().unwrap_or(registry.entries.len().max(FIRST_MADE_ENTRY));
            let index = position - PREDEFINED_ENTRIES;
            assert!(index <= INDEX as usize, "the program has leaked {index} {} handles", T::NOUN);
            let raw = MADE | T::NULL | index as i32;
            registry.place(raw, object);
            Self::new(raw)
        })
    }

    /// Another copy of an object's handle, which the program must free too.
    pub fn share(object: &Rc<T>) -> Self {
        let existing = T::registry().with(|registry| {
            let entry =
                registry.entries.iter_mut().flatten().find(|entry| Rc::ptr_eq(&entry.object, object))?;
            entry.copies += 1;
            Some(Self::new(entry.raw))
        });
        existing.unwrap_or_else(|| Self::insert(object.clone()))
    }

    /// Another copy of a handle that names an object.
    pub fn retain(self) -> Self {
        T::registry().with(|registry| registry.find(self.0).into_iter().for_each(|entry| entry.copies += 1));
        self
    }

    pub fn is_last_copy(self) -> bool {
        T::registry().with(|registry| registry.find(self.0).is_some_and(|entry| entry.copies == 1))
    }

    /// Frees one copy of the handle.
    pub fn release(self) -> Result<()> {
        let _dropped_outside_the_registry = self.get()?;
        ensure!(!self.is_predefined(), T::CLASS, "A predefined {} cannot be freed.", T::NOUN);
        T::registry().with(|registry| match registry.find(self.0) {
            Some(entry) if entry.copies > 1 => entry.copies -= 1,
            _ => {
                registry.entries[position(self.0)] = None;
                registry.vacant.push(position(self.0));
            }
        });
        Ok(())
    }
}

/// A handle is the same integer in every language.
pub fn to_integer<T>(handle: Handle<T>) -> i32 {
    handle.raw()
}

pub fn from_integer(handle: i32) -> i32 {
    handle
}
