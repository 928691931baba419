//! Finds out whether `--fabric` can be had, and words the answer.

use crate::words::{Result, refusal, say};
use regrow_fabric::{Settings, probe};
use regrow_job::{Description, Fabric};
use std::net::IpAddr;

pub enum Verdict {
    /// With the provider and the device.
    Opens(String),
    /// With what to tell the user.
    FallsBack(String),
}

/// Lanes are not encrypted, and only lanes use the fabric.
pub fn choose(wanted: Fabric, encrypt: bool) -> Result<Fabric> {
    match wanted {
        Fabric::Ofi if encrypt => Err(refusal!(
            "--fabric ofi would send messages in the clear, despite --encrypt. Leave out one of the two."
        )),
        Fabric::Auto if encrypt => {
            say("messages on a fabric are not encrypted, so with --encrypt the job uses TCP");
            Ok(Fabric::Tcp)
        }
        _ => Ok(wanted),
    }
}

/// Tries it as the daemon at `address` would, unless the job uses TCP anyway.
pub fn check(job: &Description, address: IpAddr) -> Result<Option<Verdict>> {
    let advice = "`fi_info -t FI_EP_RDM` shows what it offers, and LD_LIBRARY_PATH and FI_PROVIDER choose";
    match (job.fabric != Fabric::Tcp).then(|| probe(&Settings::new(address, &job.environment))).transpose() {
        Ok(provider) => Ok(provider.map(Verdict::Opens)),
        Err(cause) if job.fabric == Fabric::Auto => Ok(Some(Verdict::FallsBack(format!(
            "libfabric cannot be opened ({cause}), so messages use TCP. {advice}"
        )))),
        Err(cause) => Err(refusal!("libfabric cannot be opened ({cause}). {advice}. Or use --fabric tcp.")),
    }
}
