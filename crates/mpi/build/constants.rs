//! Reads `table/constants.txt`, and writes it as Rust.

use crate::emit;
use crate::kinds::Kind;

pub struct Constant {
    /// Without `MPI_`.
    pub name: String,
    pub kind: Kind,
    pub value: i32,
    pub fortran: Option<i32>,
}

pub fn parse(text: &str) -> Vec<Constant> {
    let constant = |line: &str| {
        let words: Vec<_> = line.split_whitespace().collect();
        let [name, kind, value, ref rest @ ..] = words[..] else {
            panic!("constants.txt: expected `NAME kind value`, found `{line}`");
        };
        let fortran = match rest {
            [] => Some(number(value)),
            ["c_only"] => None,
            [other, ..] => Some(number(other.trim_start_matches("fortran="))),
        };
        Constant { name: name.into(), kind: Kind::named(kind), value: number(value), fortran }
    };
    text.lines().filter(|line| !line.is_empty() && !line.starts_with('#')).map(constant).collect()
}

fn number(text: &str) -> i32 {
    let parsed = match text.strip_prefix("0x") {
        Some(digits) => u32::from_str_radix(digits, 16).map(u32::cast_signed),
        None => text.parse(),
    };
    parsed.unwrap_or_else(|_| panic!("constants.txt: `{text}` is not a number"))
}

pub fn rust(constants: &[Constant]) -> String {
    let mut text = String::new();
    for Constant { name, kind, value, .. } in constants {
        let prefix = if name.starts_with(|first: char| first.is_ascii_digit()) { "PAIR_" } else { "" };
        let rust = if matches!(kind, Kind::Wide { .. }) { "i64" } else { "i32" };
        emit!(text, "pub const {prefix}{name}: {rust} = {value};");
    }
    let datatypes = constants.iter().filter(|constant| constant.kind == Kind::Handle("Datatype"));
    let names: Vec<_> =
        datatypes.map(|constant| (constant.value, format!("MPI_{}", constant.name))).collect();
    emit!(text, "pub const DATATYPE_NAMES: &[(i32, &str)] = &{names:?};");
    text
}
