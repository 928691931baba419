//! The values of `--bind-to` and `--map-by`, as MPICH, Open MPI and Slurm spell them.

use regrow_job::binding::{Cpu, Domain, Level, MOST_CPUS, parse_cpus};

const BINDINGS: &str = "write none, hwthread, core, l2cache, l3cache, numa or socket, perhaps with `:N`; auto; or CPUs, as in user:0+1,2+3";
const MAPPINGS: &str =
    "write slot, hwthread, core, l2cache, l3cache, numa or socket, as in socket, socket:PE=4 or ppr:2:socket";
/// Open MPI's words for what Regrow does anyway.
const QUALIFIERS: [&str; 4] = ["overload-allowed", "overload", "if-supported", "oversubscribe"];

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BindTo {
    None,
    /// An equal part of the machine.
    Auto,
    Domain(Domain),
    Listed(Vec<Vec<Cpu>>),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct MapBy {
    /// `None` for slots.
    pub domain: Option<Domain>,
    /// The N of `ppr:N:socket`.
    pub ranks_in_each: Option<u32>,
    /// The N of `PE=N`.
    pub cpus: Option<u32>,
    pub are_threads: bool,
}

pub fn bind_to(text: &str) -> Result<BindTo, &'static str> {
    let text = text.trim().to_ascii_lowercase();
    let words = text.split(',').filter(|word| !["quiet", "q", "verbose", "v"].contains(word));
    let text = Vec::from_iter(words).join(",");
    let parts =
        Vec::from_iter(text.split(':').filter(|part| !part.split(',').all(|it| QUALIFIERS.contains(&it))));
    let bind_to = match parts[..] {
        ["none" | "no" | "off"] => Some(BindTo::None),
        ["auto"] => Some(BindTo::Auto),
        ["rr" | "rank"] => Some(BindTo::Domain(Domain(Level::Core, 1))),
        ["user" | "map_cpu", list] => listed(list, |cpus| parse_cpus(&cpus.replace('+', ","))),
        ["mask_cpu", list] => listed(list, mask),
        [name] => level(name).map(|level| BindTo::Domain(Domain(level, 1))),
        [name, number] => {
            level(name).zip(count(number)).map(|(level, count)| BindTo::Domain(Domain(level, count)))
        }
        _ => None,
    };
    bind_to.ok_or(BINDINGS)
}

pub fn map_by(text: &str) -> Result<MapBy, &'static str> {
    let text = text.trim().to_ascii_lowercase();
    let (mut parts, mut map) = (text.split([':', ',']), MapBy::default());
    let mut name = parts.next().unwrap_or_default();
    if name == "ppr" {
        map.ranks_in_each = Some(parts.next().and_then(count).ok_or(MAPPINGS)?);
        name = parts.next().filter(|name| level(name).is_some()).ok_or(MAPPINGS)?;
    }
    if name != "slot" && !text.starts_with(':') {
        map.domain = Some(Domain(level(name).ok_or(MAPPINGS)?, 1));
    }
    for part in parts.filter(|part| !QUALIFIERS.contains(part)) {
        match (part.strip_prefix("pe="), &mut map.domain) {
            (Some(cpus), _) => map.cpus = Some(count(cpus).ok_or(MAPPINGS)?),
            _ if ["hwtcpus", "corecpus"].contains(&part) => map.are_threads = part == "hwtcpus",
            (None, Some(Domain(_, together))) => *together = count(part).ok_or(MAPPINGS)?,
            (None, None) => return Err(MAPPINGS),
        }
    }
    Ok(map)
}

pub fn cpu_set(text: &str) -> Result<Box<[Cpu]>, &'static str> {
    parse_cpus(text).map(Vec::into).ok_or("write CPUs such as 0-7,16")
}

pub fn count(text: &str) -> Option<u32> {
    text.trim().parse().ok().filter(|count| (1..=MOST_CPUS).contains(count))
}

fn level(name: &str) -> Option<Level> {
    Some(match name.strip_suffix('s').unwrap_or(name) {
        "hwthread" | "thread" => Level::Thread,
        "core" | "l1cache" | "l1dcache" | "cache1" => Level::Core,
        "l2cache" | "l2ucache" | "cache2" => Level::L2Cache,
        "l3cache" | "l3ucache" | "cache3" | "cache" => Level::L3Cache,
        "numa" | "ldom" => Level::Numa,
        "socket" | "sock" | "package" => Level::Socket,
        "machine" | "board" | "node" => Level::Machine,
        _ => return None,
    })
}

/// Slurm writes `3*2` for `3,3`.
fn listed(list: &str, parse: impl Fn(&str) -> Option<Vec<Cpu>>) -> Option<BindTo> {
    let mut ranks = Vec::new();
    for item in list.split(',') {
        let (cpus, times) = item.split_once('*').unwrap_or((item, "1"));
        ranks.extend(std::iter::repeat_n(parse(cpus)?, count(times)? as usize));
    }
    Some(BindTo::Listed(ranks))
}

fn mask(hexadecimal: &str) -> Option<Vec<Cpu>> {
    let digits = hexadecimal.trim_start_matches("0x").chars().rev().map(|digit| digit.to_digit(16));
    let digits = digits.collect::<Option<Vec<_>>>()?;
    let is_set = |cpu: &Cpu| digits.get(*cpu as usize / 4).is_some_and(|digit| digit >> (cpu % 4) & 1 == 1);
    Some(Vec::from_iter((0..MOST_CPUS).filter(is_set))).filter(|cpus| !cpus.is_empty())
}
