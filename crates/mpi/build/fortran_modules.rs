//! Writes `mpif.h` and the sources of the modules `mpi` and `mpi_f08`.

use std::collections::BTreeMap;

use crate::constants::Constant;
use crate::emit;
use crate::fortran_symbols::SIZEOFS;
use crate::kinds::{HANDLES, Integer, Kind, Width};
use crate::table::{Call, Parameter, Returns};

/// Free form allows 132 columns.
const NAMES_PER_LINE: usize = 5;
/// How gfortran, Intel's compilers and flang are told that an argument may have any type and rank.
const UNCHECKED: [&str; 3] =
    ["!GCC$ ATTRIBUTES NO_ARG_CHECK ::", "!DEC$ ATTRIBUTES NO_ARG_CHECK ::", "!DIR$ IGNORE_TKR"];

fn in_fortran(constants: &[Constant]) -> impl Iterator<Item = (&str, &Kind, i32)> {
    constants.iter().filter_map(|constant| Some((constant.name.as_str(), &constant.kind, constant.fortran?)))
}

pub fn mpif_h(constants: &[Constant]) -> String {
    let mut text = String::new();
    for (name, kind, value) in in_fortran(constants) {
        emit!(text, "      INTEGER{} MPI_{name}", if matches!(kind, Kind::Wide { .. }) { "(8)" } else { "" });
        emit!(text, "      PARAMETER (MPI_{name}={value})");
    }
    include_str!("templates/mpif.h").replace("@CONSTANTS@\n", &text)
}

pub fn mpi(calls: &[&Call]) -> String {
    let mut text = String::from("  interface\n");
    // mpif.h has declared the functions already.
    let subroutines = calls.iter().filter(|call| !matches!(call.returns, Returns::Value(_)));
    for call in subroutines.filter(|call| call.in_fortran && call.width == Width::Classic) {
        for prefix in ["MPI", "PMPI"] {
            procedure(&mut text, call, &format!("{prefix}_{}", call.name), false);
        }
    }
    emit!(text, "  end interface");
    sizeof(&mut text);
    let handles = String::from_iter(HANDLES.map(|it| format!("  use mpi_f08_types, only: MPI_{it}\n")));
    include_str!("templates/mpi.F90")
        .replace("@TYPES@\n", &types())
        .replace("@HANDLES@\n", &handles)
        .replace("@INTERFACES@\n", &text)
}

pub fn mpi_f08(calls: &[&Call], constants: &[Constant]) -> String {
    let mut definitions = String::new();
    for (name, kind, value) in in_fortran(constants) {
        let (declared, value) = match kind {
            Kind::Handle(handle) => (format!("type(MPI_{handle})"), format!("MPI_{handle}({value})")),
            _ => (kind.integer(Width::Classic, true).fortran().into(), value.to_string()),
        };
        emit!(definitions, "  {declared}, parameter :: MPI_{name} = {value}");
    }
    let mut renames = String::new();
    for (checked, ordinary) in calls.iter().flat_map(|call| call.checked_f08_names()) {
        emit!(renames, "#define {ordinary} {checked}");
    }
    include_str!("templates/mpi_f08.F90")
        .replace("@BUFFERS@\n", &buffers(calls))
        .replace("@CHECKED@\n", &renames)
        .replace("@TYPES@\n", &types())
        .replace("@CONSTANTS@\n", &definitions)
        .replace("@CALLBACKS@\n", &callbacks())
        .replace("@INTERFACES@\n", &generics(calls))
}

fn buffers(calls: &[&Call]) -> String {
    let mut text = String::new();
    for call in calls.iter().filter(|call| call.in_f08 && call.f08_name().contains("_f08ts")) {
        let mut positions = String::new();
        for (at, parameter) in call.fortran_parameters().enumerate() {
            // Only some calls that are not supported have one that no register holds.
            if matches!(parameter.kind, Kind::Buffer | Kind::Location) && at < 6 {
                let is_kept = call.kept_arrays().any(|it| it.name == parameter.name);
                positions += &format!(" {at}{}", if is_kept { "*" } else { "" });
            }
        }
        for prefix in ["MPI", "PMPIR"] {
            emit!(text, "!buffers {prefix}_{}{positions}", call.f08_name());
        }
    }
    text
}

