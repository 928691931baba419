//! Reads a checkpoint from its shares, on all of their machines at once.
//!
//! Only as many are read as are needed, and those that need no decoding first. The others are *reserves*. One of those is
//! called on, from the stripe that has been reached, whenever a share fails or holds up the rest. A stripe is made from
//! whichever of its blocks come first, so a share that is slow is never waited for again.

use crate::block::{Blocks, Head, Shape};
use crate::code::{Decoder, Owned, Stripe};
use crate::priority::Priority;
use crate::store::Store;
use crate::{Failure, Holder};
use regrow_compress::at_least;
use regrow_protocol::{CheckpointId, Share};
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::{Duration, Instant};

/// How many blocks of a share may be read ahead of the stripe that is needed.
const AHEAD: usize = 8;
/// A reserve is called on if nothing comes for this long.
const SILENCE: Duration = Duration::from_secs(1);
/// Or if all other shares have waited for one for most of the time, and this long.
const LAG: Duration = Duration::from_millis(200);
/// Time is counted in waits of no more than this, so that a pause of the whole daemon counts as only one.
const SLICE: Duration = Duration::from_millis(50);

enum News {
    Length(u64),
    Block(Owned),
    Failed(Failure),
}

/// A share that is being read, by a thread of its own.
struct Stream {
    holder: Holder,
    column: usize,
    /// The stripe of the next block to come.
    next: usize,
    /// Those of the stripe that is needed, and of later ones.
    blocks: VecDeque<Owned>,
    /// The thread reads a block for each buffer that it is given. `None` once it has failed.
    buffers: Option<Sender<Vec<u8>>>,
}

pub struct Gathered<'a> {
    store: &'a Arc<Store>,
    id: CheckpointId,
    priority: Priority,
    code: Share,
    length: Option<u64>,
    reserves: Vec<Holder>,
    streams: Vec<Stream>,
    tell: Sender<(usize, News)>,
    news: Receiver<(usize, News)>,
    /// The stripe that is needed next, and the one before it.
    needed: usize,
    stripe: Stripe,
    /// Which block of that was last advanced to.
    column: usize,
    decoder: Decoder,
    /// When a reserve was last called on, and for how long since then one share has held up the others.
    hedged: Instant,
    lag: Duration,
}

fn column(holder: &Holder) -> usize {
    Shape { length: 0, share: holder.share }.column()
}

