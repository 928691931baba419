//! The datatypes that MPI names, and those that are chosen by precision.

use std::rc::Rc;

use super::{Argument, Datatype, Element, Shape};
use crate::abi::Slot;
use crate::constants::*;
use crate::error::{Result, bail};
use crate::global::Global;
use crate::handle::Handle;

/// MPICH's extension `MPIX_C_FLOAT16`, which mpi4py uses for NumPy's halves.
const FLOAT16: i32 = 0x4c00_0246;
/// `MPIX_BFLOAT16`, in MPICH and in Intel MPI.
const BFLOAT16: i32 = 0x4c00_024c;
const INTEL_BFLOAT16: i32 = 0x4c00_0247;
const EXTENSIONS: [(i32, &str); 3] =
    [(FLOAT16, "MPIX_C_FLOAT16"), (BFLOAT16, "MPIX_BFLOAT16"), (INTEL_BFLOAT16, "MPIX_C_BF16")];

/// The same arguments must give the same handle. Each entry is the combiner and its arguments.
type Precision = (i32, Vec<i32>);
static BY_PRECISION: Global<Vec<(Precision, Handle<Datatype>)>> = Global::new(Vec::new());

fn element(raw: i32) -> Option<Element> {
    Some(match raw {
        BYTE | PACKED => Element::Byte,
        C_BOOL | CXX_BOOL | LOGICAL1 => Element::Bool,
        LOGICAL | LOGICAL4 => Element::Logical,
        CHAR | SIGNED_CHAR | CHARACTER | INT8_T | INTEGER1 => Element::I8,
        SHORT | INT16_T | INTEGER2 | LOGICAL2 => Element::I16,
        INT | INT32_T | INTEGER | INTEGER4 => Element::I32,
        WCHAR => Element::WideChar,
        LONG_LONG | INT64_T | INTEGER8 | LOGICAL8 | AINT | OFFSET | COUNT => Element::I64,
        INTEGER16 | LOGICAL16 => Element::I128,
        UNSIGNED_CHAR | UINT8_T => Element::U8,
        UNSIGNED_SHORT | UINT16_T => Element::U16,
        UNSIGNED | UINT32_T => Element::U32,
        UNSIGNED_LONG_LONG | UINT64_T => Element::U64,
        LONG => Element::Long,
        UNSIGNED_LONG => Element::UnsignedLong,
        FLOAT16 | REAL2 => Element::F16,
        BFLOAT16 | INTEL_BFLOAT16 => Element::BF16,
        COMPLEX4 => Element::ComplexF16,
        FLOAT | REAL | REAL4 => Element::F32,
        DOUBLE | DOUBLE_PRECISION | REAL8 => Element::F64,
        LONG_DOUBLE => Element::LONG_DOUBLE,
        REAL16 => Element::F128,
        C_FLOAT_COMPLEX | CXX_FLOAT_COMPLEX | COMPLEX | COMPLEX8 => Element::ComplexF32,
        C_DOUBLE_COMPLEX | CXX_DOUBLE_COMPLEX | DOUBLE_COMPLEX | COMPLEX16 => Element::ComplexF64,
        C_LONG_DOUBLE_COMPLEX | CXX_LONG_DOUBLE_COMPLEX => Element::COMPLEX_LONG_DOUBLE,
        COMPLEX32 => Element::ComplexF128,
        _ => return None,
    })
}

fn pair(value: Element, index: Element) -> Shape {
    let offset = value.size().next_multiple_of(index.size());
    Shape::joined(&[Shape::of(value), Shape::of(index).shifted(offset as i64)]).padded()
}

pub fn named(raw: i32) -> Option<Datatype> {
    let shape = match raw {
        LB => Shape::marker(Some(0), None),
        UB => Shape::marker(None, Some(0)),
        FLOAT_INT => pair(Element::F32, Element::I32),
        DOUBLE_INT => pair(Element::F64, Element::I32),
        LONG_DOUBLE_INT => pair(Element::LONG_DOUBLE, Element::I32),
        LONG_INT => pair(Element::Long, Element::I32),
        SHORT_INT => pair(Element::I16, Element::I32),
        PAIR_2INT | PAIR_2INTEGER => pair(Element::I32, Element::I32),
        PAIR_2REAL => pair(Element::F32, Element::F32),
        PAIR_2DOUBLE_PRECISION => pair(Element::F64, Element::F64),
        _ => Shape::of(element(raw)?),
    };
    let datatype = Datatype::new(shape, COMBINER_NAMED, Vec::new(), Vec::new());
    datatype.committed.set(true);
    let mut names = DATATYPE_NAMES.iter().chain(&EXTENSIONS);
    datatype.name.replace(names.find(|(value, _)| *value == raw)?.1.into());
    Some(datatype)
}

