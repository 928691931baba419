//! Writes the exported entry points. Each converts its language's arguments and calls the implementation.

use crate::emit;
use crate::kinds::{Integer, Kind, Width};
use crate::table::{Call, Home, Parameter, Returns, Section};
use crate::twins::Twin;

#[derive(Clone, Copy, PartialEq)]
enum Binding {
    C,
    /// `mpif.h` and `use mpi`.
    Fortran,
    F08,
}

/// rustc optimizes a module on one core, so the entry points are dealt out among many.
const CALLS_PER_MODULE: usize = 16;

pub fn rust(sections: &[Section]) -> String {
    let (mut text, mut bodies) = (String::new(), Vec::new());
    let calls = sections.iter().flat_map(|section| section.calls.iter().map(|call| (call, &section.home)));
    for (index, calls) in Vec::from_iter(calls).chunks(CALLS_PER_MODULE).enumerate() {
        emit!(text, "use part_{index}::*; mod part_{index} {{ use super::*;");
        for &(call, home) in calls {
            let classic = call.width == Width::Classic;
            for (binding, present) in [
                (Binding::C, call.in_c),
                (Binding::Fortran, call.in_fortran && classic),
                (Binding::F08, call.in_f08),
            ] {
                if present {
                    let entry = Entry { call, home, binding };
                    entry.write(&mut text);
                    bodies.push(entry.symbols());
                }
            }
        }
        emit!(text, "}}");
    }
    write_unwrapped(&mut text, &bodies);
    text
}

/// Finds a call's body by any of its names. A table of addresses would have to be relocated in every process.
fn write_unwrapped(text: &mut String, bodies: &[Vec<String>]) {
    let lines = Vec::from_iter(bodies.iter().map(|symbols| symbols.join(" "))).join("\n");
    emit!(text, "pub fn unwrapped(name: &str) -> Option<usize> {{");
    emit!(text, "Some(match {lines:?}.lines().position(|line| line.split(' ').any(|it| it == name))? {{");
    for (index, symbols) in bodies.iter().enumerate() {
        emit!(text, "{index} => body_of_{} as *const () as usize,", symbols[0]);
    }
    emit!(text, "_ => return None }}) }}");
}

/// Every name that a Fortran compiler may give a call and its form for profiling.
pub fn fortran_manglings(prefix: &str, name: &str) -> Vec<String> {
    let manglings = |profiling| {
        let lower = format!("{profiling}{prefix}_{name}").to_lowercase();
        [format!("{lower}_"), format!("{lower}__"), lower.to_uppercase(), lower]
    };
    ["", "P"].into_iter().flat_map(manglings).collect()
}

/// Exports one body under several names. They are real functions because a cdylib does not export aliases.
pub fn export(text: &mut String, symbols: &[String], inputs: &[(String, &str)], output: &str, body: &str) {
    write_body(text, &symbols[0], inputs, output, body);
    let (signature, names) = (signature(inputs, output), names(inputs, ""));
    for symbol in symbols {
        emit!(text, "#[unsafe(no_mangle)]");
        emit!(
            text,
            "unsafe extern \"C\" fn {symbol}{signature} {{ unsafe {{ body_of_{}({names}) }} }}",
            symbols[0]
        );
    }
}

fn write_body(text: &mut String, symbol: &str, inputs: &[(String, &str)], output: &str, body: &str) {
    let signature = signature(inputs, output);
    emit!(
        text,
        "#[inline(never)] pub(super) unsafe extern \"C\" fn body_of_{symbol}{signature} {{ unsafe {{ {body} }} }}"
    );
}

pub fn signature(inputs: &[(String, &str)], output: &str) -> String {
    let inputs = Vec::from_iter(inputs.iter().map(|(name, rust)| format!("{name}: {rust}")));
    format!("({}) -> {output}", inputs.join(", "))
}

fn names(inputs: &[(String, &str)], suffix: &str) -> String {
    Vec::from_iter(inputs.iter().map(|(name, _)| format!("{name}{suffix}"))).join(", ")
}

/// One call in one binding.
struct Entry<'a> {
    call: &'a Call,
    home: &'a Home,
    binding: Binding,
}

