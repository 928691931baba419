//! What each source of delay is called, and what a user can do about it.

use super::Source::{self, Held, Waited};
use regrow_protocol::lateness::{Awaited, Reason};

impl Source {
    pub fn what(self) -> &'static str {
        self.words().0
    }

    pub fn advice(self) -> &'static str {
        self.words().1
    }

    fn words(self) -> (&'static str, &'static str) {
        match self {
            Held(Reason::Delivery) => (
                "sends held after unforeseen receives",
                "Name the source in place of MPI_ANY_SOURCE, flush one-sided calls less often, or keep more work in flight, so that nobody waits for each answer",
            ),
            Held(Reason::Choice) => (
                "sends held after Waitany or Waitsome",
                "Use MPI_Waitall where the order does not matter, or keep more work in flight",
            ),
            Held(Reason::Poll) => (
                "sends held after tests or probes",
                "Use MPI_Wait or MPI_Recv where the rank has nothing else to do, or keep more work in flight",
            ),
            Held(Reason::Synchronous) => (
                "sends held for synchronous sends",
                "Use MPI_Send or MPI_Isend in place of MPI_Ssend and MPI_Issend",
            ),
            Held(Reason::Clock) => (
                "sends held after reading a clock",
                "Turn off the program's timers, or time many steps at once",
            ),
            Held(Reason::File) => (
                "sends held after using files",
                "Use files and the system's random numbers less often between messages",
            ),
            Held(Reason::Output) => ("sends held after printing", "Print less, or less often"),
            Held(Reason::Forecast) => (
                "sends held for unsaved forecasts",
                "Post receives earlier, or in an order that repeats from step to step",
            ),
            Held(Reason::Checkpoint) => {
                ("sends held after captures", "Raise --archive-every, or --checkpoint-every")
            }
            Held(Reason::Start | Reason::Recovery) => ("sends held for a start or a recovery", ""),
            Waited(Awaited::Message | Awaited::Poll) => ("waits for messages", ""),
            Waited(Awaited::Predecessor) => ("waits for a predecessor's lease", ""),
            Waited(Awaited::Choice) => (
                "waits for a forecast choice",
                "Put the requests that complete first at the front of those given to MPI_Waitany, or use MPI_Waitall",
            ),
            Waited(Awaited::Receipts) => (
                "waits for loggers to catch up",
                "Receipts are made faster than they can be saved: read less from files, or use a faster network",
            ),
            Waited(Awaited::Lease) => {
                ("waits before changing files", "Write and flush files less often, in larger pieces")
            }
            Waited(Awaited::Page) => {
                ("waits for room in the sender log", "Raise --log-memory, or give a faster --store")
            }
            Waited(Awaited::Capture) => (
                "pauses for checkpoints",
                "Raise --checkpoint-every, and --log-memory if a filling log brings them sooner",
            ),
        }
    }
}
