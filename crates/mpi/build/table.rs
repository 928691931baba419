//! Reads `table/calls.txt`, whose opening comment gives the format.

use crate::kinds::{Kind, Width};

pub struct Section {
    pub title: String,
    pub home: Home,
    pub calls: Vec<Call>,
}

pub enum Home {
    Module(String),
    Unsupported { why: String },
}

#[derive(Clone)]
pub struct Call {
    /// `MPI`, or `MPIX` for an extension.
    pub prefix: &'static str,
    /// Without the prefix, and without the `_c` of a large-count form.
    pub name: String,
    pub width: Width,
    pub parameters: Vec<Parameter>,
    pub returns: Returns,
    pub function: String,
    /// For a collective: the method of `Plan` to call, and how many of the last parameters it takes.
    pub plan: Option<(&'static str, usize)>,
    pub anytime: bool,
    pub any_thread: bool,
    pub is_local: bool,
    pub in_c: bool,
    pub in_fortran: bool,
    pub in_f08: bool,
    pub is_declared: bool,
}

#[derive(Clone)]
pub struct Parameter {
    pub name: String,
    pub kind: Kind,
    pub written: bool,
    /// And not read.
    pub is_only_written: bool,
    pub array: bool,
    /// One integer or handle that is written and not read, and whose address may not be null.
    pub is_result: bool,
}

#[derive(Clone, PartialEq)]
pub enum Returns {
    ErrorCode,
    Nothing,
    Value(Kind),
}

impl Call {
    /// The name in C, without the prefix.
    pub fn c_name(&self) -> String {
        format!("{}{}", self.name, if self.width == Width::Large { "_c" } else { "" })
    }

    pub fn fortran_parameters(&self) -> impl Iterator<Item = &Parameter> {
        self.parameters.iter().filter(|parameter| !matches!(parameter.kind, Kind::OnlyC(_)))
    }

    /// The name of the specific procedure behind `mpi_f08`'s generic one, as MPICH spells it up to 4.1.
    pub fn f08_name(&self) -> String {
        let large = if self.width == Width::Large { "_large" } else { "" };
        format!("{}{}{large}", self.name, self.f08_suffix())
    }

    /// The arrays whose addresses are used after the call has returned. Sends and files are done with theirs by then.
    pub fn kept_arrays(&self) -> impl Iterator<Item = &Parameter> {
        let is_begun = self.parameters.iter().any(|it| matches!(it.kind, Kind::Handle("Request" | "Win")));
        let goes_on = is_begun && !self.name.starts_with("File_");
        let reads_later = self.plan.is_some() || self.name.ends_with("_init");
        self.parameters.iter().filter(move |it| match it.kind {
            Kind::Buffer => goes_on && (it.written || reads_later),
            Kind::Location => {
                matches!(&*self.name, "Get_address" | "Win_create" | "Win_create_c" | "Win_attach")
            }
            _ => false,
        })
    }

    /// The specific procedures by which gfortran 12 or later makes the call and its form for profiling, with their
    /// ordinary names. They first refuse a temporary in place of a kept array.
    pub fn checked_f08_names(&self) -> Vec<(String, String)> {
        let is_checked = self.in_f08 && self.is_declared && self.kept_arrays().next().is_some();
        let names = ["MPI", "PMPIR"].map(|prefix| format!("{prefix}_{}", self.f08_name()));
        names.into_iter().filter(|_| is_checked).map(|name| (format!("{name}_checked"), name)).collect()
    }

    pub fn f08_suffix(&self) -> &'static str {
        let described = self.parameters.iter().any(|p| matches!(p.kind, Kind::Buffer | Kind::Location));
        if described { "_f08ts" } else { "_f08" }
    }
}