fn generics(calls: &[&Call]) -> String {
    let mut generics: BTreeMap<String, Vec<&Call>> = BTreeMap::new();
    for call in calls.iter().filter(|call| call.in_f08) {
        let forms = generics.entry(call.name.clone()).or_default();
        let types = |call: &Call| -> Vec<_> {
            call.parameters.iter().map(|p| p.kind.integer(call.width, true) == Integer::Int).collect()
        };
        // A large-count form that Fortran could not tell from the classic one keeps its own name.
        match forms.iter().any(|classic| types(classic) == types(call)) {
            true => generics.entry(call.c_name()).or_default().push(call),
            false => forms.push(call),
        }
    }
    let mut text = String::new();
    for (generic, specific) in [("MPI", "MPI"), ("PMPI", "PMPIR")] {
        for (name, forms) in &generics {
            emit!(text, "  interface {generic}_{name}");
            for call in forms {
                procedure(&mut text, call, &format!("{specific}_{}", call.f08_name()), true);
            }
            emit!(text, "  end interface");
        }
        text += &include_str!("templates/status_conversions.F90").replace("@MPI@", generic);
    }
    sizeof(&mut text);
    text
}

fn procedure(text: &mut String, call: &Call, name: &str, f08: bool) {
    let mut names: Vec<_> = call.fortran_parameters().map(dummy).collect();
    if call.returns == Returns::ErrorCode {
        names.push("ierror".into());
    }
    let lines: Vec<_> = names.chunks(NAMES_PER_LINE).map(|line| line.join(", ")).collect();
    let what = if matches!(call.returns, Returns::Value(_)) { "function" } else { "subroutine" };
    emit!(text, "    {what} {name}( &\n        {})", lines.join(", &\n        "));
    emit!(text, "      import");
    for parameter in call.fortran_parameters() {
        declare(text, call, parameter, f08);
    }
    match &call.returns {
        Returns::ErrorCode => emit!(text, "      integer{} :: ierror", if f08 { ", optional" } else { "" }),
        Returns::Value(Kind::Double) => emit!(text, "      real(8) :: {name}"),
        Returns::Value(kind) => emit!(text, "      {} :: {name}", kind.integer(call.width, true).fortran()),
        Returns::Nothing => {}
    }
    emit!(text, "    end {what}");
}

/// The standard's name for a dummy argument, which programs may use as a keyword.
fn dummy(Parameter { name, array, .. }: &Parameter) -> String {
    const SPELLED_OUT: &[&str] = &[
        "requests",
        "statuses",
        "indices",
        "blocklengths",
        "displacements",
        "types",
        "sizes",
        "subsizes",
        "starts",
        "gsizes",
        "distribs",
        "dargs",
        "psizes",
        "integers",
        "addresses",
        "large_counts",
        "datatypes",
        "partitions",
        "errcodes",
        "maxprocs",
        "info",
    ];
    if *array && SPELLED_OUT.contains(&name.as_str()) { format!("array_of_{name}") } else { name.clone() }
}

