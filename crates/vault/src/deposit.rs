//! Both ends of a deposit. Everything here blocks, and runs on a thread pool's thread.

use crate::block::{Blocks, Digest, Shape};
use crate::block_writer::BlockWriter;
use crate::code::ShareOf;
use crate::copy::{Entry, Synced};
use crate::direct_writer::Means;
use crate::loan::Loan;
use crate::message::{Arriving, Channel, Message};
use crate::priority::Priority;
use crate::store::Store;
use crate::store_dir::{Partial, TAILS, UNCHANGED};
use crate::stored_file::StoredFile;
use crate::tails::{self, MOST_LISTED, Missing, Pieces, Plan};
use crate::unchanged::{self, Inheritance};
use crate::{Failure, Holder, Place, Tail};
use regrow_protocol::CopyId;
use std::sync::Arc;

/// What a deposit goes into, and what it can take over from earlier copies.
struct Room<'a> {
    id: CopyId,
    plan: Plan,
    /// For the tails that are missing, with their length.
    for_tails: Option<(Partial<'a>, u64)>,
    own: Partial<'a>,
    /// The copy whose `digests` were offered, if any were.
    earlier: Option<(CopyId, Arc<Synced>)>,
    digests: Vec<Option<Digest>>,
}

impl Store {
    /// Gives the new copy if it is on this machine, for the caller to [`hold`](Self::hold).
    /// The tails of a `loan` follow `blocks`.
    pub fn deposit(
        &self,
        id: CopyId,
        blocks: &mut dyn Blocks,
        loan: Option<&Loan>,
        to: Place,
    ) -> Result<Option<Synced>, Failure> {
        let tails = loan.map_or(&[][..], |loan| &loan.tails);
        let read_tails = |buffer: &mut [u8], at| loan.ok_or(Failure::Unexpected)?.read_tails(buffer, at);
        // Its source need not wait for the disk, which may have many blocks to go.
        let release = || drop(loan.map(Loan::take_back));
        let Place::There(machine, address) = to else {
            let mut room = self.begin(id, blocks.shape(), tails)?;
            let mut missing = Missing::new(tails, room.plan.missing(), read_tails)?;
            let tails = room.for_tails.take().map(|(file, _)| self.fill_tails(file, &mut missing));
            return self.fill(room, tails.transpose()?, blocks, release).map(Some);
        };
        let mut channel = self.call(machine, address, self.patience)?;
        channel.send(&Message::Deposit { id, length: blocks.shape().length, tails: tails.to_vec() })?;
        let mut digests = Vec::new();
        let mut missing = loop {
            match channel.receive()? {
                Message::Has(more) if digests.len() < blocks.shape().blocks() => digests.extend(more),
                Message::Ready { missing } => break Missing::new(tails, missing, read_tails)?,
                _ => return Err(Failure::Unexpected),
            }
        };
        channel.throttle = Some(self.throttles.join(machine));
        let sent = self
            .send_blocks(&mut missing, 0, &[], &mut channel)
            .and_then(|()| self.send_blocks(blocks, 0, &digests, &mut channel));
        let mut traffic = self.traffic.lock().unwrap();
        // The head and short tails are in the same blocks as the image, and count at their full length.
        let tails = channel.sent.min(missing.shape().length + loan.map_or(0, |loan| loan.unshared));
        traffic.tails_sent += tails;
        traffic.images_sent += channel.sent - tails;
        drop(traffic);
        sent?;
        release();
        channel.throttle = None;
        channel.patience *= 4;
        channel.expect(&Message::Stored).map(|()| None)
    }

    /// Likewise, for a copy that is made from others as they are read.
    pub fn rebuild(
        self: &Arc<Self>,
        id: CopyId,
        from: &[Holder],
        to: Place,
    ) -> Result<Option<Synced>, Failure> {
        self.read_whole(id.checkpoint, from, Priority::Background, |whole| match id.share {
            Some(share) => self.deposit(id, &mut ShareOf::new(whole, share), None, to),
            None => self.deposit(id, whole, None, to),
        })
    }

    pub fn take_deposit(
        &self,
        id: CopyId,
        length: u64,
        tails: &[Tail],
        channel: &mut Channel,
    ) -> Result<(), Failure> {
        let shape = Shape { length, share: id.share };
        let mut room = self.begin(id, shape, tails)?;
        room.digests.chunks(MOST_LISTED).try_for_each(|some| channel.send(&Message::Has(some.to_vec())))?;
        channel.send(&Message::Ready { missing: room.plan.missing() })?;
        let fill_tails =
            |(file, length)| self.fill_tails(file, &mut Arriving::new(channel, Shape::whole(length)));
        let tails = room.for_tails.take().map(fill_tails).transpose()?;
        self.hold(id, self.fill(room, tails, &mut Arriving::new(channel, shape), || ())?);
        channel.send(&Message::Stored)
    }

