//! The hosts file: lines of `host[:slots] [port=P] [rack=R] [spare]`, with `#` for comments.

use crate::contact::address;
use std::num::{NonZeroU16, NonZeroU32};

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Host {
    /// A name or an address.
    pub host: String,
    pub slots: Option<u32>,
    pub port: Option<u16>,
    pub rack: Option<String>,
    pub spare: bool,
}

/// Lines that repeat a host and port add to its slots, as they do for other launchers.
pub fn parse(text: &str) -> Result<Vec<Host>, String> {
    let mut hosts: Vec<Host> = Vec::new();
    for (number, line) in (1..).zip(text.lines()) {
        let at_line = |problem: String| format!("line {number}: {problem}");
        let Some(host) = parse_line(line).map_err(at_line)? else { continue };
        match hosts.iter_mut().find(|earlier| (&earlier.host, earlier.port) == (&host.host, host.port)) {
            None => hosts.push(host),
            Some(earlier) if (&earlier.rack, earlier.spare) == (&host.rack, host.spare) => {
                earlier.slots = Some(earlier.slots.unwrap_or(1).saturating_add(host.slots.unwrap_or(1)));
            }
            Some(_) => return Err(at_line(format!("{} contradicts an earlier line", host.host))),
        }
    }
    if hosts.iter().all(|host| host.spare) {
        return Err(if hosts.is_empty() { "it names no host" } else { "every host is a spare" }.into());
    }
    Ok(hosts)
}

/// One list of hosts that gives each program's ranks to that program's own list. Without a number, it has one for each slot.
pub fn in_turn(programs: &[(&str, Option<u32>)]) -> Result<String, String> {
    let mut shares: Vec<(String, u32)> = Vec::new();
    for &(list, ranks) in programs {
        let hosts = parse(&list.replace(',', "\n"))?;
        let mut left =
            ranks.unwrap_or(hosts.iter().map(|it| it.slots.unwrap_or(1)).fold(0, u32::saturating_add));
        for (hosts_left, Host { host, slots, .. }) in (1..=hosts.len() as u32).rev().zip(hosts) {
            let share = slots.filter(|_| hosts_left > 1).unwrap_or(left.div_ceil(hosts_left)).min(left);
            if share == 0 {
                break;
            } else if shares.iter().rev().skip_while(|it| it.0 == host).any(|it| it.0 == host) {
                return Err(format!(
                    "{host} comes again after another. A machine starts with consecutive ranks, so reorder the programs"
                ));
            }
            left -= share;
            shares.push((host, share));
        }
    }
    Ok(Vec::from_iter(shares.iter().map(|(host, share)| format!("{host} slots={share}"))).join(","))
}

fn parse_line(line: &str) -> Result<Option<Host>, String> {
    let mut words = line.split('#').next().unwrap_or_default().split_whitespace();
    let Some(first) = words.next() else { return Ok(None) };
    let (name, slots) = address::split(first);
    if !regrow_job::is_machine_name(name) {
        return Err(format!("`{first}` is not a host's name or address"));
    }
    let parse_slots = |text: &str| match text.parse::<NonZeroU32>() {
        Ok(slots) => Ok(slots.get()),
        Err(_) => Err(format!("`{text}` is not a number of slots")),
    };
    let mut host =
        Host { host: name.to_owned(), slots: slots.map(parse_slots).transpose()?, ..Host::default() };
    for word in words {
        match word.split_once('=') {
            None if word == "spare" => host.spare = true,
            Some(("port", port)) => {
                host.port =
                    Some(port.parse::<NonZeroU16>().map_err(|_| format!("`{port}` is not a port"))?.get());
            }
            Some(("rack", rack)) if !rack.is_empty() => host.rack = Some(rack.to_owned()),
            // Open MPI's spellings.
            Some(("slots", slots)) => host.slots = Some(parse_slots(slots)?),
            Some(("max_slots" | "max-slots", _)) => {}
            _ => return Err(format!("`{word}` is not understood")),
        }
    }
    Ok(Some(host))
}

#[cfg(test)]
mod tests {
    use super::*;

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
    fn a_mistake_is_named_with_its_line() {
        for bad in
            ["b:x", "b:0", "b port=70000", "b rack=", "b sparse", "-oProxyCommand=x", "../b", "a rack=r"]
        {
            assert!(parse(&format!("a\n{bad}")).unwrap_err().starts_with("line 2: "), "{bad}");
        }
        assert!(parse("# nothing").is_err() && parse("a spare").is_err());
    }
}
