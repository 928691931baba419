//! What gfortran passes to `mpi_f08` as each buffer, by its own dumps of a source file.
//!
//! A descriptor does not say whether its array is a copy that ends with the call, nor whether its span has been set. The code
//! that fills it in does. `original` is the first dump, which has the types. `cfg` has no code that cannot be reached.

use std::collections::{BTreeMap, HashMap, HashSet};

/// A parameter of a specific procedure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Buffer {
    pub position: usize,
    /// It is used after the call has returned.
    pub is_kept: bool,
}

/// By the procedures' names in lower case.
pub type Procedures = BTreeMap<String, Vec<Buffer>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Argument {
    /// It ends as the call returns.
    Copy,
    /// A function's pointer, which may look like a copy.
    Returned,
    /// All or part of an allocatable array, which may never have been given its span.
    Allocatable,
    /// Its span may be a record's length.
    Other,
}

#[derive(Debug)]
pub struct Passed<'a> {
    /// The file and the line, or nothing.
    pub place: String,
    pub procedure: &'a str,
    pub buffer: Buffer,
    pub argument: Argument,
}

/// From the comments in the module's source, such as `!buffers MPI_Irecv_f08ts 0*`.
pub fn procedures(module: &str) -> Procedures {
    let buffer = |word: &str| {
        Some(Buffer { position: word.trim_end_matches('*').parse().ok()?, is_kept: word.ends_with('*') })
    };
    let lines = module.lines().filter_map(|line| line.strip_prefix("!buffers ")?.split_once(' '));
    lines.map(|(name, rest)| (name.to_lowercase(), rest.split(' ').filter_map(buffer).collect())).collect()
}

pub fn passed<'a>(procedures: &'a Procedures, original: &str, cfg: &str) -> Vec<Passed<'a>> {
    let reached = Vec::from_iter(cfg.lines().filter(|line| line.contains("_f08ts")).map(without_places));
    let reached = HashSet::<&str>::from_iter(reached.iter().filter_map(|it| call(it)).flat_map(|it| it.1));
    let mut all = Vec::new();
    for text in original.split("\n{\n").filter(|it| it.contains("_f08ts")) {
        let lines = Vec::from_iter(text.lines().map(without_places));
        let function = Function::of(&lines);
        for (whole, line) in text.lines().zip(&lines) {
            let Some((name, arguments)) = call(line) else { continue };
            let Some((procedure, buffers)) = procedures.get_key_value(name) else { continue };
            let place = whole
                .split('[')
                .find_map(place_at)
                .and_then(|it| it.0.rsplit_once(':'))
                .map_or("", |it| it.0);
            for &buffer in buffers {
                let descriptor = arguments.get(buffer.position).copied().unwrap_or_default();
                let argument = function.argument(descriptor);
                if argument != Argument::Copy || reached.contains(descriptor) {
                    all.push(Passed { place: place.into(), procedure, buffer, argument });
                }
            }
        }
    }
    all
}

#[derive(Default)]
struct Function<'a> {
    assigned: HashMap<&'a str, Vec<&'a str>>,
    /// The descriptors whose data has a type that no pointer's has.
    unaliased: HashSet<&'a str>,
    freed: HashSet<&'a str>,
}

impl<'a> Function<'a> {
    fn of(lines: &'a [String]) -> Self {
        let mut function = Function::default();
        for line in lines.iter().filter_map(|line| line.strip_suffix(';')) {
            if let Some((target, value)) = line.split_once(" = ") {
                function.assigned.entry(target).or_default().push(value);
            }
            let data =
                |after| line.split(after).skip(1).filter_map(|it| owner(it.split(')').next()?, "data"));
            function.unaliased.extend(data("[0:] * restrict) "));
            function.freed.extend(data("__builtin_free ((void *) "));
        }
        function
    }

    fn values(&self, descriptor: &str, field: &str) -> &[&'a str] {
        self.assigned.get(&*format!("{descriptor}.{field}")).map_or(&[], Vec::as_slice)
    }

    fn argument(&self, descriptor: &str) -> Argument {
        let is_empty = self.values(descriptor, "dim[0].ubound") == ["-1"];
        if descriptor.starts_with("atmp.") && !is_empty {
            let is_pointer = self.values(descriptor, "data") == ["0B"] && !self.freed.contains(descriptor);
            return if is_pointer { Argument::Returned } else { Argument::Copy };
        }
        // A section passes the span on, and so does a name from `associate`.
        let source =
            |it: &&str| if let [span] = self.values(it, "span") { owner(span, "span") } else { None };
        let first = std::iter::successors(source(&descriptor), source).take(16).last();
        match first.filter(|it| {
            descriptor.starts_with("parm.") && !it.ends_with("._data") && !it.ends_with(">_data")
        }) {
            Some(first) if self.unaliased.contains(first) => Argument::Allocatable,
            _ => Argument::Other,
        }
    }
}

/// `a` in `a.span` or `a->span`.
fn owner<'a>(expression: &'a str, field: &str) -> Option<&'a str> {
    let rest = expression.strip_suffix(field)?;
    rest.strip_suffix('.').or(rest.strip_suffix("->"))
}

/// The procedure's ordinary name, and the arguments.
fn call(line: &str) -> Option<(&str, Vec<&str>)> {
    let (name, arguments) = line.strip_suffix(");")?.split_once(" (")?;
    let mut depth = 0;
    let arguments = arguments.split(|it| {
        depth += i32::from("([{".contains(it)) - i32::from(")]}".contains(it));
        depth == 0 && it == ','
    });
    Some((name.trim_end_matches("_checked"), arguments.map(|it| it.trim_start_matches([' ', '&'])).collect()))
}

/// Splits `model.f90:12:7] rest`.
fn place_at(text: &str) -> Option<(&str, &str)> {
    text.split_once("] ").filter(|it| it.0.matches(':').count() >= 2 && !it.0.contains(']'))
}

fn without_places(line: &str) -> String {
    let mut parts = line.trim_start().split('[');
    let first = parts.next().unwrap_or_default().to_owned();
    parts.fold(first, |text, part| match place_at(part) {
        Some((_, rest)) => text + rest,
        None => text + "[" + part,
    })
}
