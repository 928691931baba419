//! What a target sends back: fetched data, a lock, or word that it has applied all that came before.
//!
//! A target answers an origin in the order of asking, so each answer is taken by a receive that names its source, and needs
//! no receipt of its own. Its tag is an error class.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use regrow_rank::{Address, Pattern, Payload, Request};

use super::Win;
use crate::abi::Section;
use crate::constants::{ERR_RMA_RANGE, SUCCESS};
use crate::datatype::Data;
use crate::error::{Result, ensure};
use crate::global::Global;
use crate::point::Incoming;
use crate::progress;
use crate::scratch::Scratch;

/// Up to this, a result is kept aside until the call that completes it. Programs fetch many values that they do not need
/// into one variable, and which it is left with must not depend on timing.
const LONGEST_KEPT_ASIDE: usize = 16 << 10;

static LATEST: Global<Weak<Answer>> = Global::new(Weak::new());

/// Both its epoch and a request may wait for it.
pub struct Answer {
    target: usize,
    pending: Cell<Option<Request>>,
    room: RefCell<Option<Room>>,
}

struct Room {
    result: Data,
    aside: Scratch,
    _direct: Option<Incoming>,
    section: Option<Section>,
}

impl Answer {
    /// Awaits the next answer from `target`, which must be [finished](Self::finish).
    pub(super) fn expect(win: &Win, target: usize, result: Option<Data>) -> Rc<Self> {
        let source = Some(win.comm.group.world_rank(target));
        let pattern = Pattern { source, context: win.comm.context.get().point_to_point(), tag: None };
        let long = result.as_ref().filter(|result| result.len() > LONGEST_KEPT_ASIDE);
        let direct = long.map(|result| Incoming::post(pattern, result));
        let mut aside = Scratch::zeroed(result.as_ref().filter(|_| direct.is_none()).map_or(0, Data::len));
        let request = match &direct {
            Some(incoming) => incoming.request,
            // SAFETY: the bytes of `aside` stay where they are until `finish` has waited.
            None => unsafe { regrow_rank::receive(pattern, aside.as_mut_ptr(), aside.len()) },
        };
        let room = result.map(|result| Room { result, aside, _direct: direct, section: None });
        let answer = Rc::new(Self { target, pending: Cell::new(Some(request)), room: room.into() });
        LATEST.with(|latest| *latest = Rc::downgrade(&answer));
        answer
    }

    /// Its receive, unless it has been finished.
    pub fn pending(&self) -> Option<Request> {
        self.pending.get()
    }

    /// Waits for it, unless that has been done, and gives the program its result.
    pub fn finish(&self) -> Result<()> {
        let status = loop {
            let Some(request) = self.pending.get() else { return Ok(()) };
            if let Some(status) = progress::try_wait(request) {
                break status;
            }
        };
        regrow_rank::threads::rouse(self.pending.take());
        if let Some(Room { result, aside, section, .. }) = self.room.take() {
            result.unpack(&aside[..aside.len().min(status.len as usize)]);
            section.into_iter().for_each(|mut section| section.copy_out());
        }
        ensure!(
            status.tag == SUCCESS,
            status.tag,
            "An operation named memory that rank {} has not attached to the window.",
            self.target
        );
        Ok(())
    }

    /// Finishes them all, even if some fail.
    pub(super) fn finish_all(answers: impl IntoIterator<Item = Rc<Self>>) -> Result<()> {
        answers.into_iter().map(|answer| answer.finish()).fold(Ok(()), Result::and)
    }
}

pub(super) fn send(win: &Win, origin: usize, payload: &dyn Payload) {
    let tag = if win.service.borrow_mut().take_refusal(origin) { ERR_RMA_RANGE } else { SUCCESS };
    let (to, context) = (win.comm.group.world_rank(origin), win.comm.context.get().point_to_point());
    regrow_rank::send(Address { to, context, tag }, payload);
}

/// Keeps a Fortran array section's copy until its answer has come, if the call that is ending fetches into it.
/// Otherwise gives it back.
pub fn keep_section(section: Section) -> Option<Section> {
    let Some(latest) = LATEST.with(|latest| latest.upgrade()) else { return Some(section) };
    match latest.room.borrow_mut().as_mut().filter(|room| section.is_at(room.result.buffer())) {
        Some(room) => room.section.replace(section),
        None => Some(section),
    }
}
