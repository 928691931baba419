//! Waiting for requests and testing them.
//!
//! Asking `regrow_rank` which request is complete makes a receipt. So these ask only when they do not
//! know: a request that is complete already is chosen first, and waiting for all needs no choice.
//! But a program that keeps adding such requests must not starve the others, which are looked at once they have been passed over enough.
//! That depends only on what the program was told before, so replay asks at the same points.

use std::cmp::Reverse;

use regrow_rank::threads;

use super::state::Stage;
use super::{NULL, Outcome, Request, State, age, generalized, is_sent, remove, take_state, with};
use crate::abi::{Handles, Ints, Out, Section, Slot, Statuses};
use crate::constants::{ERR_COUNT, ERR_IN_STATUS, SUCCESS, UNDEFINED};
use crate::error::{Result, natural};
use crate::global::Global;
use crate::handle::Handle;
use crate::progress;
use crate::status::Status;

/// Using up an array passes a request over at most once for each of the others. This many more mean that they are being renewed.
const FURTHER_PASSES: usize = 64;

#[inline(always)]
fn stage(handle: Handle<Request>) -> Result<Stage> {
    match handle.raw() {
        raw if raw == NULL.raw() => Ok(Stage::Idle),
        _ if is_sent(handle) => Ok(Stage::Complete),
        _ => with(handle, |request| request.state.stage()),
    }
}

/// Waits for one request, and frees it unless it is persistent.
#[inline(always)]
fn finish(requests: &Handles<Request>, index: usize) -> Result<Outcome> {
    let handle = requests.get(index)?;
    if handle.raw() == NULL.raw() || is_sent(handle) {
        requests.set(index, NULL)?;
        return Ok(Outcome::of(Status::EMPTY));
    }
    let state = take_state(handle)?;
    let was_active = !matches!(state, State::Inactive);
    let outcome = if threads::is_multiple() { wait_among_threads(handle, state)? } else { state.wait() };
    let persistent = with(handle, |request| {
        request.sections.iter_mut().filter(|_| was_active).for_each(Section::copy_out);
        request.start.is_some()
    })?;
    if !persistent {
        remove(handle);
        requests.set(index, NULL)?;
    }
    Ok(outcome)
}

/// Another thread may cancel or complete the request meanwhile.
#[inline(never)]
fn wait_among_threads(handle: Handle<Request>, state: State) -> Result<Outcome> {
    let show = |state| with(handle, |request| request.state = state);
    match state {
        State::Receiving(receiving) => {
            show(State::Awaited(receiving.request()))?;
            let matched = progress::wait(receiving.request());
            show(State::Inactive).map(|()| receiving.finish(matched))
        }
        State::Generalized(generalized) if threads::may_be_several() => {
            show(State::Generalized(generalized.clone()))?;
            while !generalized.is_complete() {
                progress::wait_any_or_thread(&[]);
            }
            show(State::Inactive).map(|()| generalized.finish())
        }
        state => Ok(state.wait()),
    }
}

/// Finishes every one of `chosen`, even if some fail. The statuses are in the order of `chosen`.
fn finish_many(
    requests: &Handles<Request>,
    chosen: impl Iterator<Item = usize>,
    statuses: Statuses,
) -> Result<()> {
    report_many(chosen.map(|index| finish(requests, index)), statuses)
}

#[inline(always)]
fn report_many(outcomes: impl Iterator<Item = Result<Outcome>>, statuses: Statuses) -> Result<()> {
    let mut first_error = None;
    for (place, outcome) in outcomes.enumerate() {
        let Outcome { status, error } = outcome?;
        statuses.at(place).set(status);
        statuses.at(place).set_error(error.as_ref().map_or(SUCCESS, |error| error.class()));
        first_error = first_error.or(error);
    }
    first_error.map_or(Ok(()), |error| Err(error.with_class(ERR_IN_STATUS)))
}

fn passes(handle: Handle<Request>) -> usize {
    if is_sent(handle) { 0 } else { with(handle, |request| request.passes).unwrap_or(0) }
}

#[derive(Clone, Copy, PartialEq)]
enum Wanted {
    One,
    Some,
}