fn by_precision(element: Option<Element>, precision: Precision, out: Slot<Datatype>) -> Result<()> {
    let Some(element) = element else {
        bail!(ERR_ARG, "No Fortran type has the precision and range {:?}.", precision.1);
    };
    out.set(BY_PRECISION.with(|made| {
        if let Some((_, handle)) = made.iter().find(|(known, _)| *known == precision) {
            return *handle;
        }
        let arguments = precision.1.iter().map(|&value| Argument::Int(value.into())).collect();
        let datatype = Datatype::new(Shape::of(element), precision.0, arguments, Vec::new());
        datatype.committed.set(true);
        made.push_mut((precision, Handle::insert(Rc::new(datatype)))).1
    }))
}

/// What gfortran's `selected_real_kind` chooses, as a real and as a complex element.
fn selected_real(digits: i32, range: i32) -> Option<(Element, Element)> {
    let kinds = [
        (6, 37, (Element::F32, Element::ComplexF32)),
        (15, 307, (Element::F64, Element::ComplexF64)),
        (18, 4931, (Element::LONG_DOUBLE, Element::COMPLEX_LONG_DOUBLE)),
        (33, 4931, (Element::F128, Element::ComplexF128)),
    ];
    kinds.into_iter().find(|kind| digits <= kind.0 && range <= kind.1).map(|kind| kind.2)
}

pub fn type_create_f90_integer(range: i32, out: Slot<Datatype>) -> Result<()> {
    let kinds = [(2, Element::I8), (4, Element::I16), (9, Element::I32), (18, Element::I64)];
    let element = kinds.into_iter().find(|kind| range <= kind.0).map(|kind| kind.1);
    by_precision(element, (COMBINER_F90_INTEGER, vec![range]), out)
}

pub fn type_create_f90_real(digits: i32, range: i32, out: Slot<Datatype>) -> Result<()> {
    let element = selected_real(digits, range).map(|(real, _)| real);
    by_precision(element, (COMBINER_F90_REAL, vec![digits, range]), out)
}

pub fn type_create_f90_complex(digits: i32, range: i32, out: Slot<Datatype>) -> Result<()> {
    let element = selected_real(digits, range).map(|(_, complex)| complex);
    by_precision(element, (COMBINER_F90_COMPLEX, vec![digits, range]), out)
}

pub fn type_match_size(class: i32, size: i32, out: Slot<Datatype>) -> Result<()> {
    let candidates: &[i32] = match class {
        TYPECLASS_INTEGER => &[INTEGER1, INTEGER2, INTEGER4, INTEGER8],
        TYPECLASS_REAL => &[REAL4, REAL8, REAL16],
        TYPECLASS_COMPLEX => &[COMPLEX8, COMPLEX16, COMPLEX32],
        _ => bail!(ERR_ARG, "{class} is not a class of types."),
    };
    match candidates.iter().find(|&&raw| element(raw).is_some_and(|element| element.size() as i32 == size)) {
        Some(&raw) => out.set(Handle::new(raw)),
        None => bail!(ERR_ARG, "No type of this class has {size} bytes."),
    }
}

/// Only the pairs that MPI names can be reduced, so any other is null.
pub fn type_get_value_index(
    value: Handle<Datatype>,
    index: Handle<Datatype>,
    out: Slot<Datatype>,
) -> Result<()> {
    value.get().and(index.get())?;
    out.set(Handle::new(match (value.raw(), index.raw()) {
        (FLOAT, INT) => FLOAT_INT,
        (DOUBLE, INT) => DOUBLE_INT,
        (LONG_DOUBLE, INT) => LONG_DOUBLE_INT,
        (LONG, INT) => LONG_INT,
        (SHORT, INT) => SHORT_INT,
        (INT, INT) => PAIR_2INT,
        (INTEGER, INTEGER) => PAIR_2INTEGER,
        (REAL, REAL) => PAIR_2REAL,
        (DOUBLE_PRECISION, DOUBLE_PRECISION) => PAIR_2DOUBLE_PRECISION,
        _ => DATATYPE_NULL,
    }))
}
