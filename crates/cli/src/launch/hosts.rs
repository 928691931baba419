//! The hosts file: lines of `host[:slots] [port=P] [rack=R] [spare]`, with `#` for comments.
//!
//! A host may have Slurm's ranges. Hosts with only commas between them share the words that follow the last.

use crate::contact::address;
use regrow_control::Order;
use regrow_job::MOST_RANKS;
use std::collections::HashMap;
use std::num::{NonZeroU16, NonZeroU32};

const MOST_HOSTS: usize = 1 << 16;
/// No name has one, so they mean nothing.
const QUOTES: [char; 6] = ['"', '\'', '“', '”', '‘', '’'];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Host {
    /// A name or an address.
    pub host: String,
    pub slots: Option<u32>,
    pub port: Option<u16>,
    pub rack: Option<String>,
    pub spare: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Hosts {
    pub hosts: Vec<Host>,
    /// Each time that the list comes to a host: its place in `hosts`, and the slots that it gets there.
    turns: Vec<(usize, u32)>,
}

impl Hosts {
    /// It has no turns unless the list comes back to a host that is no spare.
    pub fn order(&self) -> Order {
        let workers = Vec::from_iter((0..self.hosts.len()).filter(|&place| !self.hosts[place].spare));
        let of_worker =
            |&(place, slots): &(usize, u32)| Some((workers.binary_search(&place).ok()? as u32, slots));
        let turns = Vec::from_iter(self.turns.iter().filter_map(of_worker));
        Order(if turns.is_sorted_by_key(|turn| turn.0) { Vec::new() } else { turns })
    }
}

/// Lines that repeat a host and port add to its slots, as they do for other launchers.
pub fn parse(text: &str) -> Result<Hosts, String> {
    let (mut hosts, mut indices, mut turns) =
        (Vec::<Host>::new(), HashMap::new(), Vec::<(usize, u32)>::new());
    for (number, line) in (1..).zip(text.lines()) {
        let at_line = |problem: String| format!("line {number}: {problem}");
        for host in parse_line(line).map_err(at_line)? {
            let index = *indices.entry((host.host.to_lowercase(), host.port)).or_insert(hosts.len());
            let slots = host.slots.unwrap_or(1);
            match turns.last_mut().filter(|last| last.0 == index) {
                Some(last) => last.1 = last.1.saturating_add(slots),
                None => turns.push((index, slots)),
            }
            match hosts.get_mut(index) {
                _ if turns.len() > MOST_RANKS as usize => {
                    return Err(at_line(format!("there are slots for over {MOST_RANKS} ranks")));
                }
                None if index == MOST_HOSTS => {
                    return Err(at_line(format!("there are over {MOST_HOSTS} hosts")));
                }
                None => hosts.push(host),
                Some(earlier) if (&earlier.rack, earlier.spare) == (&host.rack, host.spare) => {
                    earlier.slots = Some(earlier.slots.unwrap_or(1).saturating_add(slots));
                }
                Some(_) => return Err(at_line(format!("{} contradicts an earlier line", host.host))),
            }
        }
    }
    if hosts.iter().all(|host| host.spare) {
        return Err(if hosts.is_empty() { "it names no host" } else { "every host is a spare" }.into());
    }
    Ok(Hosts { hosts, turns })
}

/// One list of hosts that gives each program's ranks to that program's own list. Without a number, it has one for each slot.
pub fn in_turn(programs: &[(&str, Option<u32>)]) -> Result<String, String> {
    let mut shares: Vec<(String, u32)> = Vec::new();
    for &(list, ranks) in programs {
        let hosts = parse(&lines_of(list))?.hosts;
        let mut left =
            ranks.unwrap_or(hosts.iter().map(|it| it.slots.unwrap_or(1)).fold(0, u32::saturating_add));
        for (hosts_left, Host { host, slots, .. }) in (1..=hosts.len() as u32).rev().zip(hosts) {
            let share = slots.filter(|_| hosts_left > 1).unwrap_or(left.div_ceil(hosts_left)).min(left);
            if share == 0 {
                break;
            }
            left -= share;
            shares.push((host, share));
        }
    }
    Ok(Vec::from_iter(shares.iter().map(|(host, share)| format!("{host} slots={share}"))).join(","))
}

/// What stands between the commas that are in no brackets.
fn entries(line: &str) -> impl Iterator<Item = &str> {
    let mut is_in_brackets = false;
    line.split('#').next().unwrap_or_default().split(move |character| {
        is_in_brackets = character == '[' || is_in_brackets && character != ']';
        character == ',' && !is_in_brackets
    })
}

/// In a list on the command line, commas stand for the ends of lines.
pub fn lines_of(list: &str) -> String {
    Vec::from_iter(list.lines().flat_map(entries)).join("\n")
}

fn parse_line(line: &str) -> Result<Vec<Host>, String> {
    let (mut hosts, mut first_bare) = (Vec::<Host>::new(), 0);
    for entry in entries(line) {
        let own = parse_entry(entry)?;
        if let Some(last) = own.last().filter(|it| it.spare || entry.contains('=')) {
            // Those after a colon are one host's.
            let slots = last.slots.filter(|_| address::split(entry).1.is_none());
            for bare in &mut hosts[first_bare..] {
                *bare = Host { host: bare.host.clone(), slots: bare.slots.or(slots), ..last.clone() };
            }
            first_bare = hosts.len() + own.len();
        }
        hosts.extend(own);
        if hosts.len() > MOST_HOSTS {
            return Err(format!("there are over {MOST_HOSTS} hosts"));
        }
    }
    Ok(hosts)
}

fn parse_entry(entry: &str) -> Result<Vec<Host>, String> {
    let entry = Vec::from_iter(entry.replace(QUOTES, "").split('=').map(str::trim)).join("=");
    let mut words = entry.split_whitespace().filter(|&word| word != ":");
    let Some(first) = words.next() else { return Ok(Vec::new()) };
    let (pattern, slots) = address::split(first);
    let parse_slots = |text: &str| match text.parse::<NonZeroU32>() {
        Ok(slots) => Ok(slots.get()),
        Err(_) => Err(format!("`{text}` is not a number of slots")),
    };
    let is_number = |word: &str| word.bytes().all(|byte| byte.is_ascii_digit());
    let slots = slots.filter(|slots| !slots.is_empty() || !words.clone().next().is_some_and(is_number));
    let mut host = Host { slots: slots.map(parse_slots).transpose()?, ..Host::default() };
    for word in words {
        let (key, value) = word.split_once('=').map_or((word, None), |(key, value)| (key, Some(value)));
        match (&*key.to_lowercase(), value) {
            ("spare", None) => host.spare = true,
            ("port", Some(port)) => {
                host.port =
                    Some(port.parse::<NonZeroU16>().map_err(|_| format!("`{port}` is not a port"))?.get());
            }
            ("rack", Some(rack)) if !rack.is_empty() => host.rack = Some(rack.to_owned()),
            // The spellings of LSF, Open MPI and Torque.
            (slots, None) if is_number(slots) && host.slots.is_none() => {
                host.slots = Some(parse_slots(slots)?)
            }
            ("slots" | "cpu" | "count" | "np", Some(slots)) => host.slots = Some(parse_slots(slots)?),
            ("max_slots" | "max-slots", Some(_)) => {}
            _ => return Err(format!("`{word}` is not understood")),
        }
    }
    let names = expand(pattern).ok_or_else(|| {
        format!("`{pattern}` is not a range such as node[01-16,20], of at most {MOST_HOSTS} hosts")
    })?;
    // A resolver would take a number for an address.
    if names.iter().any(|name| !regrow_job::is_machine_name(name) || is_number(name)) {
        return Err(format!("`{first}` is not a host's name or address"));
    }
    Ok(names.into_iter().map(|name| Host { host: name, ..host.clone() }).collect())
}

/// The names that Slurm means by `r[1-2]n[08-10,15]`.
fn expand(pattern: &str) -> Option<Vec<String>> {
    let mut parts = pattern.split('[');
    let mut names = vec![parts.next()?.to_owned()];
    for part in parts {
        let ((ranges, after), mut numbers) = (part.split_once(']')?, Vec::new());
        for range in ranges.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            let (width, range) =
                (first.len(), first.parse::<u32>().ok()?..last.parse::<u32>().ok()?.checked_add(1)?);
            if range.is_empty() || width > 10 || names.len() * (numbers.len() + range.len()) > MOST_HOSTS {
                return None;
            }
            numbers.extend(range.map(|number| format!("{number:0width$}")));
        }
        names = names
            .iter()
            .flat_map(|name| numbers.iter().map(move |it| format!("{name}{it}{after}")))
            .collect();
    }
    Some(names)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Result<Vec<Host>, String> {
        super::parse(text).map(|list| list.hosts)
    }

    #[test]
    fn a_list_has_an_order_only_if_it_comes_back_to_a_host_that_is_no_spare() {
        let order = |text| super::parse(text).unwrap().order().0;
        assert_eq!(order("a\na\ns spare\nb:3\na\nb"), [(0, 2), (1, 3), (0, 1), (1, 1)]);
        assert_eq!([order("a\na\nb"), order("s spare\na\ns spare\na\nb")], [[], []]);
    }

    #[test]
    fn every_field_is_read() {
        let hosts =
            parse("# the cluster\n\na:4 port=7000 rack=east # first\r\n[::1] spare\nc slots=2\n").unwrap();
        let a = Host {
            host: "a".into(),
            slots: Some(4),
            port: Some(7000),
            rack: Some("east".into()),
            spare: false,
        };
        let b = Host { host: "::1".into(), spare: true, ..Host::default() };
        assert_eq!(hosts, [a, b, Host { host: "c".into(), slots: Some(2), ..Host::default() }]);
    }

    #[test]
    fn a_repeated_host_is_one_machine_unless_its_port_differs() {
        let hosts = parse("a\na\na:2\na port=7000").unwrap();
        assert_eq!(hosts.iter().map(|host| host.slots).collect::<Vec<_>>(), [Some(4), None]);
    }

    #[test]
    fn ranges_are_expanded_as_slurm_does() {
        let hosts = parse("r[1-2]n[09-10].lab:2,gpu[7,9-10] spare, login").unwrap();
        let names = Vec::from_iter(hosts.iter().map(|host| &*host.host)).join(" ");
        assert_eq!(names, "r1n09.lab r1n10.lab r2n09.lab r2n10.lab gpu7 gpu9 gpu10 login");
        assert_eq!((hosts[3].slots, hosts[6].spare, hosts[7].spare), (Some(2), true, false));
        for bad in ["n[2-1]", "n[1-2", "n1]", "n[]", "n[a-c]", "n[1-4000000000]", "n[1-999][1-999]", "n,4"] {
            assert!(parse(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn words_are_for_all_hosts_before_them_on_a_line_but_for_one_in_a_list() {
        let same =
            |line: &str, lines: &str| assert_eq!(parse(line).unwrap(), parse(lines).unwrap(), "{line}");
        same("a,b:2 rack=x, c,d rack=y, e", "a rack=x\nb:2 rack=x\nc rack=y\nd rack=y\ne");
        same("a\nb:2,c,d slots=4 port=9 spare", "a\nb:2 port=9 spare\nc:4 port=9 spare\nd:4 port=9 spare");
        same("a,b:2", "a\nb:2");
        same(&lines_of("n[1,2],b spare"), "n1\nn2\nb spare");
    }

    #[test]
    fn slots_may_be_spelled_as_for_any_launcher() {
        for line in ["a 4", "a: 4", "a : 4", "a\tSlots = 4", "a cpu=4", "a np=4", "\"a:4\",", "a:3\nA"] {
            assert_eq!(parse(line), parse("a:4"), "{line}");
        }
    }

    #[test]
    fn quotes_are_no_part_of_a_value_wherever_it_stands() {
        for line in [r#"a rack="east" slots='4'"#, r#"a:4 rack="east""#, "'a' 4 rack=“east”"] {
            assert_eq!(parse(line), parse("a:4 rack=east"), "{line}");
        }
    }

    #[test]
    fn a_mistake_is_named_with_its_line() {
        for bad in
            ["b:x", "b:0", "b port=70000", "b rack=", "b sparse", "-oProxyCommand=x", "../b", "a rack=r"]
        {
            assert!(parse(&format!("a\n{bad}")).unwrap_err().starts_with("line 2: "), "{bad}");
        }
        assert!(parse("# nothing").is_err() && parse("a spare").is_err());
    }
}
