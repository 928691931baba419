//! Whether a machine can use `--network verbs`.

use super::findings::{Findings, Topic};
use super::sizing::ranks_to_host;
use bytesize::ByteSize;
use regrow_job::Description;
use regrow_shm::lane::MOST_SOCKETS_OUT;
use regrow_shm::lane::window::{NARROW_SIZE, WIDE_SIZE};
use rustix::process::{Resource, getrlimit};

pub fn check(job: &Description, me: usize, findings: &mut Findings) {
    match regrow_node::open_adapter(job, job.hosts[me].address.ip()) {
        None => {}
        Some(Err(failure)) => {
            findings.fatal(Topic::Verbs, format!("{failure}. Mend that, or leave out --network verbs."))
        }
        Some(Ok(adapter)) => {
            findings.note(Topic::Verbs, format!("a trial write through {} has arrived.", adapter.port));
            let own = job.hosts[me].address.ip();
            if let Some(fast) = adapter
                .port
                .roce
                .map(|(it, _)| it.to_canonical())
                .filter(|&it| it != own && !own.is_loopback())
            {
                let text = format!(
                    "checkpoints go by {own}, and not by the adapter's {fast}. Name the machine by that address."
                );
                findings.warn(Topic::Verbs, text);
            }
            // A machine gets about as many lanes as its ranks have to others.
            let lanes = ranks_to_host(job)[me] * MOST_SOCKETS_OUT.min(job.hosts.len() - 1) as u64;
            let pinned = lanes * (NARROW_SIZE + WIDE_SIZE) as u64;
            if let Some(most) = getrlimit(Resource::Memlock).current.filter(|&most| most < pinned) {
                let (most, pinned) = (ByteSize(most), ByteSize(pinned));
                let text = format!(
                    "`ulimit -l` is {most}, and the daemon may pin {pinned}. Lanes beyond that use TCP. Make it unlimited."
                );
                findings.warn(Topic::Verbs, text);
            }
        }
    }
}