    /// Many threads write and only one deletes, so on a slow disk each writer clears up first.
    fn begin(&self, id: CopyId, shape: Shape, tails: &[Tail]) -> Result<Room<'_>, Failure> {
        tails::total(tails.iter().map(|tail| &tail.range)).ok_or(Failure::Unexpected)?;
        let checkpoint = id.checkpoint;
        self.retire(checkpoint.rank);
        let with_tails = self.latest_like(id, |other, copy| {
            other.checkpoint.incarnation == checkpoint.incarnation && copy.tails.length() > 0
        });
        let plan = Plan::new(tails, with_tails.as_ref().map_or(&Pieces::default(), |(_, copy)| &copy.tails));
        let earlier = self.latest_like(id, |other, _| other != id).filter(|_| !self.is_hung());
        let (earlier, mut digests) = earlier
            .and_then(|earlier| unchanged::offer(&earlier.1).map(|digests| (Some(earlier), digests)))
            .unwrap_or_default();
        digests.truncate(shape.blocks());

        self.fullness.note_need(shape.room());
        let own = self.noting_refusal(self.store_dir.begin(checkpoint, shape.room()))?;
        let for_tails = match tails::total(&plan.missing()) {
            Some(length @ 1..) => {
                Some((self.noting_refusal(self.store_dir.begin_segment(checkpoint, length, TAILS))?, length))
            }
            _ => None,
        };
        Ok(Room { id, plan, for_tails, own, earlier, digests })
    }

    fn fill_tails(&self, file: Partial<'_>, blocks: &mut dyn Blocks) -> Result<Arc<StoredFile>, Failure> {
        self.write(file, |writer| self.pour(blocks, &[], writer).map(drop))
    }

    /// Calls `release` as soon as it has no more use for `blocks`.
    fn fill(
        &self,
        Room { id, plan, own, earlier, digests, .. }: Room<'_>,
        tails: Option<Arc<StoredFile>>,
        blocks: &mut dyn Blocks,
        release: impl FnOnce(),
    ) -> Result<Synced, Failure> {
        let (mut entries, mut inheritance) = (Vec::new(), Inheritance::default());
        let inherit = |inheritance: &Inheritance, writer: &mut BlockWriter, file, entries: &mut Vec<_>| {
            let Some((id, copy)) = earlier.clone().filter(|_| !inheritance.to_copy.is_empty()) else {
                return Ok(());
            };
            self.read_copy(id, copy, |reading| inheritance.copy(reading, writer, file, entries))
        };
        let own = self.write(own, |writer| {
            entries = self.pour(blocks, &digests, writer)?;
            release();
            if let Some((_, earlier)) = &earlier {
                inheritance = Inheritance::new(earlier, &mut entries);
            }
            if inheritance.segment_len.is_none() {
                inherit(&inheritance, writer, 0, &mut entries)
            } else {
                Ok(())
            }
        })?;
        let mut files = [&[own], &inheritance.segments[..]].concat();
        if let Some(length) = inheritance.segment_len {
            let segment =
                self.noting_refusal(self.store_dir.begin_segment(id.checkpoint, length, UNCHANGED))?;
            files.push(
                self.write(segment, |writer| inherit(&inheritance, writer, files.len(), &mut entries))?,
            );
        }
        let entries = entries.into_iter().map(|entry| entry.expect("it was sent or inherited")).collect();
        let of_tails = tails.as_ref().map_or(0, |segment| segment.index.end());
        self.traffic.lock().unwrap().stored_uncompressed += blocks.shape().room() + of_tails;
        Ok(Synced::new(blocks.shape(), files, entries, plan.complete(tails)))
    }

    /// Writes the blocks that do not have these digests. Only they get entries.
    fn pour(
        &self,
        blocks: &mut dyn Blocks,
        digests: &[Option<Digest>],
        writer: &mut BlockWriter,
    ) -> Result<Vec<Option<Entry>>, Failure> {
        let numbers = 0..blocks.shape().blocks();
        let write = |number| {
            self.while_open()?;
            let Some(head) = blocks.advance_if_changed(number, digests)? else { return Ok(None) };
            let entry = Entry { file: 0, number: writer.blocks(), digest: head.digest };
            writer.append(head, |place| blocks.fill(head, place)).map(|()| Some(entry))
        };
        numbers.map(write).collect()
    }

    /// The only way to make a [`StoredFile`].
    fn write(
        &self,
        file: Partial<'_>,
        work: impl FnOnce(&mut BlockWriter) -> Result<(), Failure>,
    ) -> Result<Arc<StoredFile>, Failure> {
        let waiting = self.fullness.watch_writer();
        let index = self.buffers.lend(file.room, |memory| {
            let mut writer = file.writer(Means { buffers: &self.buffers, memory, threads: &self.writers })?;
            writer.waiting = waiting.clone();
            work(&mut writer)?;
            waiting.during(|| writer.finish()).map_err(Failure::Write)
        });
        let file = self.noting_refusal(
            index.and_then(|index| waiting.during(|| file.sync(index)).map_err(Failure::Write)),
        )?;
        self.traffic.lock().unwrap().stored += file.index.end();
        Ok(Arc::new(file))
    }

    fn noting_refusal<T>(&self, outcome: Result<T, Failure>) -> Result<T, Failure> {
        if let Err(Failure::Write(error)) = &outcome {
            self.fullness.note_failure(error);
        }
        outcome
    }
}
