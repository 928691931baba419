//! What the deposits of one source share, so that each block is compressed and summed once for all of them.
//!
//! The first to reach a block prepares it. Of a block that stays as it is, only the checksum is kept. A compressed one is
//! kept until the others have passed it, and a deposit that is [`WINDOW`] such blocks ahead waits. That costs little, since
//! a checkpoint is not durable before its last copy is. But a peer that hangs or crawls must hold up no other,
//! so it is soon left behind, and then compresses for itself.

use crate::Failure;
use crate::block::{BLOCK, Block};
use regrow_compress::Codec;
use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, Mutex, OnceLock};
use std::time::{Duration, Instant};

/// At most 14 MiB, and more than a socket's buffers hold.
const WINDOW: usize = 128;

/// How long a deposit may wait for each block that it has passed. So none is held below 8 MiB of its source a second.
/// At half that pace the protocol would take its vault for a slow one.
const FAIR_WAIT: Duration = Duration::from_millis(16);
/// How much of that it may save up. A sibling may begin late, since it has waited for another rank's copy to be synced.
const ALLOWANCE: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub enum Prepared {
    AsItIs { checksum: u32 },
    Compressed { checksum: u32, bytes: Arc<[u8]> },
}

#[derive(Default)]
struct Window {
    length: u64,
    is_worthwhile: OnceLock<bool>,
    /// Of the blocks that stay as they are.
    checksums: Box<[OnceLock<u32>]>,
    state: Mutex<State>,
    has_room: Condvar,
}

#[derive(Default)]
struct State {
    /// The offset that each deposit has reached, or `None` once it has ended or been left behind.
    positions: Vec<Option<u64>>,
    /// By offset. Each is locked while it is being prepared.
    blocks: BTreeMap<u64, Arc<Mutex<Option<Prepared>>>>,
}

/// One deposit's place in a window.
#[derive(Default)]
pub struct Cursor {
    window: Arc<Window>,
    number: usize,
}

/// What one deposit needs to prepare blocks.
pub struct Preparer<'a> {
    cursor: &'a Cursor,
    codec: Codec,
    allowance: Duration,
    /// The block that was last read, and its offset.
    buffer: Vec<u8>,
    buffered: Option<u64>,
}

impl State {
    fn last(&self) -> Option<u64> {
        self.positions.iter().flatten().copied().min()
    }
}

impl Window {
    fn join(self: Arc<Window>) -> Cursor {
        let mut state = self.state.lock().unwrap();
        let is_in_time = state.last().is_none_or(|last| last < (WINDOW * BLOCK) as u64);
        let number = state.positions.len();
        state.positions.push(is_in_time.then_some(0));
        drop(state);
        Cursor { window: self, number }
    }

    /// Frees the blocks that all have passed.
    fn trim(&self, state: &mut State) {
        let (last, before) = (state.last().unwrap_or(u64::MAX), state.blocks.len());
        while let Some(passed) = state.blocks.first_entry().filter(|block| *block.key() < last) {
            passed.remove();
        }
        if state.blocks.len() < before {
            self.has_room.notify_all();
        }
    }
}

impl Cursor {
    pub fn first(length: u64) -> Cursor {
        let checksums = (0..length.div_ceil(BLOCK as u64)).map(|_| OnceLock::new()).collect();
        Arc::new(Window { length, checksums, ..Window::default() }).join()
    }

    pub fn sibling(&self) -> Cursor {
        Arc::clone(&self.window).join()
    }

    pub fn leave(&self) {
        let mut state = self.window.state.lock().unwrap();
        state.positions.get_mut(self.number).map(Option::take);
        self.window.trim(&mut state);
    }

    pub fn preparer(&self) -> Preparer<'_> {
        Preparer {
            cursor: self,
            codec: Codec::default(),
            allowance: ALLOWANCE,
            buffer: Vec::new(),
            buffered: None,
        }
    }
}

impl Drop for Cursor {
    fn drop(&mut self) {
        self.leave();
    }
}

impl Preparer<'_> {
    pub fn prepare(
        &mut self,
        offset: u64,
        size: usize,
        read: impl Fn(&mut [u8], u64) -> Result<(), Failure>,
    ) -> Result<Prepared, Failure> {
        let window = &*self.cursor.window;
        if window.is_worthwhile.get().is_none() {
            let _ = window.is_worthwhile.set(self.codec.is_worthwhile(window.length, &read)?);
        }
        let slot = (window.is_worthwhile.get() == Some(&true)).then(|| self.advance_to(offset));
        let mut slot = slot.as_ref().map(|slot| slot.lock().unwrap());
        let known = &window.checksums[offset as usize / BLOCK];
        if let Some(&checksum) = known.get() {
            return Ok(Prepared::AsItIs { checksum });
        }
        if let Some(Some(prepared)) = slot.as_deref() {
            return Ok(prepared.clone());
        }
        self.original(offset, size, read)?;
        if let Some(slot) = &mut slot
            && let Some(bytes) = self.codec.compress(&self.buffer)
        {
            let checksum = Block::new(offset, bytes).checksum;
            return Ok(slot.insert(Prepared::Compressed { checksum, bytes: bytes.into() }).clone());
        }
        let checksum = Block::new(offset, &self.buffer).checksum;
        let _ = known.set(checksum);
        Ok(Prepared::AsItIs { checksum })
    }

    /// The block as the source has it.
    pub fn original(
        &mut self,
        offset: u64,
        size: usize,
        read: impl Fn(&mut [u8], u64) -> Result<(), Failure>,
    ) -> Result<&[u8], Failure> {
        if self.buffered.take() != Some(offset) {
            self.buffer.resize(size, 0);
            read(&mut self.buffer, offset)?;
        }
        self.buffered = Some(offset);
        Ok(&self.buffer)
    }

    /// Gives the place for the block at `offset`. One that has been left behind gets a place of its own.
    fn advance_to(&mut self, offset: u64) -> Arc<Mutex<Option<Prepared>>> {
        let Cursor { window, number } = self.cursor;
        self.allowance = (self.allowance + FAIR_WAIT).min(ALLOWANCE);
        let mut state = window.state.lock().unwrap();
        state.positions[*number].iter_mut().for_each(|position| *position = offset);
        loop {
            window.trim(&mut state);
            let last = state.last();
            if state.positions[*number].is_none() || state.blocks.contains_key(&offset) {
                return state.blocks.get(&offset).cloned().unwrap_or_default();
            } else if state.blocks.len() < WINDOW {
                return Arc::clone(state.blocks.entry(offset).or_default());
            } else if last == Some(offset) {
                return Arc::default();
            } else if self.allowance.is_zero() {
                state
                    .positions
                    .iter_mut()
                    .for_each(|position| _ = position.take_if(|&mut at| Some(at) == last));
                self.allowance = ALLOWANCE;
            } else {
                let since = Instant::now();
                state = window.has_room.wait_timeout(state, self.allowance).unwrap().0;
                self.allowance = self.allowance.saturating_sub(since.elapsed());
            }
        }
    }
}