/// The active requests of an array, sorted by what is known of them.
#[derive(Default)]
struct Survey {
    complete: Vec<usize>,
    /// The places and handles of all that have entries, complete or not.
    entries: Vec<(usize, Handle<Request>)>,
    /// The places in the array of those in `pending`.
    places: Vec<usize>,
    pending: Vec<regrow_rank::Request>,
    in_background: usize,
    with_program: usize,
}

/// The last survey, whose room the next one uses. A callback that makes another meanwhile finds none.
static SPARE: Global<Option<Box<Survey>>> = Global::new(None);

impl Survey {
    #[inline]
    fn with<R>(visit: impl FnOnce(&mut Self) -> R) -> R {
        let mut survey = SPARE.with(Option::take).unwrap_or_default();
        let result = visit(&mut survey);
        SPARE.with(|spare| *spare = Some(survey));
        result
    }

    /// Says whether any request is active.
    fn take(&mut self, count: i32, requests: &Handles<Request>) -> Result<bool> {
        self.complete.clear();
        self.entries.clear();
        self.places.clear();
        self.pending.clear();
        (self.in_background, self.with_program) = (0, 0);
        for index in 0..natural(count, ERR_COUNT, "The count")? {
            let handle = requests.get(index)?;
            let stage = stage(handle)?;
            if stage != Stage::Idle && !is_sent(handle) {
                self.entries.push((index, handle));
            }
            match stage {
                Stage::Idle => {}
                Stage::Complete => self.complete.push(index),
                Stage::Pending(request) => {
                    self.places.push(index);
                    self.pending.push(request);
                }
                Stage::InBackground => self.in_background += 1,
                Stage::WithProgram => self.with_program += 1,
            }
        }
        Ok(self.complete.len() + self.pending.len() + self.in_background + self.with_program > 0)
    }

    /// Like `take`, and also looks at all that are not known to be complete if any request has been passed over enough.
    fn take_fairly(&mut self, count: i32, requests: &Handles<Request>, wanted: Wanted) -> Result<bool> {
        let is_active = self.take(count, requests)?;
        // A call for some returns all that it knows of, so it finds more only if they have been renewed.
        let is_renewed = wanted == Wanted::Some && !self.complete.is_empty();
        let patience = if is_renewed { 1 } else { count as usize + FURTHER_PASSES };
        if self.entries.iter().all(|&(_, handle)| passes(handle) < patience) {
            return Ok(is_active);
        }
        progress::poll_background();
        self.take(count, requests)?;
        self.test_pending();
        for &(_, handle) in
            self.entries.iter().filter(|(place, _)| self.complete.binary_search(place).is_err())
        {
            with(handle, |request| request.passes = 0)?;
        }
        Ok(is_active)
    }

    fn test_pending(&mut self) {
        if !self.pending.is_empty() {
            self.complete.extend(regrow_rank::test_some(&self.pending).into_iter().map(|it| self.places[it]));
        }
        self.complete.sort_unstable();
    }

    /// The places of the complete requests, for a call that returns some of them and passes over the others.
    fn chosen(&self) -> &[usize] {
        for &(_, handle) in self.entries.iter().filter(|_| !self.complete.is_empty()) {
            let _ = with(handle, |request| request.passes += 1);
        }
        &self.complete
    }

    /// If none is known to be complete, `ask` chooses among the pending ones.
    fn choose<I: IntoIterator<Item = usize>>(&mut self, ask: impl FnOnce(&[regrow_rank::Request]) -> I) {
        if self.complete.is_empty() {
            self.complete.extend(ask(&self.pending).into_iter().map(|chosen| self.places[chosen]));
        }
    }

    fn test_all(&self) -> bool {
        self.in_background + self.with_program == 0
            && (self.pending.is_empty() || regrow_rank::test_all(&self.pending))
    }

