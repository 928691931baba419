//! The basic values that datatypes are made of.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Element {
    Byte,
    Bool,
    /// Fortran's, of four bytes.
    Logical,
    I8,
    I16,
    I32,
    I64,
    I128,
    U8,
    U16,
    U32,
    U64,
    /// Apart from the other 64-bit integers because `external32` gives them four bytes.
    Long,
    UnsignedLong,
    /// Apart from `I32` because `external32` gives it two bytes.
    WideChar,
    F16,
    /// The upper half of an `F32`.
    BF16,
    F32,
    F64,
    /// x87's 80 bits, in 16 bytes.
    F80,
    F128,
    ComplexF16,
    ComplexF32,
    ComplexF64,
    ComplexF80,
    ComplexF128,
}

impl Element {
    pub const LONG_DOUBLE: Self = if cfg!(target_arch = "x86_64") { Self::F80 } else { Self::F128 };
    pub const COMPLEX_LONG_DOUBLE: Self =
        if cfg!(target_arch = "x86_64") { Self::ComplexF80 } else { Self::ComplexF128 };

    pub fn size(self) -> usize {
        match self {
            Self::Byte | Self::Bool | Self::I8 | Self::U8 => 1,
            Self::I16 | Self::U16 | Self::F16 | Self::BF16 => 2,
            Self::Logical | Self::I32 | Self::U32 | Self::WideChar | Self::F32 | Self::ComplexF16 => 4,
            Self::I64 | Self::U64 | Self::Long | Self::UnsignedLong | Self::F64 | Self::ComplexF32 => 8,
            Self::I128 | Self::F80 | Self::F128 | Self::ComplexF64 => 16,
            Self::ComplexF80 | Self::ComplexF128 => 32,
        }
    }

    pub fn is_real(self) -> bool {
        matches!(self, Self::F16 | Self::BF16 | Self::F32 | Self::F64 | Self::F80 | Self::F128)
    }

    /// The type of a complex number's two parts, and any other element itself.
    pub fn part(self) -> Self {
        match self {
            Self::ComplexF16 => Self::F16,
            Self::ComplexF32 => Self::F32,
            Self::ComplexF64 => Self::F64,
            Self::ComplexF80 => Self::F80,
            Self::ComplexF128 => Self::F128,
            other => other,
        }
    }
}
