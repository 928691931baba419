//! Writes `mpi.h`.

use crate::constants::Constant;
use crate::emit;
use crate::kinds::{HANDLES, Kind};
use crate::table::{Call, Parameter, Returns};

pub fn mpi_h(calls: &[&Call], constants: &[Constant]) -> String {
    let mut handles = String::new();
    for handle in HANDLES.into_iter().filter(|&handle| handle != "File") {
        let short = if handle == "Datatype" { "Type" } else { handle };
        emit!(handles, "typedef int MPI_{handle};");
        for prefix in ["MPI", "PMPI"] {
            emit!(handles, "#define {prefix}_{short}_c2f(handle) ((MPI_Fint)(handle))");
            emit!(handles, "#define {prefix}_{short}_f2c(handle) ((MPI_{handle})(handle))");
        }
    }
    let mut definitions = String::new();
    for Constant { name, kind, value, .. } in constants {
        match kind {
            Kind::Handle(handle) => emit!(definitions, "#define MPI_{name} ((MPI_{handle}){value:#010x})"),
            _ if *value < 0 => emit!(definitions, "#define MPI_{name} ({value})"),
            _ => emit!(definitions, "#define MPI_{name} {value}"),
        }
    }
    let mut prototypes = String::new();
    for prefix in ["MPI", "PMPI"] {
        for call in calls.iter().filter(|call| call.in_c) {
            emit!(prototypes, "{}", prototype(prefix, call));
        }
    }
    include_str!("templates/mpi.h")
        .replace("@HANDLES@\n", &handles)
        .replace("@CONSTANTS@\n", &definitions)
        .replace("@PROTOTYPES@\n", &prototypes)
}

fn prototype(prefix: &str, call: &Call) -> String {
    let mut parameters: Vec<_> =
        call.parameters.iter().map(|parameter| declaration(call, parameter)).collect();
    if call.name == "Pcontrol" {
        parameters.push("...".into());
    }
    let parameters = if parameters.is_empty() { "void".into() } else { parameters.join(", ") };
    let returns = match &call.returns {
        Returns::Value(kind) => value_type(call, kind),
        Returns::ErrorCode | Returns::Nothing => "int".into(),
    };
    format!("{returns} {prefix}_{}({parameters});", call.c_name())
}

fn value_type(call: &Call, kind: &Kind) -> String {
    match kind {
        Kind::Handle(handle) => format!("MPI_{handle}"),
        Kind::Status => "MPI_Status".into(),
        Kind::Double => "double".into(),
        _ => kind.integer(call.width, false).c().into(),
    }
}

fn declaration(call: &Call, Parameter { name, kind, written, array, .. }: &Parameter) -> String {
    let constant = if *written { "" } else { "const " };
    match kind {
        Kind::OnlyC(c) if c.ends_with('*') => format!("{c}{name}"),
        Kind::OnlyC(c) => format!("{c} {name}"),
        Kind::Function(c) => format!("{c} *{name}"),
        Kind::Buffer | Kind::Location => format!("{constant}void *{name}"),
        Kind::Address | Kind::Boolean | Kind::Attribute { .. } => format!("void *{name}"),
        Kind::Text => format!("{constant}char *{name}"),
        Kind::Texts(dimensions) => format!("char {}{name}[]", "*".repeat(*dimensions)),
        Kind::Ranges => format!("int {name}[][3]"),
        // Pointers rather than arrays, or compilers warn that a sentinel has no room for an element.
        Kind::Weights | Kind::Status => format!("{constant}{} *{name}", value_type(call, kind)),
        _ if *array => format!("{constant}{} {name}[]", value_type(call, kind)),
        _ => format!("{} {}{name}", value_type(call, kind), if *written { "*" } else { "" }),
    }
}