    /// The places of one or more complete requests, or `None` if none is active.
    fn wait_for<I: IntoIterator<Item = usize>>(
        &mut self,
        count: i32,
        requests: &Handles<Request>,
        wanted: Wanted,
        ask: impl Fn(&[regrow_rank::Request]) -> I,
    ) -> Result<Option<&[usize]>> {
        while self.take_fairly(count, requests, wanted)? {
            if self.with_program > 0 && threads::may_be_several() {
                self.choose(progress::wait_any_or_thread);
            } else if self.complete.len() + self.pending.len() + self.in_background == 0 {
                return Err(generalized::never_completes());
            } else {
                self.choose(&ask);
            }
            if !self.complete.is_empty() {
                return Ok(Some(self.chosen()));
            }
        }
        Ok(None)
    }

    /// The places of any complete requests, or `None` if none is active.
    fn test_for<I: IntoIterator<Item = usize>>(
        &mut self,
        count: i32,
        requests: &Handles<Request>,
        wanted: Wanted,
        ask: impl Fn(&[regrow_rank::Request]) -> I,
    ) -> Result<Option<&[usize]>> {
        progress::poll_background();
        let is_active = self.take_fairly(count, requests, wanted)?;
        if !self.pending.is_empty() {
            self.choose(ask);
        }
        Ok(is_active.then_some(self.chosen()))
    }
}

/// Of several complete requests, the one that began first. The first in the array might be renewed for ever.
fn oldest(requests: &Handles<Request>, complete: &[usize]) -> Option<usize> {
    complete.iter().copied().min_by_key(|&place| Reverse(requests.get(place).map_or(0, age)))
}

fn report_one(
    requests: &Handles<Request>,
    chosen: Option<usize>,
    index: Out,
    status: Statuses,
) -> Result<()> {
    let Some(chosen) = chosen else {
        status.set(Status::EMPTY);
        return index.set(UNDEFINED);
    };
    index.set(chosen)?;
    finish(requests, chosen)?.report(status)
}

fn report_some(
    requests: &Handles<Request>,
    chosen: Option<&[usize]>,
    count: Out,
    indices: Ints,
    statuses: Statuses,
) -> Result<()> {
    let Some(chosen) = chosen else { return count.set(UNDEFINED) };
    count.set(chosen.len())?;
    indices.write(chosen.iter().copied())?;
    finish_many(requests, chosen.iter().copied(), statuses)
}

pub fn wait(request: Slot<Request>, status: Statuses) -> Result<()> {
    if request.handle()?.raw() == NULL.raw() {
        status.set_error(SUCCESS);
    }
    finish(request.as_array(), 0)?.report(status)
}

pub fn waitall(count: i32, requests: Handles<Request>, statuses: Statuses) -> Result<()> {
    finish_many(&requests, 0..natural(count, ERR_COUNT, "The count")?, statuses)
}

pub fn waitany(count: i32, requests: Handles<Request>, index: Out, status: Statuses) -> Result<()> {
    Survey::with(|survey| {
        let chosen = survey.wait_for(count, &requests, Wanted::One, progress::wait_any)?;
        report_one(&requests, chosen.and_then(|chosen| oldest(&requests, chosen)), index, status)
    })
}

pub fn waitsome(
    count: i32,
    requests: Handles<Request>,
    done: Out,
    indices: Ints,
    statuses: Statuses,
) -> Result<()> {
    Survey::with(|survey| {
        report_some(
            &requests,
            survey.wait_for(count, &requests, Wanted::Some, progress::wait_some)?,
            done,
            indices,
            statuses,
        )
    })
}

pub fn is_complete(handle: Handle<Request>) -> Result<bool> {
    progress::poll_background();
    Ok(match stage(handle)? {
        Stage::Idle | Stage::Complete => true,
        Stage::Pending(request) => regrow_rank::test_any(&[request]).is_some(),
        Stage::InBackground | Stage::WithProgram => false,
    })
}

pub fn test(request: Slot<Request>, flag: Out, status: Statuses) -> Result<()> {
    let complete = is_complete(request.handle()?)?;
    flag.set(complete)?;
    if complete { wait(request, status) } else { Ok(()) }
}

fn are_complete(count: i32, requests: &Handles<Request>) -> Result<bool> {
    progress::poll_background();
    Survey::with(|survey| survey.take(count, requests).map(|_| survey.test_all()))
}

