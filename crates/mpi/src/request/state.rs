//! Where one operation stands.

use std::rc::Rc;

use super::generalized::Generalized;
use crate::abi::{Section, Statuses};
use crate::error::{Error, Result};
use crate::point::receive::Receiving;
use crate::point::to_self;
use crate::progress::{self, Task};
use crate::status::Status;
use crate::window::Answer;

pub enum State {
    /// A persistent request that has not been started.
    Inactive,
    Done(Outcome),
    Receiving(Receiving),
    /// A receive that a thread is waiting for, and that another may cancel.
    Awaited(regrow_rank::Request),
    /// A synchronous send.
    Sending(regrow_rank::Request),
    /// A one-sided operation that has a result.
    Fetching(Rc<Answer>),
    Working(Task<Result<()>>),
    Generalized(Rc<Generalized>),
}

/// An operation that failed has a status too.
#[derive(Clone)]
pub struct Outcome {
    pub status: Status,
    pub error: Option<Error>,
}

/// What is known about a request without asking `regrow_rank`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// Null or inactive.
    Idle,
    Complete,
    Pending(regrow_rank::Request),
    InBackground,
    /// Waits for `MPI_Grequest_complete`.
    WithProgram,
}

impl Outcome {
    pub const fn of(status: Status) -> Self {
        Self { status, error: None }
    }

    #[inline(always)]
    pub fn report(self, out: Statuses) -> Result<()> {
        out.set(self.status);
        self.error.map_or(Ok(()), Err)
    }
}

impl State {
    pub const DONE: Self = Self::Done(Outcome::of(Status::EMPTY));

    #[inline(always)]
    pub(super) fn stage(&mut self) -> Stage {
        match self {
            Self::Inactive => Stage::Idle,
            Self::Done(_) => Stage::Complete,
            Self::Receiving(receiving) => Stage::Pending(receiving.request()),
            Self::Awaited(request) | Self::Sending(request) => Stage::Pending(*request),
            Self::Fetching(answer) => answer.pending().map_or(Stage::Complete, Stage::Pending),
            Self::Working(task) => match task.take_outcome() {
                Some(result) => {
                    *self = Self::Done(Outcome { status: Status::EMPTY, error: result.err() });
                    Stage::Complete
                }
                None => Stage::InBackground,
            },
            Self::Generalized(generalized) if generalized.is_complete() => Stage::Complete,
            Self::Generalized(_) => Stage::WithProgram,
        }
    }

    #[inline(always)]
    pub fn wait(mut self) -> Outcome {
        while self.stage() == Stage::InBackground {
            progress::wait_any(&[]);
        }
        match self {
            Self::Done(outcome) => outcome,
            Self::Receiving(receiving) => receiving.wait(),
            Self::Generalized(generalized) => generalized.finish(),
            Self::Sending(request) => {
                progress::wait(request);
                to_self::note_ended(request);
                Outcome::of(Status::EMPTY)
            }
            Self::Fetching(answer) => Outcome { status: Status::EMPTY, error: answer.finish().err() },
            Self::Inactive | Self::Awaited(_) | Self::Working(_) => Outcome::of(Status::EMPTY),
        }
    }

    /// Lets the operation go on with no request.
    pub(super) fn abandon(self, sections: Vec<Section>) -> Result<()> {
        match self {
            Self::Receiving(receiving) => receiving.abandon(sections),
            Self::Sending(request) => {
                to_self::note_ended(request);
                regrow_rank::forget(request);
            }
            Self::Generalized(generalized) => generalized.free()?,
            // MPI forbids freeing a collective in progress. It may still write to the copies, so they stay.
            Self::Working(_) => std::mem::forget(sections),
            // Its epoch finishes an answer.
            Self::Inactive | Self::Awaited(_) | Self::Done(_) | Self::Fetching(_) => {}
        }
        Ok(())
    }
}
