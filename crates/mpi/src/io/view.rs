//! The part of a file that a rank sees, and the form that data has there.

use std::ops::ControlFlow;
use std::rc::Rc;

use super::tiling::Tiling;
use super::{File, together};
use crate::abi::{Out, OutText, Slot};
use crate::constants::*;
use crate::datatype::{Data, Datatype, Shape, external, portable};
use crate::error::{Error, Result, ensure, natural};
use crate::handle::Handle;
use crate::info::Info;

type Type = Handle<Datatype>;

const REPRESENTATIONS: [&str; 3] = ["native", "internal", "external32"];

pub struct View {
    pub(super) tiling: Tiling,
    displacement: i64,
    elementary: Rc<Datatype>,
    filetype: Rc<Datatype>,
    /// Those two, with the sizes that their elements have in the file.
    stored: [Rc<Datatype>; 2],
    representation: &'static str,
}

impl View {
    pub(super) fn of_bytes() -> Self {
        Self::new(0, Type::new(BYTE), Type::new(BYTE), "native").expect("MPI_BYTE makes a view")
    }

    fn new(displacement: i64, elementary: Type, filetype: Type, name: &str) -> Result<Self> {
        natural(displacement, ERR_ARG, "The displacement")?;
        let (elementary, filetype) = (Datatype::committed(elementary)?, Datatype::committed(filetype)?);
        let (unit, size) = (elementary.shape.size, filetype.shape.size);
        ensure!(
            size.is_multiple_of(unit),
            ERR_TYPE,
            "A file type of {size} bytes is not made of elementary types of {unit}."
        );
        let representation = REPRESENTATIONS.into_iter().find(|known| known.eq_ignore_ascii_case(name));
        let representation = representation.ok_or_else(|| {
            let detail = format!("The representation is `{name}`. Use one of {REPRESENTATIONS:?}.");
            Error::new(ERR_UNSUPPORTED_DATAREP, detail)
        })?;
        let stored = [stored(&elementary, representation)?, stored(&filetype, representation)?];
        let tiling = Tiling::new(displacement, &stored[1].shape);
        Ok(Self { tiling, displacement, elementary, filetype, stored, representation })
    }

    pub(super) fn is_external(&self) -> bool {
        self.representation == "external32"
    }

    pub(super) fn has_gaps(&self) -> bool {
        self.stored[1].shape.extent() != self.stored[1].shape.size as i64
    }

    /// The bytes that an offset of one stands for.
    pub(super) fn unit(&self) -> u64 {
        self.stored[0].shape.size.max(1) as u64
    }

    /// The position in the tiling of `offset` elementary types.
    pub(super) fn position(&self, offset: u64) -> Result<u64> {
        let position = offset.checked_mul(self.unit()).filter(|&position| position <= i64::MAX as u64);
        position.ok_or_else(|| Error::new(ERR_ARG, format!("The offset {offset} is beyond any file.")))
    }

    /// How many elementary types `data` is, if it can go through this view.
    pub(super) fn items_in(&self, data: &Data) -> Result<u64> {
        let (len, unit) = (self.len_in_file(data, data.len() as u64), self.unit());
        ensure!(
            len.is_multiple_of(unit),
            ERR_TYPE,
            "{len} bytes are not a whole number of the view's elementary types, which have {unit}."
        );
        Ok(len / unit)
    }

    fn shortens(&self, shape: &Shape) -> bool {
        self.is_external() && external::size(&shape.signature) != shape.size
    }

    /// How many bytes of the file the first `len` of `data` take.
    pub(super) fn len_in_file(&self, data: &Data, len: u64) -> u64 {
        let shape = &data.datatype().shape;
        if self.shortens(shape) { external::len_in_file(&shape.signature, len) } else { len }
    }

    /// How many bytes of `data` the first `len` from the file fill.
    pub(super) fn len_in_memory(&self, data: &Data, len: u64) -> u64 {
        let shape = &data.datatype().shape;
        if self.shortens(shape) { external::len_in_memory(&shape.signature, len) } else { len }
    }

    pub(super) fn byte_offset(&self, offset: u64) -> Result<u64> {
        Ok(self.tiling.locate(self.position(offset)?))
    }
}

fn stored(datatype: &Rc<Datatype>, representation: &str) -> Result<Rc<Datatype>> {
    if representation == "external32" { portable::in_file(datatype) } else { Ok(datatype.clone()) }
}

/// MPI wants a view's blocks to rise from zero, and not to overlap in a file that may be written.
fn check_order(shape: &Shape, mode: i32) -> Result<()> {
    let mut earliest = 0;
    let order = shape.layout.each_run(0, 1, 0, &mut |run| {
        let step = if mode & MODE_RDONLY == 0 { run.len as i64 } else { 0 };
        if run.offset < earliest || (run.times > 1 && run.stride < step) {
            return ControlFlow::Break(());
        }
        earliest = run.offset + (run.times as i64 - 1) * run.stride + step;
        ControlFlow::Continue(())
    });
    ensure!(
        order.is_continue(),
        ERR_IO,
        "The displacements in a view may not be negative or fall, and may overlap only if the file is read-only."
    );
    Ok(())
}

pub fn file_set_view(
    file: Handle<File>,
    mut displacement: i64,
    elementary: Type,
    filetype: Type,
    representation: String,
    hints: Handle<Info>,
) -> Result<()> {
    let file = file.get()?;
    if displacement == DISPLACEMENT_CURRENT && file.mode & MODE_SEQUENTIAL != 0 {
        displacement = file.view.borrow().byte_offset(file.shared_pointer.agree(&file.comm)?)? as i64;
    }
    let view = file.hints.update(hints).and(View::new(displacement, elementary, filetype, &representation));
    let view = view.and_then(|view| {
        check_order(&view.elementary.shape, file.mode)?;
        check_order(&view.filetype.shape, file.mode).map(|()| view)
    });
    file.view.replace(together(&file.comm, view)?);
    file.own_pointer.set(0);
    file.shared_pointer.set(0);
    Ok(())
}

pub fn file_get_view(
    file: Handle<File>,
    displacement: Out,
    elementary: Slot<Datatype>,
    filetype: Slot<Datatype>,
    representation: OutText,
) -> Result<()> {
    let file = file.get()?;
    let view = file.view.borrow();
    displacement.set(view.displacement)?;
    representation.set(view.representation, MAX_DATAREP_STRING as usize - 1)?;
    elementary.set(Handle::share(&view.elementary))?;
    filetype.set(Handle::share(&view.filetype))
}

pub fn file_get_type_extent(file: Handle<File>, datatype: Type, extent: Out) -> Result<()> {
    extent.set(stored(&datatype.get()?, file.get()?.view.borrow().representation)?.shape.extent())
}

pub fn file_get_byte_offset(file: Handle<File>, offset: i64, byte: Out) -> Result<()> {
    byte.set(file.get()?.view.borrow().byte_offset(natural(offset, ERR_ARG, "The offset")? as u64)?)
}
