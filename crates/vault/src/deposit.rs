//! Both ends of a deposit. Everything here blocks, and runs on a thread pool's thread.

use crate::block::{Blocks, Digest, Shape};
use crate::block_writer::BlockWriter;
use crate::code::ShareOf;
use crate::copy::{Entry, Synced};
use crate::loan::Loan;
use crate::message::{Arriving, Channel, Message};
use crate::priority::Priority;
use crate::store::Store;
use crate::store_dir::Kind;
use crate::stored_file::StoredFile;
use crate::tails::{self, MOST_LISTED, Missing, Pieces, Plan};
use crate::unchanged::{self, Inheritance};
use crate::{Failure, Holder, Place, Tail};
use regrow_protocol::{CopyId, MachineId};
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;

/// What a deposit goes into, and what it can take over from earlier copies.
struct Room<'a> {
    id: CopyId,
    plan: Plan,
    /// For the tails that are missing, with their length.
    for_tails: Option<(BlockWriter<'a>, u64)>,
    own: BlockWriter<'a>,
    /// The copy whose `digests` were offered, if any were.
    earlier: Option<(CopyId, Arc<Synced>)>,
    digests: Vec<Option<Digest>>,
}

/// A vault that has said what it has of a copy.
struct Taker {
    channel: Channel,
    digests: Vec<Option<Digest>>,
    missing: Vec<Range<u64>>,
}

impl Store {
    /// Gives the new copy if it is on this machine, for the caller to [`hold`](Self::hold).
    pub fn deposit(&self, id: CopyId, loan: &Arc<Loan>, to: Place) -> Result<Option<Synced>, Failure> {
        loan.profile.sample(&|buffer, at| loan.read(buffer, at))?;
        let tails_in = |ranges| {
            Missing::new(&loan.tails, ranges, |buffer, at| loan.read(buffer, loan.shape.length + at))
        };
        // Its source need not wait for the disk, which may have many blocks to go.
        let release = || drop(loan.take_back());
        let Place::There(machine, address) = to else {
            let mut room = self.begin(id, loan.shape, &loan.tails)?;
            let mut blocks = loan.blocks(room.digests.clone());
            let mut missing = tails_in(room.plan.missing())?;
            let for_tails = room.for_tails.take();
            let entries = self.pour(&mut blocks, &room.digests, &mut room.own)?;
            let tails = for_tails.map(|(writer, _)| self.fill_tails(writer, &mut missing)).transpose()?;
            release();
            return self.complete(room, loan.shape, entries, tails).map(Some);
        };
        let Taker { channel, digests, missing } =
            self.offer(id, loan.shape, &loan.tails, machine, address)?;
        let mut missing = tails_in(missing)?;
        let (mut channel, sent) = loan.send_to(channel, digests);
        let sent = sent.and_then(|()| self.send_blocks(&mut missing, 0, &[], &mut channel));
        // The head and short tails are in the same blocks as the image, and count at their full length.
        self.count_sent(&channel, missing.shape().length + loan.unshared);
        sent?;
        release();
        channel.await_stored().map(|()| None)
    }

    /// Likewise, for a copy that is made from others as they are read.
    pub fn rebuild(
        self: &Arc<Self>,
        id: CopyId,
        from: &[Holder],
        to: Place,
    ) -> Result<Option<Synced>, Failure> {
        self.read_whole(id.checkpoint, from, Priority::Background, |whole| match id.share {
            Some(share) => self.pass_on(id, &mut ShareOf::new(whole, share), to),
            None => self.pass_on(id, whole, to),
        })
    }

    fn pass_on(&self, id: CopyId, blocks: &mut dyn Blocks, to: Place) -> Result<Option<Synced>, Failure> {
        let Place::There(machine, address) = to else {
            let mut room = self.begin(id, blocks.shape(), &[])?;
            let entries = self.pour(blocks, &room.digests, &mut room.own)?;
            return self.complete(room, blocks.shape(), entries, None).map(Some);
        };
        let Taker { mut channel, digests, .. } = self.offer(id, blocks.shape(), &[], machine, address)?;
        let sent = self.send_blocks(blocks, 0, &digests, &mut channel);
        self.count_sent(&channel, 0);
        sent.and_then(|()| channel.await_stored()).map(|()| None)
    }

    fn offer(
        &self,
        id: CopyId,
        shape: Shape,
        tails: &[Tail],
        machine: MachineId,
        address: SocketAddr,
    ) -> Result<Taker, Failure> {
        let mut channel = self.call(machine, address, self.patience)?;
        channel.send(&Message::Deposit { id, length: shape.length, tails: tails.to_vec() })?;
        let mut digests = Vec::new();
        let missing = loop {
            match channel.receive()? {
                Message::Has(more) if digests.len() < shape.blocks() => digests.extend(more),
                Message::Ready { missing } => break missing,
                _ => return Err(Failure::Unexpected),
            }
        };
        channel.throttle = Some(self.throttles.join(machine));
        Ok(Taker { channel, digests, missing })
    }

