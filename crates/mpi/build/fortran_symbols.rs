//! Writes what a compiled Fortran module would hold: operators, constants and `MPI_Sizeof`.
//!
//! The library defines these under the names that gfortran, Intel's compilers and flang give them. So it is built without
//! a Fortran compiler, and serves programs compiled with MPICH's modules, Intel MPI's or ours.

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

/// The same in MPICH's module `mpi`, whose releases name them in two ways.
const OLD_SIZEOFS: [(&[&str], u32); 5] = [
    (&["ch", "ch1", "i1"], 1),
    (&["i2"], 2),
    (&["i", "i4", "l", "l4", "r", "r4"], 4),
    (&["cx", "cx8", "d", "i8", "r8"], 8),
    (&["cx16"], 16),
];

const TYPES: &str = "mpi_f08_types";
/// The module of MPICH's that `use mpi` takes its types from.
const OLD_TYPES: &str = "mpi_constants";

/// The predefined attribute callbacks, and the functions of `crate::attribute::predefined` behind them.
const CALLBACKS: [(&str, &str); 3] =
    [("dup_fn", "duplicate"), ("null_copy_fn", "drop_copy"), ("null_delete_fn", "delete_nothing")];

pub fn rust(constants: &[Constant]) -> String {
    let mut text = String::new();
    for Constant { name, value, .. } in constants.iter().filter(|c| matches!(c.kind, Kind::Handle(_))) {
        for symbol in in_module("mpi_f08_compile_constants", "EC", &format!("mpi_{}", name.to_lowercase())) {
            emit!(text, "#[unsafe(no_mangle)] static {symbol}: i32 = {value};");
        }
    }
    let handles = HANDLES.map(|handle| format!("mpi_{}", handle.to_lowercase()));
    for handle in handles.iter().map(String::as_str).chain(["mpix_stream"]) {
        operators(&mut text, handle);
        [TYPES, OLD_TYPES].iter().for_each(|module| type_table(&mut text, module, handle, "1"));
    }
    for module in [TYPES, OLD_TYPES] {
        type_table(&mut text, module, "mpi_status", "crate::constants::F_STATUS_SIZE as usize");
    }
    for (name, _, size) in SIZEOFS {
        let mut symbols = procedures(TYPES, [format!("mpi_sizeof_{name}")]);
        symbols.push(format!("mpi_sizeof_{name}_"));
        sizeof(&mut text, &symbols, size);
    }
    for (names, size) in OLD_SIZEOFS {
        let names = names.iter().flat_map(|name| ["", "v"].map(|array| format!("mpi_sizeof_{name}{array}")));
        sizeof(&mut text, &procedures("mpi_sizeofs", names), size);
    }
    callbacks(&mut text);
    status_copies(&mut text);
    text
}

/// The symbols that gfortran, Intel's compilers and flang give a thing in a module. Flang's `tag` says what kind it is.
fn in_module(module: &str, tag: &str, name: &str) -> [String; 3] {
    [format!("__{module}_MOD_{name}"), format!("{module}_mp_{name}_"), format!("_QM{module}{tag}{name}")]
}

fn procedures(module: &str, names: impl IntoIterator<Item = String>) -> Vec<String> {
    names.into_iter().flat_map(|name| in_module(module, "P", &name)).collect()
}

fn intels_apart(symbols: Vec<String>) -> (Vec<String>, Vec<String>) {
    symbols.into_iter().partition(|symbol| symbol.contains("_mp_"))
}

fn pointers(names: &[&str]) -> Vec<(String, &'static str)> {
    names.iter().map(|name| (name.to_string(), "*mut i32")).collect()
}

fn operators(text: &mut String, handle: &str) {
    let (_, short) = handle.split_once('_').expect("it has a prefix");
    for (names, operator) in [(&["eq"][..], "=="), (&["neq", "ne"], "!=")] {
        let forms =
            |it| [format!("{handle}_{it}"), format!("{handle}_f08_{it}_f"), format!("{handle}_f_{it}_f08")];
        let mut symbols = procedures(TYPES, names.iter().flat_map(forms));
        symbols.extend(procedures(OLD_TYPES, [format!("{short}{}", names[0])]));
        let (intels, others) = intels_apart(symbols);
        // Intel's `.true.` is -1.
        for (symbols, sign) in [(intels, "-"), (others, "")] {
            export(
                text,
                &symbols,
                &pointers(&["a", "b"]),
                "i32",
                &format!("{sign}i32::from(*a {operator} *b)"),
            );
        }
    }
    let mut stems = vec![handle.to_owned(), handle.replace("datatype", "type"), format!("p{handle}")];
    stems.dedup();
    let names = stems.iter().flat_map(|stem| [format!("{stem}_c2f"), format!("{stem}_f2c")]);
    let (intels, others) = intels_apart(procedures(TYPES, names));
    export(text, &intels, &pointers(&["handle"]), "i32", "*handle");
    export(text, &others, &[("handle".into(), "i32")], "i32", "handle");
}

/// What gfortran needs to pass a derived type of so many integers as `class(*)`.
fn type_table(text: &mut String, module: &str, name: &str, integers: &str) {
    let name = format!("{module}_M{}", &name[1..]);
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
            let mut symbols = fortran_manglings("MPI", &format!("{object}{name}"));
            symbols.extend(procedures("mpi_f08_callbacks", [format!("mpi_{object}{name}")]));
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
    let mut symbols = fortran_manglings("MPI", "conversion_fn_null");
    symbols
        .extend(procedures("mpi_f08_callbacks", ["", "_c"].map(|it| format!("mpi_conversion_fn_null{it}"))));
    export(text, &symbols, &[], "()", "");
}

/// A status has one layout in every language, so each conversion or assignment is a copy.
fn status_copies(text: &mut String) {
    let names = ["c_assign_f08", "f08_assign_c", "c_assgn_f08", "f08_assgn_c", "c_assgn_f", "f_assgn_c"];
    let symbols = procedures(TYPES, names.map(|it| format!("mpi_status_{it}")));
    let body = "from.copy_to(to, crate::constants::F_STATUS_SIZE as usize)";
    export(text, &symbols, &pointers(&["to", "from"]), "()", body);

    let both = |direction| ["mpi", "pmpi"].map(|prefix| format!("{prefix}_status_{direction}"));
    let mut symbols = procedures(TYPES, ["f082f", "f2f08", "c2f08", "f082c"].into_iter().flat_map(both));
    symbols.extend(["f082f", "f2f08"].into_iter().flat_map(both).map(|name| name + "_"));
    let body = &format!("{body}; fortran::report(0, ierror)");
    export(text, &symbols, &pointers(&["from", "to", "ierror"]), "()", body);
}
