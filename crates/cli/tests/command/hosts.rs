//! Where a job's machines come from. Only `regrow init` is run.

use crate::sandbox::Sandbox;
use regrow_job::JobDir;

/// Each machine's name and slots, with `hosts` as the file of that name.
fn machines(options: &str, variable: Option<(&str, &str)>, hosts: &[u8]) -> Result<String, String> {
    let sandbox = Sandbox::new();
    std::fs::write(sandbox.path("hosts"), hosts).unwrap();
    let output =
        sandbox.command(&format!("regrow init job -k 1{options} -- true")).envs(variable).output().unwrap();
    if !output.status.success() {
        assert_eq!((output.status.code(), sandbox.path("job").exists()), (Some(2), false));
        return Err(String::from_utf8_lossy(&output.stderr).into());
    }
    let job = JobDir::open(&sandbox.path("job")).unwrap();
    let dealt = regrow_control::deal_ranks(job.description().ranks, &job.description().hosts);
    let machines = job
        .description()
        .hosts
        .iter()
        .zip(dealt)
        .map(|(host, ranks)| format!("{}:{}", host.name, ranks.len()));
    Ok(Vec::from_iter(machines).join(" "))
}

const BOTH: &str = "127.0.0.11:2 127.0.0.12:2";

#[test]
fn a_hosts_file_may_be_saved_by_notepad_or_powershell() {
    let text = "\u{feff}127.0.0.[11-12]:2\r\n";
    let wide = Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    for bytes in [text.as_bytes(), &wide, b"# caf\xe9\r127.0.0.11:2\r127.0.0.12:2"] {
        assert_eq!(machines(" --hosts hosts", None, bytes).unwrap(), BOTH);
    }
}

#[test]
fn the_allocation_of_pbs_or_lsf_is_the_default_and_its_last_hosts_can_be_spares() {
    let file = b"127.0.0.11\n127.0.0.12\n127.0.0.11\n127.0.0.12\n";
    for variable in [
        ("PBS_NODEFILE", "hosts"),
        ("LSB_DJOB_HOSTFILE", "hosts"),
        ("LSB_MCPU_HOSTS", "127.0.0.11 2 127.0.0.12 2 "),
        ("LSB_HOSTS", "127.0.0.11 127.0.0.11 127.0.0.12 127.0.0.12"),
    ] {
        assert_eq!(machines("", Some(variable), file).unwrap(), BOTH);
    }
    let under_pbs = |options| machines(options, Some(("PBS_NODEFILE", "hosts")), file);
    assert_eq!(under_pbs(" --spares 1").unwrap(), "127.0.0.11:2 127.0.0.12:0");
    assert_eq!(under_pbs(" --machines 1").unwrap(), "m0:1");
    assert!(under_pbs(" --spares 2").unwrap_err().contains("leaves no host"));
}

#[test]
fn an_allocation_that_cannot_be_read_is_refused_by_its_variables_name() {
    for variable in [("PBS_NODEFILE", "gone"), ("PBS_NODEFILE", "hosts"), ("LSB_MCPU_HOSTS", "127.0.0.11 x")]
    {
        assert!(machines("", Some(variable), b"").unwrap_err().contains(variable.0));
    }
}
