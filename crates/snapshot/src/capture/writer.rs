//! Builds an image: contents go straight into staging, and records gather in the manifest.

use std::fmt::{self, Write};

use arrayvec::ArrayString;
use postcard::ser_flavors::Flavor;
use rustix::io::{Errno, Result};

use crate::image::{CONTENTS_AT, Extent, Header, Record};
use crate::scratch::Table;
use crate::staging::BoundedSink;
use crate::sys::PAGE;

pub struct Writer<'w> {
    sink: BoundedSink<'w>,
    manifest: &'w mut Table<u8>,
    end: u64,
    refused: bool,
}

impl<'w> Writer<'w> {
    pub fn new(mut sink: BoundedSink<'w>, manifest: &'w mut Table<u8>) -> Result<Self> {
        manifest.clear();
        // The previous image stops being one before any of it is overwritten.
        sink.write(0, &[0; Header::LEN])?;
        Ok(Self { sink, manifest, end: CONTENTS_AT, refused: false })
    }

    pub fn record(&mut self, record: &Record) -> Result<()> {
        postcard::serialize_with_flavor(record, Append(self.manifest)).map_err(|_| Errno::NOMEM)
    }

    /// Names something that cannot come back.
    pub fn refuse(&mut self, name: fmt::Arguments) -> Result<()> {
        self.refused = true;
        let mut text = ArrayString::<1024>::new();
        // An enormous path only shortens the name.
        let _ = text.write_fmt(name);
        self.record(&Record::Unrestorable(&text))
    }

    /// Once this is true, copying contents would be wasted.
    pub fn has_refused(&self) -> bool {
        self.refused
    }

    pub fn bytes(&mut self, bytes: &[u8]) -> Result<Extent> {
        self.sink.write(self.end, bytes)?;
        Ok(self.advance(bytes.len() as u64))
    }

    /// # Safety
    /// The pages must be readable.
    pub unsafe fn pages(&mut self, address: u64, len: u64) -> Result<Extent> {
        self.align_for(len)?;
        // SAFETY: as promised.
        unsafe { self.sink.copy(self.end, address, len)? };
        Ok(self.advance(len))
    }

    /// Copies pages up to the first that cannot be read.
    pub fn readable_pages(&mut self, address: u64, len: u64) -> Result<Extent> {
        self.end = self.end.next_multiple_of(PAGE);
        let len = self.sink.copy_readable(self.end, address, len)?;
        Ok(self.advance(len))
    }

    /// A vault is not sent a block that it has at the same offset. So a long run starts at a round one, and stays there when
    /// what comes before it gains a few pages. The gap is less than a hundredth of the run.
    fn align_for(&mut self, len: u64) -> Result<()> {
        static ZEROES: [u8; PAGE as usize] = [0; _];
        let alignment = (len / 256).next_power_of_two().clamp(PAGE, 2 << 20);
        self.end = self.end.next_multiple_of(PAGE);
        while !self.end.is_multiple_of(alignment) {
            self.bytes(&ZEROES)?;
        }
        Ok(())
    }

    fn advance(&mut self, len: u64) -> Extent {
        self.end += len;
        Extent { at: self.end - len, len }
    }

    /// Returns the length of the image.
    pub fn finish(mut self) -> Result<u64> {
        self.sink.write(self.end, self.manifest)?;
        self.sink.write(0, Header::new(self.end, self.manifest).encode().as_flattened())?;
        Ok(self.end + self.manifest.len() as u64)
    }
}

struct Append<'t>(&'t mut Table<u8>);

impl Flavor for Append<'_> {
    type Output = ();

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte).map_err(|_| postcard::Error::SerializeBufferFull)
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}
