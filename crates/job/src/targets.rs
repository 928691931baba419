//! Where Prometheus finds a job's metrics, in the one form that both `file_sd` and `http_sd` read.

use crate::{Description, JobDir};
use regrow_protocol::roster::Roster;
use serde_json::{Value, json};
use std::net::SocketAddr;

impl JobDir {
    /// The name by which users know the job.
    pub fn name(&self) -> String {
        let path = self.path().canonicalize().unwrap_or_else(|_| self.path().to_owned());
        path.file_name().unwrap_or_default().to_string_lossy().into_owned()
    }
}

/// The machines that are in the job, or before it has started those that are to be. `None` if it serves no metrics.
pub fn targets(name: &str, description: &Description, roster: &Roster) -> Option<String> {
    let port = description.metrics_port?;
    let target = |address: SocketAddr, machine: &str, rack: &str| {
        json!({
            "targets": [SocketAddr::new(address.ip(), port)],
            "labels": {"regrow_job": name, "machine": machine, "rack": rack},
        })
    };
    let live = roster.machines.values().filter(|machine| !machine.lost);
    let targets: Value = match roster.machines.is_empty() {
        true => description.hosts.iter().map(|host| target(host.address, &host.name, &host.rack)).collect(),
        false => live.map(|machine| target(machine.address, &machine.name, &machine.rack)).collect(),
    };
    Some(targets.to_string())
}
