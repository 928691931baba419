//! A rank's counts as JSON. Causes that never arose are left out, which keeps thousands of ranks short.

use super::{Delay, Source};
use regrow_job::Lateness;
use regrow_protocol::lateness::{Awaited, Foreseeable, Reason};
use serde::Serializer;
use serde::ser::{Serialize, SerializeMap};

/// Lists of ranks are cut short at this many.
const MOST_RANKS: usize = 16;

impl Serialize for Delay {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        match self.source {
            Source::Held(reason) => map.serialize_entry("held", reason.name())?,
            Source::Waited(awaited) => map.serialize_entry("waited", awaited.name())?,
        }
        for (name, share) in [("lasted", self.lasted), ("cost", self.cost), ("at_most", self.most)] {
            map.serialize_entry(name, &((share * 1e4).round() / 1e4))?;
        }
        map.serialize_entry("latest_rank", &self.latest)?;
        map.serialize_entry("late_count", &self.late.len())?;
        map.serialize_entry("late_ranks", &Vec::from_iter(self.late.iter().take(MOST_RANKS)))?;
        map.end()
    }
}

struct Named<'a>(&'a [&'static str], &'a [u64]);

impl Serialize for Named<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().zip(self.1).filter(|&(_, &count)| count > 0))
    }
}

pub fn by_name<S: Serializer>(lateness: &Lateness, serializer: S) -> Result<S::Ok, S::Error> {
    let Lateness { age_us, running_us, waited_us, in_vain_us, missed, unforecast, held_sends, held_us } =
        lateness;
    let (outcomes, reasons) = (Foreseeable::ALL.map(Foreseeable::name), Reason::ALL.map(Reason::name));
    let mut map = serializer.serialize_map(None)?;
    map.serialize_entry("age_us", age_us)?;
    map.serialize_entry("running_us", running_us)?;
    map.serialize_entry("waited_us", &Named(&Awaited::ALL.map(Awaited::name), waited_us))?;
    if *in_vain_us > 0 {
        map.serialize_entry("in_vain_us", in_vain_us)?;
    }
    map.serialize_entry("missed", &Named(&outcomes, missed))?;
    map.serialize_entry("unforecast", &Named(&outcomes, unforecast))?;
    map.serialize_entry("held_sends", &Named(&reasons, held_sends))?;
    map.serialize_entry("held_us", &Named(&reasons, held_us))?;
    map.end()
}