impl Entry<'_> {
    fn write(&self, text: &mut String) {
        let plain = |output, body| (output, self.through_c(output, body));
        let (output, body) = match (&self.call.returns, self.binding) {
            (Returns::Value(Kind::Double), _) => plain("f64", self.invocation()),
            (Returns::Value(kind), _) => {
                plain(self.integer(kind).rust(), format!("{}.into()", self.invocation()))
            }
            (Returns::Nothing, _) => plain("i32", format!("{}; 0", self.invocation())),
            (Returns::ErrorCode, Binding::C) => ("i32", self.checked_invocation()),
            (Returns::ErrorCode, _) => {
                ("()", format!("fortran::report({{ {} }}, ierror)", self.with_sections()))
            }
        };
        write_body(text, &self.symbols()[0], &self.inputs(), output, &body);
        self.write_names(text, output);
        if self.binding == Binding::F08 {
            self.write_checked(text, output);
        }
    }

    /// Each may lead to a layer, or to the twin for other ABIs. So a handle is passed on as a whole word.
    fn write_names(&self, text: &mut String, body_output: &str) {
        let (symbols, mut inputs) = (self.symbols(), self.inputs());
        for ((_, rust), parameter) in
            inputs.iter_mut().zip(&self.call.parameters).filter(|_| !self.in_fortran())
        {
            if matches!(parameter.kind, Kind::Handle(_)) && self.by_value(parameter) {
                *rust = "i64";
            }
        }
        let gives_handle = matches!(self.call.returns, Returns::Value(Kind::Handle(_))) && !self.in_fortran();
        let (first, output) = (&symbols[0], if gives_handle { "i64" } else { body_output });
        let twin = match self.binding {
            Binding::F08 => "foreign::refuse_f08".into(),
            _ => {
                let twin =
                    Twin { call: self.call, symbol: first, inputs: &inputs, in_fortran: self.in_fortran() };
                twin.write(text, output, body_output);
                format!("twin_of_{first}")
            }
        };
        let (plain, prologue) =
            (signature(&inputs, output), self.checks("crate::abi::compilers::are_all_from_12"));
        let (names, narrowed) = (names(&inputs, ""), names(&inputs, " as _"));
        for symbol in &symbols {
            // It takes any further arguments, which only a layer reads. Those in integer registers are passed on.
            let (signature, wrapped, passed) = match symbol.as_str() {
                "MPI_Pcontrol" => (
                    format!("({names}: i32, a: usize, b: usize, c: usize, d: usize, e: usize) -> {output}"),
                    format!("({names}: i32, ...) -> {output}"),
                    format!("{names}, a, b, c, d, e"),
                ),
                _ => (plain.clone(), plain.clone(), names.clone()),
            };
            let direct = format!("body_of_{first}({narrowed}).into()");
            // The long way is a function of its own, so that the short one saves no registers.
            emit!(text, "#[unsafe(no_mangle)] unsafe extern \"C\" fn {symbol}{signature} {{ unsafe {{");
            emit!(text, "#[cold] #[inline(never)] unsafe extern \"C\" fn around{signature} {{ unsafe {{");
            emit!(text, "match layers::wrapper({symbol:?}, {twin} as *const ()) {{ None => {direct},");
            emit!(
                text,
                "Some(it) => std::mem::transmute::<_, unsafe extern \"C\" fn{wrapped}>(it)({passed}) }} }} }}"
            );
            emit!(text, "{prologue} if layers::are_none() {{ {direct} }} else {{ around({passed}) }} }} }}");
        }
    }

    fn checks(&self, is_from_12: &str) -> String {
        let check = |it: &Parameter| {
            format!("Section::require_variable(p_{}, \"MPI_{}\", {is_from_12});", it.name, self.call.name)
        };
        self.call.kept_arrays().filter(|_| self.binding == Binding::F08).map(check).collect()
    }

    /// Each goes on to whatever the program would have reached by the ordinary name. `mpifort` puts the name that ends in
    /// `_lasting` in place of the checked one, where it has seen that no array is a copy.
    fn write_checked(&self, text: &mut String, output: &str) {
        let inputs = self.inputs();
        let names = Vec::from_iter(inputs.iter().map(|(name, _)| name.as_str())).join(", ");
        let types = Vec::from_iter(inputs.iter().map(|(_, rust)| *rust)).join(", ");
        for (checked, ordinary) in self.call.checked_f08_names() {
            let mut body = String::new();
            emit!(body, "match layers::wrapper_for_fortran({:?}) {{", ordinary.to_lowercase() + "_");
            emit!(
                body,
                "Some(it) => std::mem::transmute::<usize, unsafe extern \"C\" fn({types})>(it)({names}),"
            );
            emit!(body, "None => body_of_{}({names}) }}", self.symbols()[0]);
            let lasting = ordinary.to_lowercase() + "_lasting_";
            let checking = format!("{} body_of_{lasting}({names})", self.checks("|| true"));
            export(text, &[lasting], &inputs, output, &body);
            export(text, &[checked.to_lowercase() + "_"], &inputs, output, &checking);
        }
    }

    /// Like MPICH's, a Fortran binding calls C's name if something wraps that, and is `otherwise` on its own. The calls that
    /// get and set attributes never do, and `mpi_f08` uses the `PMPI_` name unless the call has a buffer.
    fn through_c(&self, output: &str, otherwise: String) -> String {
        let has = |is_meant: fn(&Kind) -> bool| self.call.parameters.iter().any(|it| is_meant(&it.kind));
        let has_attribute = has(|it| matches!(it, Kind::Attribute { .. }));
        if !self.in_fortran()
            || !self.call.in_c
            || has(|it| matches!(it, Kind::Texts(_)))
            || has_attribute && !self.has_callback()
        {
            return otherwise;
        }
        let is_direct =
            self.binding == Binding::F08 && !has(|it| matches!(it, Kind::Buffer | Kind::Location));
        let c = Entry { binding: Binding::C, ..*self };
        let (mut before, mut after) = (String::new(), String::new());
        let arguments = self.call.parameters.iter().map(|it| self.for_c(&c, it, &mut before, &mut after));
        let arguments = Vec::from_iter(arguments).join(", ");
        let types = Vec::from_iter(c.inputs().into_iter().map(|(_, rust)| rust)).join(", ");
        let mut wrapper = format!("layers::wrapper_for_fortran({:?})", c.symbols()[usize::from(is_direct)]);
        match self.call.name.as_str() {
            // A wrapper in C may call Fortran's, to have that language's constants set up.
            "Init" | "Init_thread" => {
                wrapper += ".filter(|_| { static ONCE: std::sync::OnceLock<()> = std::sync::OnceLock::new(); ONCE.set(()).is_ok() })";
            }
            // C's length counts the NUL.
            "Info_get_string" => {
                before += "let len = p_buflen.cast::<i32>(); let given = *len; if given > 0 { *len = given.saturating_add(1) }";
                after += "*len = if result == 0 && *p_flag.cast::<i32>() != 0 { *len - 1 } else { given };";
            }
            _ => {}
        }
        format!(
            "if let Some(wrapper) = {wrapper} {{ {before} \
             let result = std::mem::transmute::<usize, unsafe extern \"C\" fn({types}) -> {output}>(wrapper)({arguments}); \
             {after} result }} else {{ {otherwise} }}"
        )
    }

    fn has_callback(&self) -> bool {
        self.call.parameters.iter().any(|it| matches!(it.kind, Kind::Function(_)))
    }

    /// One of Fortran's arguments as `c` takes it. Adds what has to be done before and after that call.
    fn for_c(&self, c: &Entry, parameter: &Parameter, before: &mut String, after: &mut String) -> String {
        let (raw, copy) = (format!("p_{}", parameter.name), format!("c_{}", parameter.name));
        let (own, theirs) = (self.integer(&parameter.kind).rust(), c.integer(&parameter.kind).rust());
        let mut copied = |value: String| {
            emit!(before, "let mut {copy} = {value};");
            format!("{copy}.as_mut_ptr().cast()")
        };
        match &parameter.kind {
            Kind::OnlyC(_) => "std::ptr::null_mut()".into(),
            Kind::Buffer | Kind::Location => format!("{}.address()", self.argument(parameter)),
            Kind::Status => format!("to_c::status({raw})"),
            Kind::Weights => format!("sentinel::weights_in_c({raw})"),
            Kind::Text if parameter.written => {
                emit!(after, "to_c::return_text(&{copy}, {raw}, {raw}_len);");
                copied(format!("to_c::room_for_text({raw}_len)"))
            }
            Kind::Text => copied(format!("to_c::text({raw}, {raw}_len)")),
            Kind::Address if self.binding == Binding::Fortran && self.call.name == "Buffer_detach" => {
                copied("[0_i64]".into())
            }
            Kind::Attribute { .. } => {
                emit!(before, "let word = {}; to_c::LANGUAGE.set(word.language);", self.argument(parameter));
                emit!(after, "to_c::LANGUAGE.set(Language::C);");
                "word.value".into()
            }
            Kind::Index => {
                let count = if parameter.array { "*p_outcount.cast()" } else { "1" };
                let has_indices = "result == 0 || result == crate::constants::ERR_IN_STATUS";
                let has_indices = if parameter.array { has_indices } else { "true" };
                emit!(after, "if {has_indices} {{ to_c::count_from_one({raw}, {count}) }}");
                if !parameter.array {
                    emit!(before, "*{raw}.cast::<i32>() = crate::constants::UNDEFINED;");
                }
                raw
            }
            _ if c.by_value(parameter) => format!("{raw}.cast::<{own}>().read_unaligned().into()"),
            _ if own == theirs => raw,
            _ => {
                if parameter.written {
                    emit!(after, "*{raw}.cast::<i32>() = {copy}[0] as i32;");
                }
                copied(format!(
                    "to_c::widen({raw}, {})",
                    if parameter.array { "*p_count.cast()" } else { "1" }
                ))
            }
        }
    }

    fn symbols(&self) -> Vec<String> {
        let Call { prefix, name, parameters, .. } = self.call;
        match self.binding {
            Binding::C => ["", "P"].map(|it| format!("{it}{prefix}_{}", self.call.c_name())).into(),
            // MPICH's module `mpi` has a second name for callers that pass a `C_PTR`.
            Binding::Fortran if parameters.iter().any(|it| it.name == "baseptr") => {
                [name, &format!("{name}_cptr")].map(|name| fortran_manglings(prefix, name)).concat()
            }
            Binding::Fortran => fortran_manglings(prefix, name),
            Binding::F08 => {
                // MPICH 4.2 gave the large-count forms the standard's names.
                let mut names = vec![self.call.f08_name(), self.call.c_name() + self.call.f08_suffix()];
                names.dedup();
                // That is Intel MPI's name, though it takes a descriptor too.
                names.extend((name == "Free_mem").then(|| "Free_mem_f08".into()));
                let both = |name| [format!("{prefix}_{name}_"), format!("P{prefix}R_{name}_")];
                names.iter().flat_map(both).map(|it| it.to_lowercase()).collect()
            }
        }
    }

    fn in_fortran(&self) -> bool {
        self.binding != Binding::C
    }

    fn integer(&self, kind: &Kind) -> Integer {
        kind.integer(self.call.width, self.in_fortran())
    }

    fn by_value(&self, parameter: &Parameter) -> bool {
        parameter.kind.is_scalar() && !parameter.written && !parameter.array && !self.in_fortran()
    }

    fn inputs(&self) -> Vec<(String, &'static str)> {
        let input = |parameter: &Parameter| {
            let rust =
                if self.by_value(parameter) { self.integer(&parameter.kind).rust() } else { "*mut u8" };
            (format!("p_{}", parameter.name), rust)
        };
        if !self.in_fortran() {
            return self.call.parameters.iter().map(input).collect();
        }
        let mut inputs: Vec<_> = self.call.fortran_parameters().map(input).collect();
        if self.call.returns == Returns::ErrorCode {
            inputs.push(("ierror".into(), "*mut i32"));
        }
        let texts = self.call.parameters.iter().filter(|parameter| parameter.kind == Kind::Text);
        inputs.extend(texts.map(|parameter| (format!("p_{}_len", parameter.name), "usize")));
        inputs
    }

    /// `mpi_f08` passes buffers by descriptor, and they may be array sections that need a contiguous copy.
    fn with_sections(&self) -> String {
        let buffers: Vec<_> = self.call.parameters.iter().filter(|p| p.kind == Kind::Buffer).collect();
        if self.binding != Binding::F08 || buffers.is_empty() {
            return self.through_c("i32", self.checked_invocation());
        }
        let mut body = String::new();
        for Parameter { name, written, .. } in &buffers {
            emit!(body, "let (p_{name}, section_{name}) = Section::of(p_{name}, {written});");
        }
        // What follows the call uses the library's state too.
        let has_any =
            Vec::from_iter(buffers.iter().map(|p| format!("section_{}.is_some()", p.name))).join(" || ");
        emit!(
            body,
            "let _entry = if {has_any} {{ regrow_rank::apart_for_call(|| regrow_rank::threads::enter(true)) }} else {{ None }};"
        );
        let request = self.call.parameters.iter().find(|p| p.kind == Kind::Handle("Request"));
        emit!(body, "let code = {};", self.through_c("i32", self.checked_invocation()));
        for Parameter { name, .. } in &buffers {
            let request =
                request.map_or("None".into(), |p| format!("(code == 0).then(|| {})", self.argument(p)));
            emit!(body, "if let Some(section) = section_{name} {{ section.after_call({request}); }}");
        }
        body + "code"
    }

    fn checked_invocation(&self) -> String {
        // The standard has the tool interface return its own codes and call no handler, from any thread.
        if self.call.name.starts_with("T_") {
            return "crate::constants::T_ERR_CANNOT_INIT".into();
        }
        let (name, owner) = (format!("{}_{}", self.call.prefix, self.call.c_name()), self.owner());
        let (entry, body) = match self.home {
            Home::Unsupported { why } => ("anytime", format!("Err(Error::unsupported({why:?}))")),
            Home::Module(_) if self.call.anytime => ("anytime", self.null_checks() + &self.invocation()),
            Home::Module(_) => ("call", self.null_checks() + &self.invocation()),
        };
        let entry = format!("{entry}::<{}, {}>", !self.call.any_thread, self.call.is_local);
        format!("entry::{entry}(&{name:?}, {owner}, || {{ {body} }}, || {{ {} }})", self.null_results())
    }

    fn results(&self) -> impl Iterator<Item = &Parameter> {
        self.call.parameters.iter().filter(|parameter| parameter.is_result)
    }

    /// A call that has nowhere to put a result fails before it has any effect. Only C can pass a null pointer.
    fn null_checks(&self) -> String {
        let check = |Parameter { name, .. }: &Parameter| format!("entry::require({name:?}, p_{name})?; ");
        self.results().filter(|_| !self.in_fortran()).map(check).collect()
    }

    /// A call that fails gives the null handle for each object that it was to make.
    fn null_results(&self) -> String {
        let clear = |parameter: &Parameter| match parameter.kind {
            Kind::Handle(handle) => Some(format!(
                "let _ = {}.set(Handle::new(crate::constants::{}_NULL)); ",
                self.argument(parameter),
                handle.to_uppercase()
            )),
            _ => None,
        };
        self.results().filter_map(clear).collect()
    }

    /// The object whose error handler hears of a failure.
    fn owner(&self) -> String {
        if matches!(self.call.name.as_str(), "File_open" | "File_delete" | "Register_datarep") {
            return "Owner::File(Handle::NULL)".into();
        }
        let owner = |parameter: &Parameter| match parameter.kind {
            Kind::Handle(handle @ ("Comm" | "Win" | "File")) if !parameter.written => {
                Some(format!("Owner::{handle}({})", self.argument(parameter)))
            }
            // A call that frees its object has no other parameter.
            Kind::Handle(handle @ ("Win" | "File")) if self.call.parameters.len() == 1 => Some(format!(
                "Owner::{handle}({}.handle().unwrap_or(Handle::NULL))",
                self.argument(parameter)
            )),
            _ => None,
        };
        self.call.parameters.iter().find_map(owner).unwrap_or("Owner::Nobody".into())
    }

    fn invocation(&self) -> String {
        let Home::Module(module) = self.home else {
            panic!("calls.txt: {} has no error code, so it cannot be unsupported", self.call.name);
        };
        let arguments: Vec<_> = self.call.fortran_parameters().map(|p| self.argument(p)).collect();
        let (own, of_plan) =
            arguments.split_at(arguments.len() - self.call.plan.map_or(0, |(_, taken)| taken));
        let invocation = format!("crate::{module}::{}({})", self.call.function, own.join(", "));
        match self.call.plan {
            Some((method, _)) => format!("{invocation}?.{method}({})", of_plan.join(", ")),
            None => invocation,
        }
    }

    fn argument(&self, parameter: &Parameter) -> String {
        let raw = format!("p_{}", parameter.name);
        let integer = self.integer(&parameter.kind);
        let value = match self.by_value(parameter) {
            true => raw.clone(),
            false => format!("{raw}.cast::<{}>().read_unaligned()", integer.rust()),
        };
        let ints = format!("Ints::of_{}({raw})", integer.rust());
        let language = match (self.binding, &parameter.kind) {
            (Binding::C, _) if self.has_callback() => "to_c::LANGUAGE.replace(Language::C)",
            (Binding::C, _) => "Language::C",
            (_, Kind::Attribute { fortran: Integer::Int }) => "Language::Fortran77",
            _ => "Language::Fortran",
        };
        let from = if self.in_fortran() { "fortran" } else { "c" };
        let text = if self.in_fortran() { format!("{raw}, {raw}_len") } else { raw.clone() };
        match &parameter.kind {
            Kind::Location if self.binding == Binding::F08 => {
                format!("Buffer::from_fortran(Section::start({raw}))")
            }
            Kind::Buffer | Kind::Location | Kind::Boolean => format!("Buffer::from_{from}({raw})"),
            Kind::Status => format!("Statuses::from_{from}({raw})"),
            Kind::Text if parameter.written => format!("OutText::from_{from}({text})"),
            Kind::Text => format!("text::from_{from}({text})"),
            Kind::Weights => format!("sentinel::weights({raw})"),
            Kind::Ranges => ints,
            // Outside mpi_f08 this is the buffer itself, not a place for its address.
            Kind::Address if self.binding == Binding::Fortran && self.call.name == "Buffer_detach" => {
                "Out::new(Ints::of_i64((&mut 0_i64 as *mut i64).cast()))".into()
            }
            Kind::Function(_) => format!("Callback::new({raw})"),
            // A request's callbacks get the very variable that the program passed, and may change it.
            Kind::Attribute { .. } if self.in_fortran() && self.call.name == "Grequest_start" => {
                format!("Word {{ value: {raw}.expose_provenance() as i64, language: {language} }}")
            }
            Kind::Attribute { .. } if parameter.written => {
                format!("OutWord {{ out: Out::new({ints}), language: {language} }}")
            }
            Kind::Attribute { .. } => format!("Word {{ value: {value}.into(), language: {language} }}"),
            Kind::Handle(_) if parameter.array => format!("Handles::new({ints})"),
            Kind::Handle(handle) if parameter.written => format!("Slot::<{handle}>::new({ints})"),
            Kind::Handle(handle) => format!("Handle::<{handle}>::new({value} as i32)"),
            Kind::Index if self.in_fortran() && parameter.array => format!("{ints}.counting_from_one()"),
            Kind::Index if self.in_fortran() => format!("Out::new({ints}.counting_from_one())"),
            _ if parameter.array => ints,
            _ if parameter.written => format!("Out::new({ints})"),
            Kind::Logical if self.in_fortran() => format!("fortran::is_true({value})"),
            Kind::Logical => format!("{value} != 0"),
            Kind::Wide { .. } => format!("i64::from({value})"),
            _ => value,
        }
    }
}
