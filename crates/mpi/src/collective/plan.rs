//! A collective whose arguments have been checked, and the three ways to carry it out.

use std::rc::Rc;

use super::{Channel, Link};
use crate::abi::Slot;
use crate::comm::Comm;
use crate::error::Result;
use crate::handle::Handle;
use crate::info::Info;
use crate::progress;
use crate::request::{self, Request, State};

/// Blocking collectives follow one another on every member, so the order of their messages tells them
/// apart. One tag for all keeps a program's pattern of receives the same from step to step.
const BLOCKING_TAG: i32 = 0;

pub trait Steps: AsyncFn(Link<'_>) + 'static {}
impl<F: AsyncFn(Link<'_>) + 'static> Steps for F {}

pub struct Plan<F> {
    comm: Rc<Comm>,
    steps: F,
}

/// Carries out blocking collective steps.
pub fn run<T>(comm: &Comm, steps: impl AsyncFnOnce(Link<'_>) -> T) -> Result<T> {
    let channel = Channel::new(comm.context.get().collective(), BLOCKING_TAG);
    let value = progress::block_on(steps(channel.link(comm)));
    channel.outcome().map(|()| value)
}

impl<F: AsyncFn(Link<'_>) + 'static> Plan<F> {
    pub fn new(comm: Rc<Comm>, steps: F) -> Self {
        Self { comm, steps }
    }

    pub fn run(self) -> Result<()> {
        run(&self.comm, self.steps)
    }

    pub fn start(self, out: Slot<Request>) -> Result<()> {
        let tag = self.comm.tags.next_nonblocking();
        request::give(Rc::new(self).spawn(tag), out)
    }

    /// The tag is taken now, since members may start their persistent collectives in different orders.
    pub fn persist(self, _hints: Handle<Info>, out: Slot<Request>) -> Result<()> {
        let (tag, plan) = (self.comm.tags.next_persistent()?, Rc::new(self));
        request::give_persistent(out, move || plan.clone().spawn(*tag))
    }

    fn spawn(self: Rc<Self>, tag: i32) -> State {
        State::Working(progress::spawn(async move {
            let channel = Channel::new(self.comm.context.get().collective(), tag);
            (self.steps)(channel.link(&self.comm)).await;
            channel.outcome().map_err(|error| error.on(&self.comm))
        }))
    }
}
