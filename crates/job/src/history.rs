//! The job's events, one line of JSON each. Daemons remember only the latest few thousand, and only of one leg.
//!
//! Lines are only ever appended, and may repeat or be torn. Reading puts that right.

use crate::directory::DESCRIPTION;
use crate::{Description, JobDir};
use regrow_control::{Event, What};
use regrow_nfs::OpenFresh;
use std::fs::OpenOptions;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::time::SystemTime;

const HISTORY: &str = "history.jsonl";
const HOOKED: &str = "hooked";
const SIGN_OF_LIFE: &str = "sign-of-life";
pub(crate) const HEARTBEAT: &str = "heartbeat";

impl JobDir {
    /// Adds `events`, some of which may be there already.
    pub fn keep_history(&self, events: &[Event]) -> io::Result<()> {
        if events.is_empty() || self.is_replaced() {
            return Ok(());
        }
        // The first newline ends whatever a writer that died has left.
        let mut lines = vec![b'\n'];
        for event in events {
            serde_json::to_writer(&mut lines, event)?;
            lines.push(b'\n');
        }
        let path = self.path().join(HISTORY);
        OpenOptions::new().append(true).create(true).mode(0o600).open_fresh(path)?.write_all(&lines)
    }

    /// The number of the last event that was handed to the command of `--on-event`, or that came before the job had one.
    pub fn last_hooked_event(&self) -> u64 {
        // A leg numbers its events from the end of the history that it found.
        let mut inherited = u64::MAX;
        for leg in (0..=self.leg()).rev().map(|leg| self.path_of_leg(leg)) {
            if let Some(noted) =
                regrow_nfs::read_to_string(leg.join(HOOKED)).ok().and_then(|it| it.parse().ok())
            {
                return inherited.min(noted);
            }
            let description = regrow_nfs::read(leg.join(DESCRIPTION)).unwrap_or_default();
            let description = serde_json::from_slice::<Description>(&description).ok();
            let description =
                if inherited == u64::MAX { Some(self.description()) } else { description.as_ref() };
            let Some(Description { on_event: Some(_), resumed, .. }) = description else { break };
            let last = resumed.as_ref().and_then(|it| it.past.events.last());
            inherited = inherited.min(last.map_or(0, |event| event.number));
        }
        inherited
    }

    pub fn note_hooked_event(&self, number: u64) -> io::Result<()> {
        self.overwrite(HOOKED, &number.to_string())
    }

    /// Shows machines that are cut off that the job is still running. Each `sign` must differ from those before it.
    pub fn give_sign_of_life(&self, sign: &str) -> io::Result<()> {
        self.overwrite(SIGN_OF_LIFE, sign)
    }

    /// Shows a command that cannot reach the job that it is running. The file is never made here, since the job may be being deleted.
    pub fn give_heartbeat(&self) -> io::Result<()> {
        self.require_own()?;
        let unix_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
        let mut file = OpenOptions::new().write(true).open_fresh(self.leg_path().join(HEARTBEAT))?;
        file.write_all(format!("{unix_ms} {}\n", this_network()).as_bytes())
    }

    /// It changes for as long as the job runs.
    pub fn heartbeat(&self) -> Option<String> {
        regrow_nfs::read_to_string(self.leg_path().join(HEARTBEAT)).ok()
    }

    /// When the latest was given, by the calendar of the file system.
    pub fn last_heartbeat(&self) -> Option<SystemTime> {
        regrow_nfs::metadata(self.leg_path().join(HEARTBEAT)).and_then(|it| it.modified()).ok()
    }

    /// When the latest was given, and on which computer. `None` if that was on this network, where a refused call says more.
    pub fn heartbeat_from_elsewhere(&self) -> Option<(u64, String)> {
        let text = self.heartbeat()?;
        let (unix_ms, network) = text.lines().next()?.split_once(' ').filter(|it| it.1 != this_network())?;
        Some((unix_ms.parse().ok()?, network.split_once(' ')?.1.into()))
    }

    /// The file is never empty in between.
    fn overwrite(&self, name: &str, text: &str) -> io::Result<()> {
        if self.is_replaced() {
            return Ok(());
        }
        let path = self.leg_path().join(name);
        OpenOptions::new()
            .write(true)
            .create(true)
            .truncate(false)
            .mode(0o600)
            .open_fresh(path)?
            .write_all(text.as_bytes())
    }

    pub fn sign_of_life(&self) -> Option<Vec<u8>> {
        regrow_nfs::read(self.leg_path().join(SIGN_OF_LIFE)).ok()
    }

    /// Whether the machine `name` has been declared lost after all that it has `known`, and nobody has said since that the job is over.
    pub fn goes_on_without(&self, name: &str, known: &[Event]) -> bool {
        let is_relevant = |event: &Event| match &event.what {
            What::MachineLost { machine, .. } | What::MachineJoined { machine, .. } => machine == name,
            what => matches!(what, What::Started { .. } | What::Resumed { .. } | What::Ended(_)),
        };
        self.history(&[]).into_iter().rfind(is_relevant).is_some_and(|last| {
            // A copy of the directory may have been taken just after a predecessor was lost.
            matches!(last.what, What::MachineLost { .. })
                && known
                    .last()
                    .is_none_or(|known| (known.unix_ms, known.number) < (last.unix_ms, last.number))
                && self.last_exit_record().is_none_or(|it| !it.committed && !it.view.events.contains(&last))
        })
    }

    /// All that has been kept, together with `latest`: oldest first, and each once.
    pub fn history(&self, latest: &[Event]) -> Vec<Event> {
        let bytes = regrow_nfs::read(self.path().join(HISTORY)).unwrap_or_default();
        let kept = bytes.split(|&byte| byte == b'\n').filter_map(|line| serde_json::from_slice(line).ok());
        let mut events: Vec<Event> = kept.chain(latest.iter().cloned()).collect();
        // Numbers start again with each leg.
        events.sort_by_key(|event| (event.unix_ms, event.number));
        events.dedup();
        events
    }
}

/// The namespace, and the computer's name.
fn this_network() -> String {
    let namespace = regrow_nfs::read_link("/proc/self/ns/net").unwrap_or_default();
    format!("{} {}", namespace.display(), rustix::system::uname().nodename().to_string_lossy())
}
