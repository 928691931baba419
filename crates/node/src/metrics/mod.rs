//! This machine's metrics, for Prometheus.
//!
//! The event loop leaves a reading on a shelf once a second, and never waits for the shelf. A thread of its own
//! answers from that. So whatever strangers ask, and however often, the event loop does the same.

mod families;
#[expect(clippy::disallowed_methods, reason = "it runs on the thread for metrics")]
mod server;

use crate::counters::{costs, reports};
use crate::daemon_state::DaemonState;
use families::Reading;
use regrow_control::View;
use regrow_job::JobDir;
use regrow_protocol::Time;
use regrow_protocol::machine::Machine;
use server::{Page, Server};
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

const READ_EVERY: Duration = Duration::from_secs(1);

pub struct Metrics {
    shelf: Arc<Mutex<Option<Reading>>>,
    next_reading: Time,
}

impl Metrics {
    /// `None` if the job has not asked for metrics. A port that is taken is no reason to lose a machine.
    pub fn serve(job: &JobDir, ip: IpAddr) -> Option<Metrics> {
        let address = SocketAddr::new(ip, job.description().metrics_port?);
        let shelf = Arc::<Mutex<Option<Reading>>>::default();
        let (readings, job) = (shelf.clone(), job.clone());
        let serving = Server::bind(address).and_then(|server| {
            std::thread::Builder::new().name("metrics".into()).spawn(move || serve(server, &job, &readings))
        });
        if let Err(cause) = &serving {
            tracing::warn!(
                "cannot serve metrics on {address}: {cause}. This machine works on without; \
                 give the next job another --metrics-port"
            );
        }
        serving.ok().map(|_| Metrics { shelf, next_reading: Time::ZERO })
    }

    pub fn tick(&mut self, machine: &Machine, state: &DaemonState, view: &View, now: Time) {
        if now >= self.next_reading
            && let Ok(mut shelf) = self.shelf.try_lock()
        {
            self.next_reading = now + READ_EVERY;
            *shelf = Some(Reading {
                me: state.me,
                name: state.name.clone(),
                // The ledger would have to copy its events to add one, while they are shared.
                view: View { events: Arc::default(), ..view.clone() },
                costs: costs(machine, state),
                lateness: state.totals.lateness,
                ranks: reports(machine, state),
            });
        }
    }
}

/// Each page is made at most once for each reading.
fn serve(server: Server, job: &JobDir, shelf: &Mutex<Option<Reading>>) {
    let (name, description) = (job.name(), job.description());
    let (mut reading, mut metrics, mut targets) = (None, None, None);
    server.run(|path| {
        if let Some(newer) = shelf.lock().expect("a panic ends the process").take() {
            (reading, metrics, targets) = (Some(newer), None, None);
        }
        let page = match (path, &reading) {
            ("/metrics" | "/targets", None) => return Page::error("503 Service Unavailable"),
            ("/metrics", Some(reading)) => metrics.get_or_insert_with(|| {
                Page::new("text/plain; version=0.0.4; charset=utf-8", &families::text(reading))
            }),
            ("/targets", Some(reading)) => targets.get_or_insert_with(|| {
                let targets = regrow_job::targets(&name, description, &reading.view.roster);
                Page::new("application/json", &targets.unwrap_or_default())
            }),
            _ => return Page::error("404 Not Found"),
        };
        page.clone()
    });
}
