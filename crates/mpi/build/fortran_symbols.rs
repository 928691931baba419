//! Writes what a compiled Fortran module would hold: operators, constants and `MPI_Sizeof`.
//!
//! The library defines these under gfortran's names for them. So it is built without a Fortran
//! compiler, and serves programs compiled with either MPICH's modules or ours.

use crate::constants::Constant;
use crate::emit;
use crate::exports::{export, fortran_manglings};
use crate::kinds::{HANDLES, Kind};

/// The types that `MPI_Sizeof` takes: a name, the Fortran type and its size.
pub const SIZEOFS: [(&str, &str, u32); 12] = [
    ("character", "character", 1),
    ("logical", "logical", 4),
    ("xint8", "integer(1)", 1),
    ("xint16", "integer(2)", 2),
    ("xint32", "integer(4)", 4),
    ("xint64", "integer(8)", 8),
    ("xreal32", "real(4)", 4),
    ("xreal64", "real(8)", 8),
    ("xreal128", "real(16)", 16),
    ("xcomplex32", "complex(4)", 8),
    ("xcomplex64", "complex(8)", 16),
    ("xcomplex128", "complex(16)", 32),
];

/// The same in MPICH's module `mpi`.
const OLD_SIZEOFS: [(&str, u32); 9] =
    [("ch", 1), ("cx", 8), ("d", 8), ("i", 4), ("i1", 1), ("i2", 2), ("i8", 8), ("l", 4), ("r", 4)];

/// The predefined attribute callbacks, and the functions of `crate::attribute::predefined` behind them.
const CALLBACKS: [(&str, &str); 3] =
    [("dup_fn", "duplicate"), ("null_copy_fn", "drop_copy"), ("null_delete_fn", "delete_nothing")];

pub fn rust(constants: &[Constant]) -> String {
    let mut text = String::new();
    for Constant { name, value, .. } in constants.iter().filter(|c| matches!(c.kind, Kind::Handle(_))) {
        emit!(text, "#[unsafe(no_mangle)]");
        emit!(text, "static __mpi_f08_compile_constants_MOD_mpi_{}: i32 = {value};", name.to_lowercase());
    }
    for handle in HANDLES.map(str::to_lowercase) {
        operators(&mut text, &handle);
    }
    // The second is the module of MPICH's that `use mpi` takes its types from.
    for module in ["mpi_f08_types", "mpi_constants"] {
        HANDLES.iter().for_each(|handle| type_table(&mut text, module, &handle.to_lowercase(), "1"));
        type_table(&mut text, module, "status", "crate::constants::F_STATUS_SIZE as usize");
    }
    for (name, _, size) in SIZEOFS {
        let symbols = [format!("mpi_sizeof_{name}_"), format!("__mpi_f08_types_MOD_mpi_sizeof_{name}")];
        sizeof(&mut text, &symbols, size);
    }
    for (name, size) in OLD_SIZEOFS {
        sizeof(
            &mut text,
            &["", "v"].map(|array| format!("__mpi_sizeofs_MOD_mpi_sizeof_{name}{array}")),
            size,
        );
    }
    callbacks(&mut text);
    text
}

fn pointers(names: &[&str]) -> Vec<(String, &'static str)> {
    names.iter().map(|name| (name.to_string(), "*mut i32")).collect()
}

fn operators(text: &mut String, handle: &str) {
    let typed = |operation: &str| format!("__mpi_f08_types_MOD_mpi_{handle}_{operation}");
    for (name, operator) in [("eq", "=="), ("neq", "!=")] {
        let symbols = [
            typed(name),
            typed(&format!("f08_{name}_f")),
            typed(&format!("f_{name}_f08")),
            format!("__mpi_constants_MOD_{handle}{name}"),
        ];
        export(text, &symbols, &pointers(&["a", "b"]), "i32", &format!("i32::from(*a {operator} *b)"));
    }
    export(text, &[typed("c2f"), typed("f2c")], &[("handle".into(), "i32")], "i32", "handle");
}

/// What gfortran needs to pass a derived type of so many integers as `class(*)`.
fn type_table(text: &mut String, module: &str, name: &str, integers: &str) {
    let name = format!("{module}_Mpi_{name}");
    let [table, default, copy] =
        ["vtab", "def_init", "copy"].map(|what| format!("__{module}_MOD___{what}_{name}"));
    let hash = name.bytes().fold(0_u32, |hash, byte| hash.wrapping_mul(65599).wrapping_add(byte.into()))
        % 100_000_000;
    emit!(text, "#[unsafe(no_mangle)] static {default}: [i32; {integers}] = [0; {integers}];");
    let body = format!("from.copy_to(to, {integers})");
    export(text, std::slice::from_ref(&copy), &pointers(&["from", "to"]), "()", &body);
    emit!(
        text,
        "#[unsafe(no_mangle)] static {table}: fortran::TypeTable = fortran::TypeTable::new({hash}, &{default}, {copy});"
    );
}

fn sizeof(text: &mut String, symbols: &[String], size: u32) {
    let body = format!("*size = {size}; fortran::report(0, ierror)");
    export(text, symbols, &pointers(&["x", "size", "ierror"]), "()", &body);
}

fn callbacks(text: &mut String) {
    for object in ["", "comm_", "type_", "win_"] {
        for (name, function) in CALLBACKS {
            let mut symbols = fortran_manglings(&format!("{object}{name}"));
            symbols.push(format!("__mpi_f08_callbacks_MOD_mpi_{object}{name}"));
            // The forms from MPI-1 take INTEGER values, and the others addresses.
            let value = if object.is_empty() { "i32" } else { "i64" };
            let (inputs, arguments) = match function {
                "delete_nothing" => (pointers(&["object", "key", "value", "state", "ierror"]), "ierror"),
                _ => (
                    pointers(&["object", "key", "state", "value", "copy", "flag", "ierror"]),
                    "value.cast(), copy.cast(), flag, ierror",
                ),
            };
            let generic = if function == "delete_nothing" { String::new() } else { format!("::<{value}>") };
            let body = format!("crate::attribute::predefined::{function}{generic}({arguments})");
            export(text, &symbols, &inputs, "()", &body);
        }
    }
    // Only its address is ever used, to say that there is no conversion.
    let mut symbols = fortran_manglings("conversion_fn_null");
    symbols.extend(["", "_c"].map(|width| format!("__mpi_f08_callbacks_MOD_mpi_conversion_fn_null{width}")));
    export(text, &symbols, &[], "()", "");

    let mut symbols = Vec::new();
    for direction in ["f082f", "f2f08"] {
        symbols.push(format!("__mpi_f08_types_MOD_mpi_status_{direction}"));
        symbols.push(format!("mpi_status_{direction}_"));
    }
    let body = "from.copy_to(to, crate::constants::F_STATUS_SIZE as usize); fortran::report(0, ierror)";
    export(text, &symbols, &pointers(&["from", "to", "ierror"]), "()", body);
}