fn declare(text: &mut String, call: &Call, parameter: &Parameter, f08: bool) {
    let Parameter { kind, written, array, .. } = parameter;
    let name = dummy(parameter);
    let shape = match kind {
        Kind::Buffer | Kind::Location => "(..)",
        Kind::Ranges => "(3, *)",
        Kind::Texts(2) => "(count, *)",
        Kind::Weights | Kind::Texts(_) => "(*)",
        _ if *array => "(*)",
        _ => "",
    };
    let outlives_call = call.parameters.iter().any(|other| other.kind == Kind::Handle("Request"))
        || ["_begin", "_end", "_attach", "_sync_reg"].iter().any(|ending| call.name.ends_with(ending));
    let declared = match kind {
        Kind::Function(_) => return emit!(text, "      external :: {name}"),
        // Old programs pass scalars for arrays and the reverse, which MPICH's module lets through.
        _ if !f08 && (!shape.is_empty() || matches!(kind, Kind::Status | Kind::Address)) => {
            UNCHECKED.iter().for_each(|directive| emit!(text, "      {directive} {name}"));
            return emit!(text, "      real :: {name}(*)");
        }
        // A vector subscript cannot be passed to an asynchronous argument, and MPICH's blocking calls take one.
        Kind::Buffer if !outlives_call => "type(*)".into(),
        Kind::Buffer | Kind::Location => "type(*), asynchronous".into(),
        Kind::Handle(handle) if f08 => format!("type(MPI_{handle})"),
        Kind::Status => "type(MPI_Status)".into(),
        Kind::Address => "type(c_ptr)".into(),
        Kind::Logical | Kind::Boolean => "logical".into(),
        Kind::Text | Kind::Texts(_) => "character(len=*)".into(),
        _ => kind.integer(call.width, true).fortran().to_string(),
    };
    // The library writes through the address that it gets from a location, later and unseen.
    let intent = if *written || *kind == Kind::Location { "" } else { ", intent(in)" };
    emit!(text, "      {declared}{intent} :: {name}{shape}");
}

fn sizeof(text: &mut String) {
    emit!(text, "  interface MPI_Sizeof");
    for (name, declared, _) in SIZEOFS {
        emit!(text, "    subroutine MPI_Sizeof_{name}(x, size, ierror)");
        // Some builds of flang have no such kind. They get a form that no call matches, and that clashes with no other.
        let or = |kind, otherwise| format!("(merge({kind}, {otherwise}, selected_real_kind(33) == 16))");
        let size = if declared.ends_with("(16)") { or(4, 1) } else { String::new() };
        emit!(text, "      {}, intent(in) :: x(..)", declared.replace("(16)", &or(16, 4)));
        emit!(text, "      integer{size} :: size\n      integer, optional :: ierror\n    end subroutine");
    }
    emit!(text, "  end interface");
}

/// The module `mpi_f08_types`. Both sources have it, so that each can be compiled alone.
fn types() -> String {
    let (mut types, mut operators) = (String::new(), String::new());
    for handle in HANDLES {
        emit!(types, "  type, bind(C) :: MPI_{handle}\n    integer(c_int) :: MPI_VAL\n  end type");
        for (name, operator) in [("eq", "=="), ("neq", "/=")] {
            emit!(types, "  interface operator({operator})");
            emit!(types, "    module procedure MPI_{handle}_{name}\n  end interface");
            emit!(operators, "  elemental logical function MPI_{handle}_{name}(a, b)");
            emit!(operators, "    type(MPI_{handle}), intent(in) :: a, b");
            emit!(operators, "    MPI_{handle}_{name} = a%MPI_VAL {operator} b%MPI_VAL\n  end function");
        }
    }
    include_str!("templates/mpi_f08_types.F90")
        .replace("@TYPES@\n", &types)
        .replace("@OPERATORS@\n", &operators)
}

fn callbacks() -> String {
    let mut text = String::new();
    let mut callback = |name: String, handle: &str, dummies: &str, declarations: &[&str]| {
        emit!(text, "    subroutine MPI_{name}_function(object, {dummies})");
        emit!(text, "      import\n      type(MPI_{handle}) :: object");
        for declaration in declarations {
            emit!(text, "      {declaration}");
        }
        emit!(text, "    end subroutine");
    };
    for (object, handle) in [("Comm", "Comm"), ("Type", "Datatype"), ("Win", "Win")] {
        let common = ["integer :: key, ierror", "integer(MPI_ADDRESS_KIND) :: state, value"];
        let copy = [common[0], common[1], "integer(MPI_ADDRESS_KIND) :: copy", "logical :: flag"];
        callback(format!("{object}_copy_attr"), handle, "key, state, value, copy, flag, ierror", &copy);
        callback(format!("{object}_delete_attr"), handle, "key, value, state, ierror", &common);
    }
    for handle in ["Comm", "File", "Session", "Win"] {
        callback(format!("{handle}_errhandler"), handle, "code", &["integer :: code"]);
    }
    text
}
