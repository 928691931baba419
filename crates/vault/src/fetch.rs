//! Both ends of a fetch. Everything here blocks, and runs on a thread pool's thread.

use crate::block::{Blocks, Shape};
use crate::expansion::Landing;
use crate::gather::Gathered;
use crate::message::{Arriving, Channel, Message};
use crate::patience::{Progress, with_patience};
use crate::priority::Priority;
use crate::store::Store;
use crate::{Checksums, Failure, Holder, Place, scratch};
use regrow_protocol::{CheckpointId, CopyId};
use std::fs::File;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

/// Memory has room for a checkpoint of this length, so it is not worth a long wait for a store that may only be slow.
const SHORT: u64 = 32 << 20;

impl Store {
    /// Gives up on a store that hangs. It is then tried again in memory, as it is if the store refuses the file.
    pub fn fetch(self: &Arc<Self>, id: CheckpointId, from: &[Holder]) -> Result<(File, Checksums), Failure> {
        let attempt = |is_in_memory: bool, token: Arc<()>| {
            let (store, from) = (Arc::clone(self), from.to_vec());
            // It is longer than any wait for the other machine, so that only this one's disk can use it up.
            let uses_disk = !is_in_memory || from.iter().any(|it| matches!(it.place, Place::Here));
            with_patience(if uses_disk { self.patience / 3 } else { self.patience * 10 }, move |progress| {
                let _token = token;
                store.fetch_once(id, &from, is_in_memory, progress)
            })
        };
        let is_there = |fetch: &(Weak<()>, Instant)| fetch.0.strong_count() > 0;
        let has_lasted = |fetch: &(_, Instant)| is_there(fetch) && fetch.1.elapsed() >= self.patience / 3;
        let is_hung = self.hung_fetch.lock().unwrap().as_ref().is_some_and(has_lasted) || self.is_hung();
        if !is_hung {
            let token = Arc::new(());
            let lasting = (Arc::downgrade(&token), Instant::now());
            match attempt(false, token) {
                Ok(Err(Failure::Write(_))) => {}
                Ok(outcome) => return outcome,
                Err(_) => {
                    let mut hung = self.hung_fetch.lock().unwrap();
                    *hung = hung.take().filter(is_there).or(Some(lasting));
                }
            }
        }
        attempt(true, Arc::default()).map_err(Failure::Read)?
    }

    fn fetch_once(
        self: &Arc<Self>,
        id: CheckpointId,
        from: &[Holder],
        is_in_memory: bool,
        progress: &Progress,
    ) -> Result<(File, Checksums), Failure> {
        let limit = |length| if is_in_memory || length > SHORT { Duration::MAX } else { self.patience / 20 };
        let land = |blocks: &mut dyn Blocks| {
            let length = blocks.shape().length;
            // The rank and its staging are still to come.
            if is_in_memory || self.store_dir.is_in_memory || self.pool.can_spare(length.saturating_mul(3)) {
                let file = scratch::in_memory(length).map_err(Failure::Write)?;
                let checksums = self.expand(blocks, Landing::Memory(&file), progress)?;
                return scratch::seal(&file).map_err(Failure::Write).map(|()| (file, checksums));
            }
            progress.note_and_allow(limit(length)).map_err(|_| Failure::Abandoned)?;
            let file = scratch::on_disk(&self.store_dir, id, length).map_err(Failure::Write)?;
            let checksums = self.expand(blocks, Landing::Disk(&file, limit(length)), progress)?;
            Ok((file, checksums))
        };
        if let [Holder { place: Place::Here, share: None }, ..] = from {
            return self.read(id.into(), |mut copy| {
                if is_in_memory || !copy.is_plain_file() {
                    return land(&mut copy);
                }
                let checksums = self.expand(&mut copy, Landing::Nowhere, progress)?;
                Ok((copy.into_file(), checksums))
            });
        }
        self.read_whole(id, from, Priority::Normal, land)
    }

    /// Lends the blocks of a checkpoint, from one whole copy or from shares.
    pub fn read_whole<T>(
        self: &Arc<Self>,
        id: CheckpointId,
        from: &[Holder],
        priority: Priority,
        reader: impl FnOnce(&mut dyn Blocks) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let first = *from.first().ok_or(Failure::NotHeld)?;
        match first.share {
            Some(code) => reader(&mut Gathered::open(self, id, code, from, priority)?),
            None => self.read_from(id, first, 0, priority, reader),
        }
    }

    /// Lends the blocks of one copy, of which those from `first` on may be read.
    pub fn read_from<T>(
        &self,
        checkpoint: CheckpointId,
        Holder { place, share }: Holder,
        first: usize,
        priority: Priority,
        reader: impl FnOnce(&mut dyn Blocks) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let id = CopyId { checkpoint, share };
        let Place::There(machine, address) = place else {
            return self.read(id, |mut copy| reader(&mut copy));
        };
        // The job may be stalled meanwhile, and there are other copies to try.
        let began = Instant::now();
        let mut channel = self.call(machine, address, self.read_patience())?;
        channel.patience -= began.elapsed().min(channel.patience / 2);
        channel.send(&Message::Fetch { id, first, priority })?;
        let Message::Sending { length } = channel.receive()? else { return Err(Failure::Unexpected) };
        channel.patience = self.read_patience();
        reader(&mut Arriving::new(&mut channel, Shape { length, share }))
    }

    pub fn serve_fetch(&self, id: CopyId, first: usize, channel: &mut Channel) -> Result<(), Failure> {
        self.read(id, |mut copy| {
            channel.send(&Message::Sending { length: copy.shape().length })?;
            self.send_blocks(&mut copy, first, &[], channel)
        })
    }
}