impl<'a> Gathered<'a> {
    /// Uses those of `from` that have shares of the same code as `code`.
    pub fn open(
        store: &'a Arc<Store>,
        id: CheckpointId,
        code: Share,
        from: &[Holder],
        priority: Priority,
    ) -> Result<Gathered<'a>, Failure> {
        let mut reserves = from.to_vec();
        reserves.retain(|it| it.share.is_some_and(|share| code == Share { index: code.index, ..share }));
        reserves.sort_by_key(|holder| column(holder) >= code.data.into());
        let (tell, news) = channel();
        let mut gathered = Gathered {
            store,
            id,
            priority,
            code,
            length: None,
            reserves,
            streams: Vec::new(),
            tell,
            news,
            needed: 0,
            stripe: Stripe::default(),
            column: 0,
            decoder: Decoder::default(),
            hedged: Instant::now(),
            lag: Duration::ZERO,
        };
        if !gathered.call_on_enough()? {
            return Err(Failure::NotHeld);
        }
        gathered.wait_until(|it| it.length.is_some()).map(|()| gathered)
    }

    /// How many different shares the streams of this kind have.
    fn columns(&self, is_counted: impl Fn(&Stream) -> bool) -> usize {
        let has = |column: &usize| self.streams.iter().any(|it| it.column == *column && is_counted(it));
        (0..usize::from(self.code.data + self.code.parity)).filter(has).count()
    }

    /// Says whether enough shares are being read.
    fn call_on_enough(&mut self) -> Result<bool, Failure> {
        while self.columns(|stream| stream.buffers.is_some()) < self.code.data.into() {
            if self.reserves.is_empty() {
                return Ok(false);
            }
            self.call_on_reserve()?;
        }
        Ok(true)
    }

    fn call_on_reserve(&mut self) -> Result<(), Failure> {
        let is_new =
            |it| !self.streams.iter().any(|other| other.column == column(it) && other.buffers.is_some());
        let holder = self.reserves.remove(self.reserves.iter().position(is_new).unwrap_or(0));
        let (store, tell, (buffers, given)) = (Arc::clone(self.store), self.tell.clone(), channel());
        let (id, first, priority, stream) = (self.id, self.needed, self.priority, self.streams.len());
        (0..AHEAD).for_each(|_| _ = buffers.send(Vec::new()));
        let read = move || {
            let tell = |news| _ = tell.send((stream, news));
            let outcome = store.read_from(id, holder, first, priority, |blocks| {
                tell(News::Length(blocks.shape().length));
                (first..blocks.shape().blocks()).zip(given).try_for_each(|(number, mut buffer)| {
                    let head = blocks.advance(number)?;
                    blocks.fill(head, at_least(&mut buffer, head.len))?;
                    tell(News::Block(Owned { head, buffer }));
                    Ok(())
                })
            });
            outcome.unwrap_or_else(|failure| tell(News::Failed(failure)));
        };
        thread::Builder::new().name("vault-gather".into()).spawn(read).map_err(Failure::NoThread)?;
        let (column, blocks) = (column(&holder), VecDeque::new());
        self.streams.push(Stream { holder, column, next: first, blocks, buffers: Some(buffers) });
        (self.hedged, self.lag) = (Instant::now(), Duration::ZERO);
        Ok(())
    }

    fn wait_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Result<(), Failure> {
        let (mut waited, mut silent) = (Duration::ZERO, Duration::ZERO);
        while !is_done(self) {
            let is_one_late =
                self.columns(|stream| stream.blocks.len() == AHEAD) + 1 == self.code.data.into();
            let since = Instant::now();
            let news = self.news.recv_timeout(SLICE);
            let wait = since.elapsed().min(SLICE);
            (waited, silent) = (waited + wait, silent + wait);
            self.lag += if is_one_late { wait } else { Duration::ZERO };
            if let Ok((stream, news)) = news {
                self.take(stream, news)?;
            } else if waited >= self.store.read_patience() {
                let late = self.streams.iter().find(|it| it.buffers.is_some() && it.blocks.is_empty());
                let timeout = regrow_transport::Error::TimedOut.into();
                return Err(Failure::of(late.expect("one is waited for").holder, timeout));
            }
            let is_slow = silent >= SILENCE || self.lag >= LAG.max(self.hedged.elapsed() / 2);
            if is_slow && !self.reserves.is_empty() {
                silent = Duration::ZERO;
                self.call_on_reserve()?;
            }
        }
        Ok(())
    }

    fn take(&mut self, stream: usize, news: News) -> Result<(), Failure> {
        let stream = &mut self.streams[stream];
        let Some(buffers) = &stream.buffers else { return Ok(()) };
        let failure = match news {
            News::Length(length) if *self.length.get_or_insert(length) == length => return Ok(()),
            News::Length(_) => Failure::Mismatched,
            News::Failed(failure) => failure,
            News::Block(block) => {
                if stream.next < self.needed {
                    let _ = buffers.send(block.buffer);
                } else {
                    stream.blocks.push_back(block);
                }
                stream.next += 1;
                return Ok(());
            }
        };
        stream.buffers = None;
        let failure = Failure::of(stream.holder, failure);
        if self.call_on_enough()? { Ok(()) } else { Err(failure) }
    }

    fn current(&self) -> &Owned {
        self.stripe.blocks[self.column].as_ref().expect("the stripe is complete")
    }
}

impl Blocks for Gathered<'_> {
    fn shape(&self) -> Shape {
        Shape::whole(self.length.expect("it has been opened"))
    }

    fn advance(&mut self, number: usize) -> Result<Head, Failure> {
        self.column = number % usize::from(self.code.data);
        if self.column == 0 {
            let mut stripe = std::mem::take(&mut self.stripe);
            self.take_stripe(number, &mut stripe)?;
            self.decoder.complete(&mut stripe)?;
            self.stripe = stripe;
        }
        Ok(self.current().head)
    }

    fn take_stripe(&mut self, _: usize, stripe: &mut Stripe) -> Result<(), Failure> {
        let data = usize::from(self.code.data);
        self.wait_until(|it| it.columns(|stream| !stream.blocks.is_empty()) >= data)?;
        // What has come meanwhile may save the decoding.
        while let Ok((stream, news)) = self.news.try_recv() {
            self.take(stream, news)?;
        }
        let mut spare = Vec::from_iter(stripe.blocks.drain(..).flatten().map(|block| block.buffer));
        stripe.data = data;
        stripe.blocks.resize_with(data + usize::from(self.code.parity), || None);
        for stream in self.streams.iter_mut().filter(|stream| !stream.blocks.is_empty()) {
            stripe.blocks[stream.column] = stream.blocks.pop_front();
            stream.buffers.iter().for_each(|it| _ = it.send(spare.pop().unwrap_or_default()));
        }
        self.needed += 1;
        Ok(())
    }

    fn bytes(&mut self, _: Head) -> Result<&[u8], Failure> {
        Ok(self.current().bytes())
    }
}
