//! Writes each entry point's twin for the other ABIs, and their table of constants. `src/abi/foreign` explains them.

use crate::constants::Constant;
use crate::emit;
use crate::kinds::Kind;
use crate::table::{Call, Parameter, Returns};

/// An entry point's inputs, the body that its twin calls, and its language.
pub struct Twin<'a> {
    pub call: &'a Call,
    pub symbol: &'a str,
    pub inputs: &'a [(String, &'static str)],
    pub in_fortran: bool,
}

/// The family of an integer's constants, by the name that the table of calls gives it.
fn family(call: &str, parameter: &Parameter) -> Option<&'static str> {
    Some(match (&parameter.kind, parameter.name.as_str()) {
        (Kind::Handle(handle), _) => handle,
        (Kind::Int, name) => match name {
            "dest" | "source" | "root" | "target_rank" | "rank_source" | "rank_dest" | "ranks1"
            | "ranks2" => "Rank",
            "rank" if call.starts_with("Win_") => "Rank",
            "tag" | "sendtag" | "recvtag" => "Tag",
            "errorcode" | "errorclass" | "err" if call != "Abort" => "Error",
            "required" | "provided" => "Level",
            "result" => "Comparison",
            "status" => "Topology",
            "combiner" => "Combiner",
            "order" => "Order",
            "distribs" => "Distribution",
            "dargs" => "Block",
            "typeclass" => "Class",
            "split_type" => "Split",
            "lock_type" => "Lock",
            "assert" => "Assertions",
            "amode" => "Access",
            "whence" => "Whence",
            _ if name.ends_with("keyval") => "Key",
            _ => return None,
        },
        _ => return None,
    })
}

/// The limit on a string that some ABI gives less room.
fn limit(call: &str, parameter: &Parameter) -> Option<&'static str> {
    Some(match parameter.name.as_str() {
        "string" => "MAX_ERROR_STRING",
        "version" => "MAX_LIBRARY_VERSION_STRING",
        "comm_name" | "type_name" | "win_name" => "MAX_OBJECT_NAME",
        "key" if call == "Info_get_nthkey" => "MAX_INFO_KEY",
        _ => return None,
    })
}