    fn count_sent(&self, channel: &Channel, of_tails: u64) {
        let (mut traffic, tails) = (self.traffic.lock().unwrap(), channel.sent.min(of_tails));
        traffic.tails_sent += tails;
        traffic.images_sent += channel.sent - tails;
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
        room.digests.chunks(MOST_LISTED).for_each(|some| channel.queue(&Message::Has(some.to_vec())));
        channel.send(&Message::Ready { missing: room.plan.missing() })?;
        channel.intake = Some(self.throttles.intake());
        let entries = self.pour(&mut Arriving::new(channel, shape), &room.digests, &mut room.own)?;
        let fill_tails =
            |(writer, length)| self.fill_tails(writer, &mut Arriving::new(channel, Shape::whole(length)));
        let tails = room.for_tails.take().map(fill_tails).transpose()?;
        self.hold(id, self.complete(room, shape, entries, tails)?);
        channel.send(&Message::Stored)
    }

    /// Many threads write and only one deletes, so on a slow disk each writer clears up first.
    fn begin(&self, id: CopyId, shape: Shape, tails: &[Tail]) -> Result<Room<'_>, Failure> {
        tails::total(tails.iter().map(|tail| &tail.range)).ok_or(Failure::Unexpected)?;
        let checkpoint = id.checkpoint;
        self.retire(checkpoint.rank);
        self.store_dir.recycled_files.free(|rank| rank == checkpoint.rank);
        let with_tails = self.latest_like(id, |other, copy| {
            other.checkpoint.incarnation == checkpoint.incarnation && copy.tails.length() > 0
        });
        let plan = Plan::new(tails, with_tails.as_ref().map_or(&Pieces::default(), |(_, copy)| &copy.tails));
        let earlier = self.latest_like(id, |other, _| other != id);
        let likely = earlier.as_ref().map_or(0, |(_, copy)| copy.files[0].index.end());
        let (earlier, mut digests) = earlier
            .filter(|(_, copy)| !self.hangs_under(copy))
            .and_then(|earlier| unchanged::offer(&earlier.1).map(|digests| (Some(earlier), digests)))
            .unwrap_or_default();
        digests.truncate(shape.blocks());

        self.fullness.note_need(shape.room());
        let own = BlockWriter::new(self, checkpoint, Kind::Own, shape.room(), likely)?;
        let for_tails = match tails::total(&plan.missing()) {
            Some(length @ 1..) => {
                Some((BlockWriter::new(self, checkpoint, Kind::Tails, length, length)?, length))
            }
            _ => None,
        };
        Ok(Room { id, plan, for_tails, own, earlier, digests })
    }

    fn fill_tails(
        &self,
        mut writer: BlockWriter,
        blocks: &mut dyn Blocks,
    ) -> Result<Arc<StoredFile>, Failure> {
        self.pour(blocks, &[], &mut writer).and_then(|_| writer.finish())
    }

    /// Gives a copy the blocks that it was not sent, which have no `entries`.
    fn complete(
        &self,
        Room { id, plan, mut own, earlier, .. }: Room<'_>,
        shape: Shape,
        mut entries: Vec<Option<Entry>>,
        tails: Option<Arc<StoredFile>>,
    ) -> Result<Synced, Failure> {
        let mut segments = Vec::new();
        if let Some((earlier_id, earlier)) = earlier {
            let [old, new] = [earlier_id, id].map(|it| (it.checkpoint.incarnation, it.checkpoint.number));
            let inheritance = Inheritance::new(&earlier, old == new, &mut entries);
            let copy = |writer: &mut BlockWriter, file, entries: &mut [_]| {
                self.read_copy(earlier_id, earlier, |reading| {
                    inheritance.copy(reading, writer, file, entries)
                })
            };
            segments.clone_from(&inheritance.segments);
            if let Some(length) = inheritance.segment_len {
                let mut segment = BlockWriter::new(self, id.checkpoint, Kind::Unchanged, length, length)?;
                copy(&mut segment, 1 + segments.len(), &mut entries)?;
                segments.push(segment.finish()?);
            } else if !inheritance.to_copy.is_empty() {
                copy(&mut own, 0, &mut entries)?;
            }
        }
        let files = [vec![own.finish()?], segments].concat();
        let entries = entries.into_iter().map(|entry| entry.expect("it was sent or inherited")).collect();
        let of_tails = tails.as_ref().map_or(0, |segment| segment.index.end());
        self.traffic.lock().unwrap().stored_uncompressed += shape.room() + of_tails;
        Ok(Synced::new(shape, files, entries, plan.complete(tails)))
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
}