pub fn parse(text: &str) -> Vec<Section> {
    let (mut sections, mut is_local) = (Vec::<Section>::new(), false);
    for line in text.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
        if let Some((title, home)) = line.strip_prefix('[').and_then(|rest| rest.split_once("] ")) {
            is_local = home.ends_with(" +local");
            let home = match home.strip_prefix("unsupported: ") {
                Some(why) => Home::Unsupported { why: why.into() },
                None => Home::Module(home.trim_end_matches(" +local").into()),
            };
            sections.push(Section { title: title.into(), home, calls: Vec::new() });
        } else {
            let section = sections.last_mut().expect("calls.txt starts with a [section]");
            section.calls.extend(
                calls_of(line).into_iter().flat_map(with_large_form).map(|it| Call { is_local, ..it }),
            );
        }
    }
    sections
}

fn calls_of(line: &str) -> Vec<Call> {
    let Some((name, (parameters, rest))) =
        line.split_once('(').and_then(|(name, rest)| Some((name, rest.split_once(')')?)))
    else {
        panic!("calls.txt: expected `Name(parameters)`, found `{line}`");
    };
    let (prefix, name) = name.strip_prefix("MPIX_").map_or(("MPI", name), |name| ("MPIX", name));
    let mut call = Call {
        prefix,
        name: name.strip_suffix("_c").unwrap_or(name).into(),
        width: if name.ends_with("_c") { Width::Large } else { Width::Classic },
        parameters: parameters.split(", ").filter(|text| !text.is_empty()).map(parameter).collect(),
        returns: Returns::ErrorCode,
        function: name.to_lowercase(),
        plan: None,
        anytime: false,
        any_thread: false,
        is_local: false,
        in_c: true,
        in_fortran: true,
        in_f08: true,
        is_declared: prefix == "MPI",
    };
    let mut words = rest.split_whitespace();
    while let Some(word) = words.next() {
        match word {
            "->" => match words.next().expect("a kind follows `->`") {
                "nothing" => call.returns = Returns::Nothing,
                kind => call.returns = Returns::Value(Kind::named(kind)),
            },
            "=" => call.function = words.next().expect("a function follows `=`").into(),
            "+collective" => call.plan = Some(("run", 0)),
            "+anytime" => call.anytime = true,
            "+any_thread" => call.any_thread = true,
            "+no_f08" => call.in_f08 = false,
            "+c_only" => (call.in_fortran, call.in_f08) = (false, false),
            "+undeclared" => call.is_declared = false,
            "+fortran_only" => call.in_c = false,
            _ => panic!("calls.txt: `{word}` means nothing in `{line}`"),
        }
    }
    if call.plan.is_none() {
        return vec![call];
    }
    let variant = |name: String, method, extra: &[&str]| Call {
        name,
        parameters: call.parameters.iter().cloned().chain(extra.iter().copied().map(parameter)).collect(),
        plan: Some((method, extra.len())),
        ..call.clone()
    };
    let nonblocking = variant(format!("I{}", name.to_lowercase()), "start", &["request: out request"]);
    let persistent = variant(format!("{name}_init"), "persist", &["info: info", "request: out request"]);
    vec![call, nonblocking, persistent]
}

fn with_large_form(call: Call) -> Vec<Call> {
    if !call.parameters.iter().any(|parameter| parameter.kind.widens()) {
        return vec![call];
    }
    vec![call.clone(), Call { width: Width::Large, ..call }]
}

fn parameter(text: &str) -> Parameter {
    let Some((name, kind)) = text.split_once(": ") else {
        panic!("calls.txt: expected `name: kind`, found `{text}`");
    };
    let (is_out, is_read) = (kind.starts_with("out "), kind.starts_with("inout "));
    let output = ["out ", "inout ", "optional "].iter().find_map(|direction| kind.strip_prefix(direction));
    let element = output.unwrap_or(kind).strip_suffix("[]");
    let kind = Kind::named(element.or(output).unwrap_or(kind));
    Parameter {
        name: name.into(),
        is_result: is_out && element.is_none() && kind.is_scalar(),
        kind,
        written: output.is_some(),
        is_only_written: output.is_some() && !is_read,
        array: element.is_some(),
    }
}