impl Twin<'_> {
    pub fn write(&self, text: &mut String, output: &str, body_output: &str) {
        let signature = crate::exports::signature(self.inputs, output);
        let language = if self.in_fortran { "Fortran" } else { "C" };
        let takes_function = self.call.parameters.iter().any(|it| matches!(it.kind, Kind::Function(_)));
        emit!(
            text,
            "#[inline(never)] unsafe extern \"C\" fn twin_of_{}{signature} {{ unsafe {{",
            self.symbol
        );
        emit!(
            text,
            "foreign::twin(Language::{language}, {takes_function}, |abi| {{ {} }}) }} }}",
            self.body(body_output)
        );
    }

    fn has(&self, name: &str) -> bool {
        self.inputs.iter().any(|it| it.0 == format!("p_{name}"))
    }

    /// An integer that the program has passed.
    fn value(&self, name: &str) -> String {
        if self.in_fortran {
            format!("(*p_{name}.cast::<i32>() as i64)")
        } else {
            format!("(p_{name} as i64)")
        }
    }

    /// How many elements a parameter has. `None` for an array of a call that is not supported.
    fn count(&self, parameter: &Parameter) -> Option<String> {
        let comm = || format!("abi.inward(Family::Comm, {})", self.value("comm"));
        let blocks =
            |which| format!("arguments::blocks({}, {})[{which}]", comm(), self.call.name.contains("eighbor"));
        Some(match parameter.name.as_str() {
            _ if !parameter.array => "1".into(),
            "sendtypes" => format!("if abi.is_in_place(p_sendbuf) {{ 0 }} else {{ {} }}", blocks(0)),
            "recvtypes" => blocks(1),
            _ => {
                let name = ["max_datatypes", "count", "incount", "n", "ndims"]
                    .into_iter()
                    .find(|it| self.has(it))?;
                format!("usize::try_from({}).unwrap_or(0)", self.value(name))
            }
        })
    }

    fn body(&self, output: &str) -> String {
        let Call { name: call, parameters, returns, .. } = self.call;
        let (mut before, mut after) = (String::new(), String::new());
        if let (Some(from), Some(to)) = (parameters.first(), parameters.get(1))
            && call.starts_with("Status_")
            && call.contains('2')
        {
            return format!("p_{}.copy_from(p_{}, abi.status_len()); 0", to.name, from.name);
        }
        // `MPI_Comm_f2c` and the like take or give a handle as Fortran has it.
        let in_fortran = "foreign::of(Language::Fortran).unwrap()";
        match (returns, parameters.first().map(|it| (&it.kind, &it.name))) {
            (Returns::Value(Kind::Handle(family)), Some((_, name))) => {
                return format!(
                    "abi.outward(Family::{family}, {in_fortran}.inward(Family::{family}, p_{name}.into())) as _"
                );
            }
            (Returns::Value(_), Some((Kind::Handle(family), name)))
                if call.ends_with("_c2f") || call.ends_with("_toint") =>
            {
                return format!(
                    "{in_fortran}.outward(Family::{family}, abi.inward(Family::{family}, p_{name})) as _"
                );
            }
            _ => {}
        }
        let mut argument = |(raw, rust): &(String, &str)| {
            let Some(parameter) = parameters.iter().find(|it| format!("p_{}", it.name) == *raw) else {
                return raw.clone();
            };
            let is_read = !parameter.is_only_written;
            let mut copy = |making: String| {
                emit!(before, "let mut own_{raw} = {making};");
                format!("own_{raw}.address()")
            };
            match (&parameter.kind, family(call, parameter), self.count(parameter)) {
                (_, Some(family), _) if *rust != "*mut u8" => {
                    format!("abi.inward(Family::{family}, {raw}.into()) as _")
                }
                (_, Some(family), Some(count)) => {
                    copy(format!("arguments::Copies::new(abi, Family::{family}, {raw}, {count}, {is_read})"))
                }
                (Kind::Status, _, Some(count)) => {
                    copy(format!("statuses::Copies::new(abi, {raw}, {count}, {is_read})"))
                }
                (Kind::Text, ..)
                    if let Some(limit) =
                        limit(call, parameter).filter(|_| parameter.written && !self.in_fortran) =>
                {
                    let len = if self.has("resultlen") { "p_resultlen" } else { "std::ptr::null_mut()" };
                    copy(format!("arguments::Text::new(abi, {raw}, {len}, crate::constants::{limit})"))
                }
                (Kind::Buffer | Kind::Location, ..) => format!("abi.buffer({raw})"),
                (Kind::Weights, ..) => format!("abi.weights({raw})"),
                (Kind::Function(_), ..) => format!("abi.function({raw})"),
                _ if call == "File_set_view" && parameter.name == "disp" && !self.in_fortran => {
                    format!("abi.displacement({raw})")
                }
                _ => raw.clone(),
            }
        };
        let arguments = Vec::from_iter(self.inputs.iter().map(&mut argument)).join(", ");
        let has_ierror = self.in_fortran && *returns == Returns::ErrorCode;
        let code = if has_ierror { "*ierror" } else { "result" };
        if let Some(Parameter { kind, .. }) =
            parameters.iter().find(|it| it.name == "attribute_val" && it.written)
        {
            let key = format!("abi.inward(Family::Key, {})", self.value(&parameters[1].name));
            let is_wide = kind.integer(self.call.width, self.in_fortran).rust() == "i64";
            emit!(
                after,
                "if {code} == 0 && *p_flag.cast::<i32>() != 0 {{ abi.attribute({key}, p_attribute_val, {is_wide}) }}"
            );
        }
        if call.starts_with("Type_get_contents") {
            let datatype = format!("abi.inward(Family::Datatype, {})", self.value("datatype"));
            emit!(after, "if {code} == 0 {{ let [mut count, mut other, mut combiner] = [0_i64; 3];");
            let [count, other, combiner] =
                ["count", "other", "combiner"].map(|it| format!("(&raw mut {it}).cast()"));
            match call.ends_with("_c") {
                true => emit!(
                    after,
                    "body_of_MPI_Type_get_envelope_c({datatype}, {count}, {other}, {other}, {other}, {combiner});"
                ),
                false => emit!(
                    after,
                    "body_of_MPI_Type_get_envelope({datatype}, {count}, {other}, {other}, {combiner});"
                ),
            }
            emit!(after, "abi.contents(combiner as i32, p_integers.cast(), count as usize) }}");
        }
        let result = match returns {
            Returns::ErrorCode if has_ierror => {
                "if let Some(code) = ierror.as_mut() { *code = abi.outward(Family::Error, *code) as i32 }"
            }
            Returns::ErrorCode => "abi.outward(Family::Error, result) as i32",
            _ => "result",
        };
        format!("{before} let result: {output} = body_of_{}({arguments}); {after} {result}", self.symbol)
    }
}

/// A function, since a table of strings would have to be relocated in every process.
pub fn rows(table: &str, constants: &[Constant]) -> String {
    let (mut text, mut others) = (String::new(), String::new());
    for line in table.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
        let [family, name, ref rest @ ..] = Vec::from_iter(line.split_whitespace())[..] else {
            panic!("other_abis.txt: expected `family NAME` and three values, found `{line}`");
        };
        let own = constants
            .iter()
            .find(|it| it.name == name)
            .unwrap_or_else(|| panic!("constants.txt lacks {name}"));
        emit!(text, "(Family::{family}, [{}, {}]),", own.value, own.fortran.unwrap_or(own.value));
        emit!(others, "{}", rest.join(" "));
    }
    format!(
        "fn rows() -> impl Iterator<Item = Row> {{ [{text}].into_iter().zip({others:?}.lines()).map(|((family, own), line)| {{ \
         let mut words = line.split(' '); (family, own, std::array::from_fn(|_| words.next().unwrap_or_default())) }}) }}"
    )
}
