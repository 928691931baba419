//! The kinds of parameter in the table, and their types in C and Fortran.
//!
//! An implementation receives them as these types, from `crate::abi`:
//!
//! | Kind | Read | `out` or `inout` | `[]` |
//! |---|---|---|---|
//! | `int`, `index` (from 1 in Fortran) | `i32` | `Out` | `Ints` |
//! | `logical` | `bool` | `Out` | `Ints` |
//! | `count`, `displ`, `bytes`, `aint`, `offset`, `bigcount`, `oldcount`, `oldaint` | `i64` | `Out` | `Ints` |
//! | `comm`, `datatype`, `file` and the other handles | `Handle<T>` | `Slot<T>` | `Handles<T>` |
//! | `buffer`; `location`, which is never copied; `boolean` | `Buffer` | `Buffer` | |
//! | `status` | `Statuses` | `Statuses` | `Statuses` |
//! | `text` | `String` | `OutText` | |
//! | `address` | | `Out` | |
//! | `attr`, `oldattr` | `Word` | `OutWord` | |
//! | `weights` | `Option<Ints>` | `Option<Ints>` | |
//! | `ranges` | `Ints` | | |
//! | `fn C_TYPE` | `Callback` | | |

/// Whether a call is the classic one or its large-count form.
#[derive(Clone, Copy, PartialEq)]
pub enum Width {
    Classic,
    Large,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Integer {
    Int,
    Aint,
    Offset,
    Count,
}

#[derive(Clone, PartialEq)]
pub enum Kind {
    Int,
    Index,
    Logical,
    /// A Fortran `LOGICAL` of any size, which C passes by its address.
    Boolean,
    Double,
    /// An integer whose type depends on the language or on the width of the call.
    Wide {
        classic: Integer,
        large: Integer,
        fortran: Integer,
    },
    /// The name of the type, without `MPI_`.
    Handle(&'static str),
    Buffer,
    Location,
    Address,
    Status,
    Text,
    /// Arrays of strings, with this many dimensions. Only calls that are not supported have them.
    Texts(usize),
    Attribute {
        fortran: Integer,
    },
    Weights,
    Ranges,
    Function(String),
    OnlyC(String),
}

pub const HANDLES: [&str; 11] =
    ["Comm", "Datatype", "Errhandler", "File", "Group", "Info", "Message", "Op", "Request", "Session", "Win"];

impl Integer {
    pub fn c(self) -> &'static str {
        match self {
            Self::Int => "int",
            Self::Aint => "MPI_Aint",
            Self::Offset => "MPI_Offset",
            Self::Count => "MPI_Count",
        }
    }

    pub fn fortran(self) -> &'static str {
        match self {
            Self::Int => "integer",
            Self::Aint => "integer(MPI_ADDRESS_KIND)",
            Self::Offset => "integer(MPI_OFFSET_KIND)",
            Self::Count => "integer(MPI_COUNT_KIND)",
        }
    }

    pub fn rust(self) -> &'static str {
        if self == Self::Int { "i32" } else { "i64" }
    }
}

impl Kind {
    pub fn named(name: &str) -> Self {
        use Integer::{Aint, Count, Int, Offset};
        let wide = |classic, large| Self::Wide { classic, large, fortran: classic };
        match name {
            "int" => Self::Int,
            "index" => Self::Index,
            "logical" => Self::Logical,
            "boolean" => Self::Boolean,
            "double" => Self::Double,
            "count" => wide(Int, Count),
            "displ" => wide(Int, Aint),
            "bytes" => wide(Aint, Count),
            "aint" => wide(Aint, Aint),
            "offset" => wide(Offset, Offset),
            "bigcount" => wide(Count, Count),
            "oldcount" => wide(Int, Int),
            "oldaint" => Self::Wide { classic: Aint, large: Aint, fortran: Int },
            "buffer" => Self::Buffer,
            "location" => Self::Location,
            "address" => Self::Address,
            "status" => Self::Status,
            "text" => Self::Text,
            "texts" => Self::Texts(1),
            "textgrid" => Self::Texts(2),
            "attr" => Self::Attribute { fortran: Aint },
            "oldattr" => Self::Attribute { fortran: Int },
            "weights" => Self::Weights,
            "ranges" => Self::Ranges,
            _ if name.starts_with('"') => Self::OnlyC(name.trim_matches('"').into()),
            _ if name.starts_with("fn ") => Self::Function(name["fn ".len()..].into()),
            _ => match HANDLES.iter().find(|handle| handle.eq_ignore_ascii_case(name)) {
                Some(handle) => Self::Handle(handle),
                None => panic!("the table names the kind `{name}`, which build/kinds.rs does not define"),
            },
        }
    }

    pub fn is_scalar(&self) -> bool {
        use Kind::{Attribute, Handle, Index, Int, Logical, Wide};
        matches!(self, Int | Index | Logical | Wide { .. } | Handle(_) | Attribute { .. })
    }

    pub fn widens(&self) -> bool {
        matches!(self, Self::Wide { classic, large, .. } if classic != large)
    }

    /// The integer type of a kind that is an integer, and `Int` for any other.
    pub fn integer(&self, width: Width, in_fortran: bool) -> Integer {
        match *self {
            Self::Wide { large, .. } if width == Width::Large => large,
            Self::Wide { fortran, .. } | Self::Attribute { fortran } if in_fortran => fortran,
            Self::Wide { classic, .. } => classic,
            Self::Attribute { .. } | Self::Address => Integer::Aint,
            // The one handle that is a pointer in C.
            Self::Handle("File") if !in_fortran => Integer::Aint,
            _ => Integer::Int,
        }
    }
}