pub fn testall(count: i32, requests: Handles<Request>, flag: Out, statuses: Statuses) -> Result<()> {
    let complete = are_complete(count, &requests)?;
    flag.set(complete)?;
    if complete { waitall(count, requests, statuses) } else { Ok(()) }
}

pub fn testany(
    count: i32,
    requests: Handles<Request>,
    index: Out,
    flag: Out,
    status: Statuses,
) -> Result<()> {
    Survey::with(|survey| {
        let chosen = survey.test_for(count, &requests, Wanted::One, regrow_rank::test_any)?;
        flag.set(chosen.as_ref().is_none_or(|chosen| !chosen.is_empty()))?;
        report_one(&requests, chosen.and_then(|chosen| oldest(&requests, chosen)), index, status)
    })
}

pub fn testsome(
    count: i32,
    requests: Handles<Request>,
    done: Out,
    indices: Ints,
    statuses: Statuses,
) -> Result<()> {
    Survey::with(|survey| {
        report_some(
            &requests,
            survey.test_for(count, &requests, Wanted::Some, regrow_rank::test_some)?,
            done,
            indices,
            statuses,
        )
    })
}

pub fn request_get_status(handle: Handle<Request>, flag: Out, status: Statuses) -> Result<()> {
    let complete = is_complete(handle)?;
    flag.set(complete)?;
    if complete { inspect(handle, status)?.report(status) } else { Ok(()) }
}

pub fn request_get_status_all(
    count: i32,
    requests: Handles<Request>,
    flag: Out,
    statuses: Statuses,
) -> Result<()> {
    let complete = are_complete(count, &requests)?;
    flag.set(complete)?;
    if complete { inspect_many(&requests, 0..count as usize, statuses) } else { Ok(()) }
}

pub fn request_get_status_any(
    count: i32,
    requests: Handles<Request>,
    index: Out,
    flag: Out,
    status: Statuses,
) -> Result<()> {
    let chosen = find_complete(count, &requests)?;
    flag.set(chosen.as_ref().is_none_or(|chosen| !chosen.is_empty()))?;
    let Some(&chosen) = chosen.iter().flatten().next() else {
        if chosen.is_none() {
            status.set_error(SUCCESS);
        }
        return report_one(&requests, None, index, status);
    };
    index.set(chosen)?;
    inspect(requests.get(chosen)?, status)?.report(status)
}

pub fn request_get_status_some(
    count: i32,
    requests: Handles<Request>,
    done: Out,
    indices: Ints,
    statuses: Statuses,
) -> Result<()> {
    let Some(chosen) = find_complete(count, &requests)? else { return done.set(UNDEFINED) };
    done.set(chosen.len())?;
    indices.write(chosen.iter().copied())?;
    inspect_many(&requests, chosen.into_iter(), statuses)
}

/// The places of the complete requests, or `None` if none is active. They stay in the array, so it always asks about the others.
fn find_complete(count: i32, requests: &Handles<Request>) -> Result<Option<Vec<usize>>> {
    progress::poll_background();
    Survey::with(|survey| {
        let is_active = survey.take(count, requests)?;
        survey.test_pending();
        Ok(is_active.then(|| survey.complete.clone()))
    })
}

fn inspect_many(
    requests: &Handles<Request>,
    chosen: impl Iterator<Item = usize>,
    statuses: Statuses,
) -> Result<()> {
    report_many(
        chosen.enumerate().map(|(place, index)| inspect(requests.get(index)?, statuses.at(place))),
        statuses,
    )
}

/// The outcome of a complete request, which stays as it is.
fn inspect(handle: Handle<Request>, status: Statuses) -> Result<Outcome> {
    if is_sent(handle) || stage(handle)? == Stage::Idle {
        status.set_error(SUCCESS);
        return Ok(Outcome::of(Status::EMPTY));
    }
    let (outcome, state) = match take_state(handle)? {
        State::Generalized(generalized) => (generalized.query(), State::Generalized(generalized)),
        state => {
            let outcome = state.wait();
            (outcome.clone(), State::Done(outcome))
        }
    };
    with(handle, |request| {
        request.sections.iter_mut().for_each(Section::copy_out);
        request.state = state;
    })?;
    Ok(outcome)
}
