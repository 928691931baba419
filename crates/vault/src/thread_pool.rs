//! A bounded set of threads for one kind of work, which exist only while there is some.
//!
//! Jobs queue by the machine that they depend on, and each machine's may occupy only a few threads.
//! So one that hangs holds up nobody else's.

use crate::priority::Priority;
use regrow_protocol::MachineId;
use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::{io, thread};

const MAX_THREADS: usize = 64;

/// `None` is this machine.
type Party = Option<MachineId>;

struct Job {
    party: Party,
    is_wanted: Box<dyn Fn() -> bool + Send>,
    /// It is given an error, and must return at once, if no thread could be started for it.
    run: Box<dyn FnOnce(io::Result<()>) + Send>,
}

pub struct ThreadPool {
    name: &'static str,
    priority: Priority,
    threads_per_party: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    threads: usize,
    busy: HashMap<Party, usize>,
    waiting: VecDeque<Job>,
}

impl ThreadPool {
    pub fn new(name: &'static str, priority: Priority, threads_per_party: usize) -> Arc<ThreadPool> {
        Arc::new(ThreadPool { name, priority, threads_per_party, state: Mutex::default() })
    }

    pub fn submit(self: &Arc<Self>, party: Party, job: impl FnOnce(io::Result<()>) + Send + 'static) {
        self.submit_while(party, || true, job);
    }

    /// A job that is no longer wanted may be dropped instead of run. Behind a hung disk there would be no end of them.
    pub fn submit_while(
        self: &Arc<Self>,
        party: Party,
        is_wanted: impl Fn() -> bool + Send + 'static,
        job: impl FnOnce(io::Result<()>) + Send + 'static,
    ) {
        let mut state = self.state.lock().unwrap();
        state.waiting.push_back(Job { party, is_wanted: Box::new(is_wanted), run: Box::new(job) });
        if state.threads == MAX_THREADS || !self.has_room(&state, party) {
            return state.waiting.retain(|job| job.party != party || (job.is_wanted)());
        }
        let thread_pool = Arc::clone(self);
        match thread::Builder::new().name(self.name.into()).spawn(move || thread_pool.work()) {
            Ok(_) => state.threads += 1,
            Err(error) => {
                let job = state.waiting.pop_back().expect("it was pushed under this lock");
                drop(state);
                (job.run)(Err(error));
            }
        }
    }

    fn has_room(&self, state: &State, party: Party) -> bool {
        state.busy.get(&party).is_none_or(|&busy| busy < self.threads_per_party)
    }

    fn work(&self) {
        let mut finished = None;
        while let Some(Job { party, run, .. }) = self.next(finished) {
            self.priority.apply();
            run(Ok(()));
            finished = Some(party);
        }
    }

    /// A thread that gets `None` is no longer counted.
    fn next(&self, finished: Option<Party>) -> Option<Job> {
        let mut state = self.state.lock().unwrap();
        if let Some(party) = finished {
            state.busy.entry(party).and_modify(|busy| *busy -= 1);
            state.busy.retain(|_, busy| *busy > 0);
        }
        let position = state.waiting.iter().position(|job| self.has_room(&state, job.party));
        let next = position.and_then(|position| state.waiting.remove(position));
        match &next {
            Some(job) => *state.busy.entry(job.party).or_default() += 1,
            None => state.threads -= 1,
        }
        next
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::mpsc::channel;

    #[test]
    fn jobs_that_are_no_longer_wanted_do_not_pile_up_behind_one_that_hangs() {
        let (thread_pool, (started, has_started)) = (ThreadPool::new("test", Priority::Normal, 1), channel());
        let (release, released) = channel::<()>();
        let (ran, has_run) = channel();
        thread_pool.submit(None, move |_| {
            started.send(()).unwrap();
            released.recv().unwrap_err();
        });
        has_started.recv().unwrap();
        for number in 0..100 {
            let ran = ran.clone();
            thread_pool.submit_while(None, move || number == 50, move |_| ran.send(number).unwrap());
        }
        drop((ran, release));
        assert_eq!(has_run.iter().collect::<Vec<_>>(), [50]);
    }
}
