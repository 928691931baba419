//! Integers and handles in the program's memory, whatever their width.

use std::marker::PhantomData;

use crate::constants::{ERR_ARG, ERR_COUNT, UNDEFINED};
use crate::error::{Result, ensure, natural};
use crate::handle::{Handle, Object};

/// An array of integers. Its length is given by another argument.
#[derive(Clone, Copy, PartialEq)]
pub struct Ints {
    address: *mut u8,
    wide: bool,
    /// Added to what is written: 1 for indices in Fortran.
    origin: u8,
}

impl Ints {
    /// # Safety
    /// `address` is null, or valid for as many integers as MPI says that this parameter has.
    pub unsafe fn of_i32(address: *mut u8) -> Self {
        Self { address, wide: false, origin: 0 }
    }

    /// # Safety
    /// As for [`Self::of_i32`].
    pub unsafe fn of_i64(address: *mut u8) -> Self {
        Self { address, wide: true, origin: 0 }
    }

    pub fn counting_from_one(self) -> Self {
        Self { origin: 1, ..self }
    }

    #[inline]
    pub fn get(self, index: usize) -> Result<i64> {
        self.check()?;
        // SAFETY: not null, so valid by the promise made when this array was made.
        Ok(unsafe {
            match self.wide {
                true => self.address.cast::<i64>().add(index).read_unaligned(),
                false => self.address.cast::<i32>().add(index).read_unaligned().into(),
            }
        })
    }

    /// The first `count` integers.
    pub fn read(self, count: impl TryInto<i64>) -> Result<Vec<i64>> {
        let count = natural(count.try_into().unwrap_or(-1), ERR_COUNT, "The length of an array")?;
        (0..count).map(|index| self.get(index)).collect()
    }

    /// Writes `value`, or `MPI_UNDEFINED` if it does not fit, as the standard asks.
    #[inline]
    pub fn set(self, index: usize, value: impl TryInto<i64>) -> Result<()> {
        let undefined = i64::from(UNDEFINED);
        let fits = |&value: &i64| self.wide || i32::try_from(value).is_ok();
        let value = value.try_into().ok().filter(fits).unwrap_or(undefined);
        self.set_wrapping(index, if value == undefined { value } else { value + i64::from(self.origin) })
    }

    pub fn write(self, values: impl IntoIterator<Item: TryInto<i64>>) -> Result<()> {
        values.into_iter().enumerate().try_for_each(|(index, value)| self.set(index, value))
    }

    #[inline]
    fn set_wrapping(self, index: usize, value: i64) -> Result<()> {
        self.check()?;
        // SAFETY: not null, so valid by the promise made when this array was made.
        unsafe {
            match self.wide {
                true => self.address.cast::<i64>().add(index).write_unaligned(value),
                false => self.address.cast::<i32>().add(index).write_unaligned(value as i32),
            }
        }
        Ok(())
    }

    #[inline]
    fn check(self) -> Result<()> {
        ensure!(!self.address.is_null(), ERR_ARG, "An argument is a null pointer.");
        Ok(())
    }
}

/// One integer that a call writes.
#[derive(Clone, Copy)]
pub struct Out(Ints);

impl Out {
    pub fn new(ints: Ints) -> Self {
        Self(ints)
    }

    pub fn get(self) -> Result<i64> {
        self.0.get(0)
    }

    /// Writes `value`, or `MPI_UNDEFINED` if it does not fit.
    #[inline]
    pub fn set(self, value: impl TryInto<i64>) -> Result<()> {
        self.0.set(0, value)
    }

    /// Writes as many of the low bits as fit.
    pub fn set_wrapping(self, value: i64) -> Result<()> {
        self.0.set_wrapping(0, value)
    }
}

/// An array of handles.
pub struct Handles<T>(Ints, PhantomData<T>);

impl<T> Handles<T> {
    pub fn new(ints: Ints) -> Self {
        Self(ints, PhantomData)
    }

    #[inline]
    pub fn get(&self, index: usize) -> Result<Handle<T>> {
        Ok(Handle::new(self.0.get(index)? as i32))
    }

    #[inline]
    pub fn set(&self, index: usize, handle: Handle<T>) -> Result<()> {
        self.0.set_wrapping(index, handle.raw().into())
    }
}

impl<T> PartialEq for Handles<T> {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0
    }
}

/// One handle that a call writes.
pub struct Slot<T>(Handles<T>);

impl<T> Slot<T> {
    pub fn new(ints: Ints) -> Self {
        Self(Handles::new(ints))
    }

    pub fn handle(&self) -> Result<Handle<T>> {
        self.0.get(0)
    }

    pub fn set(&self, handle: Handle<T>) -> Result<()> {
        self.0.set(0, handle)
    }

    pub fn as_array(&self) -> &Handles<T> {
        &self.0
    }
}

impl<T: Object> Slot<T> {
    /// Gives the program a handle to a new object.
    pub fn create(&self, object: T) -> Result<()> {
        self.set(Handle::insert(object.into()))
    }

    /// Takes back the program's handle. The object lives on while anything else uses it.
    pub fn free(&self) -> Result<()> {
        self.handle()?.release()?;
        self.set(Handle::NULL)
    }
}
