//! One endpoint for reliable datagrams, with the only buffers that its provider ever sees.

use crate::abi::{self, Av, Cq, CqEntry, Domain, Ep, Fabric, Fid, Info, Opaque};
use crate::control::Identity;
use crate::library::{Library, text};
use rustc_hash::FxHashMap;
use std::ffi::c_int;
use std::net::IpAddr;
use std::os::fd::BorrowedFd;
use std::ptr::null_mut;

/// What rxm sends without first asking the receiver.
const LONGEST_MESSAGE: usize = 16 << 10;
/// A provider that copies this much at once is given no more. shm completes longer sends in one order for all peers,
/// so a frozen peer would hold up the others.
const AMPLE_INJECTION: usize = 4 << 10;
const RECEIVE_BUFFERS: usize = 64;
const SEND_BUFFERS: usize = 192;
const BUFFERS: usize = RECEIVE_BUFFERS + SEND_BUFFERS;
/// A dead peer may keep its buffers for ever.
const MOST_SENDS_TO_A_PEER: usize = 16;
const LONGEST_NAME: usize = 256;

/// The provider's own notes on an operation. Their address comes back in its completion.
type Context = [usize; 8];

#[repr(C, align(4096))]
struct Buffers {
    bytes: [[u8; LONGEST_MESSAGE]; BUFFERS],
    contexts: [Context; BUFFERS],
}

#[derive(Clone, Copy)]
pub struct PeerId(usize);

struct Peer {
    address: u64,
    sends: usize,
}

pub enum Refusal {
    Busy,
    Failed,
}

/// What has been opened, and is closed in the opposite order.
struct Objects(Library, Vec<*mut Fid>);

pub struct Endpoint {
    pub identity: Identity,
    fabric: *mut Fabric,
    av: *mut Av,
    cq: *mut Cq,
    ep: *mut Ep,
    wait_fd: Option<c_int>,
    /// Never freed. The first of them are for receives.
    buffers: *mut Buffers,
    descriptor: Opaque,
    unposted: Vec<usize>,
    free: Vec<usize>,
    /// To whom each buffer is being sent.
    lent: [Option<PeerId>; BUFFERS],
    longest: usize,
    longest_injected: usize,
    peers: Vec<Peer>,
    names: FxHashMap<Vec<u8>, PeerId>,
    _objects: Objects,
}

impl Objects {
    fn open<T>(&mut self, call: &str, open: impl FnOnce(*mut *mut T) -> c_int) -> Result<*mut T, String> {
        let mut object = null_mut();
        self.0.check(call, open(&mut object))?;
        self.1.push(object.cast());
        Ok(object)
    }

    /// # Safety
    /// All must be open objects.
    unsafe fn bind_and_enable(&self, object: *mut Fid, others: &[(*mut Fid, u64)]) -> Result<(), String> {
        // SAFETY: the caller's promise.
        unsafe {
            for &(other, flags) in others {
                self.0.check("fi_bind", ((*object).ops.bind)(object, other, flags))?;
            }
            self.0.check("fi_enable", ((*object).ops.control)(object, abi::ENABLE, null_mut()))
        }
    }

    /// Also gives the descriptor on which to sleep, if the provider has one.
    ///
    /// # Safety
    /// The domain must be open.
    unsafe fn open_queue(&mut self, domain: *mut Domain) -> Result<(*mut Cq, Option<c_int>), String> {
        // SAFETY: the caller's promise. For this kind of wait object, the control call writes one descriptor.
        unsafe {
            let mut open = |wait_obj| {
                let mut attr = abi::CqAttr { format: abi::CQ_FORMAT_MSG, wait_obj, ..Default::default() };
                self.open("fi_cq_open", |cq| ((*domain).ops.cq_open)(domain, &mut attr, cq, null_mut()))
            };
            let Ok(cq) = open(abi::WAIT_FD) else { return Ok((open(abi::WAIT_NONE)?, None)) };
            let (fid, mut fd) = (cq.cast::<Fid>(), -1);
            let code = ((*fid).ops.control)(fid, abi::GETWAIT, (&raw mut fd).cast());
            Ok((cq, (code == 0 && fd >= 0).then_some(fd)))
        }
    }
}

impl Drop for Objects {
    fn drop(&mut self) {
        // SAFETY: each is open, and is not used again.
        self.1.iter().rev().for_each(|&object| _ = unsafe { ((*object).ops.close)(object) });
    }
}

impl Endpoint {
    pub fn open(own: IpAddr) -> Result<Endpoint, String> {
        let library = Library::load()?;
        let info = library.choose(own)?;
        // SAFETY: it comes from that library.
        let mut endpoint = unsafe { Endpoint::open_as(library, info) }?;
        endpoint.post_receives()?;
        Ok(endpoint)
    }

    /// # Safety
    /// `info` must have come from `library`.
    unsafe fn open_as(library: Library, info: *mut Info) -> Result<Endpoint, String> {
        // SAFETY: each object is used only once it has been opened, and as its manual page says. Zeros are valid buffers.
        unsafe {
            let Info { tx_attr, rx_attr, ep_attr, domain_attr, fabric_attr, .. } = *info;
            let (open_fabric, mut objects, none) = (library.fabric, Objects(library, Vec::new()), null_mut());
            let fabric = objects.open("fi_fabric", |it| open_fabric(fabric_attr, it, none))?;
            let domain = objects.open("fi_domain", |it| ((*fabric).ops.domain)(fabric, info, it, none))?;
            let mut attr = abi::AvAttr { kind: (*domain_attr).av_type, ..Default::default() };
            let av = objects.open("fi_av_open", |it| ((*domain).ops.av_open)(domain, &mut attr, it, none))?;
            let (cq, wait_fd) = objects.open_queue(domain)?;

            let buffers = Box::into_raw(Box::<Buffers>::new_zeroed().assume_init());
            let (mode, len, access) = ((*domain_attr).mr_mode, size_of::<Buffers>(), abi::SEND | abi::RECV);
            let register =
                |it| ((*domain).mr.reg)(domain.cast(), buffers.cast(), len, access, 0, 0, 0, it, none);
            let region =
                (mode & abi::MR_LOCAL != 0).then(|| objects.open("fi_mr_reg", register)).transpose()?;

            let ep = objects.open("fi_endpoint", |it| ((*domain).ops.endpoint)(domain, info, it, none))?;
            objects.bind_and_enable(ep.cast(), &[(av.cast(), 0), (cq.cast(), access)])?;
            if let Some(region) = region.filter(|_| mode & abi::MR_ENDPOINT != 0) {
                objects.bind_and_enable(region.cast(), &[(ep.cast(), 0)])?;
            }
            let (mut name, mut len) = (vec![0; LONGEST_NAME], LONGEST_NAME);
            objects.0.check("fi_getname", ((*ep).cm.getname)(ep.cast(), name.as_mut_ptr(), &mut len))?;
            name.truncate(len);

            let longest_injected = (*tx_attr).inject_size;
            let longest =
                if longest_injected >= AMPLE_INJECTION { longest_injected } else { (*ep_attr).max_msg_size };
            Ok(Endpoint {
                identity: Identity {
                    provider: text((*fabric_attr).prov_name),
                    device: text((*domain_attr).name),
                    name,
                },
                fabric,
                av,
                cq,
                ep,
                wait_fd,
                buffers,
                descriptor: region.map_or(none, |region| (*region).descriptor),
                unposted: (0..RECEIVE_BUFFERS.min((*rx_attr).size)).collect(),
                free: (RECEIVE_BUFFERS..BUFFERS).collect(),
                lent: [None; _],
                longest: longest.min(LONGEST_MESSAGE),
                longest_injected,
                peers: Vec::new(),
                names: FxHashMap::default(),
                _objects: objects,
            })
        }
    }

    /// Peers are never removed, which would be undefined while a send to one is under way.
    pub fn peer(&mut self, mut name: Vec<u8>) -> Result<PeerId, String> {
        name.resize(LONGEST_NAME + 1, 0);
        if let Some(&known) = self.names.get(&name) {
            return Ok(known);
        }
        let (mut address, id) = (0, PeerId(self.peers.len()));
        // SAFETY: the name is longer than any that a provider reads.
        if unsafe { ((*self.av).ops.insert)(self.av, name.as_ptr(), 1, &mut address, 0, null_mut()) } != 1 {
            return Err(format!("fi_av_insert has refused a peer, after {}", id.0));
        }
        self.peers.push(Peer { address, sends: 0 });
        self.names.insert(name, id);
        Ok(id)
    }

    /// Where that buffer's bytes and its context are.
    fn buffer(&self, index: usize) -> (*mut u8, Opaque) {
        // SAFETY: the buffers are never freed, and no reference is made.
        unsafe {
            (
                (&raw mut (*self.buffers).bytes[index]).cast(),
                (&raw mut (*self.buffers).contexts[index]).cast(),
            )
        }
    }

    /// Sends the message that `fill` writes, and whose length it gives. It may still be lost.
    pub fn send(&mut self, to: PeerId, fill: impl FnOnce(&mut [u8]) -> usize) -> Result<(), Refusal> {
        let Peer { address, sends } = self.peers[to.0];
        let &index = self.free.last().filter(|_| sends < MOST_SENDS_TO_A_PEER).ok_or(Refusal::Busy)?;
        let (bytes, context) = self.buffer(index);
        // SAFETY: the provider does not have a buffer that is free.
        let len = fill(unsafe { std::slice::from_raw_parts_mut(bytes, self.longest) }).min(self.longest);
        let is_injected = len <= self.longest_injected;
        // SAFETY: unless it is injected, which copies it, the buffer is left alone until its completion.
        let code = unsafe {
            match is_injected {
                true => ((*self.ep).msg.inject)(self.ep, bytes, len, address),
                false => ((*self.ep).msg.send)(self.ep, bytes, len, self.descriptor, address, context),
            }
        };
        if code != 0 {
            return Err(if code == abi::AGAIN { Refusal::Busy } else { Refusal::Failed });
        }
        if !is_injected {
            self.free.pop();
            (self.lent[index], self.peers[to.0].sends) = (Some(to), sends + 1);
        }
        Ok(())
    }

    /// Lets the provider work, and passes on what has arrived. Says whether anything was completed.
    pub fn poll(&mut self, mut deliver: impl FnMut(&[u8])) -> Result<bool, String> {
        let (mut entries, mut error) = ([CqEntry::default(); 16], abi::CqError::default());
        // SAFETY: there is room for that many entries of the queue's format.
        let count = unsafe { ((*self.cq).ops.read)(self.cq, entries.as_mut_ptr(), entries.len()) };
        match count {
            0.. => entries[..count as usize].iter().for_each(|entry| self.complete(entry, &mut deliver)),
            abi::AGAIN => {}
            abi::ERROR_AVAILABLE => {
                // SAFETY: there is room for the entry, and with no buffer for details the provider uses its own.
                unsafe { ((*self.cq).ops.readerr)(self.cq, &mut error, 0) };
                // Its tunnel notices the loss, as it has to when nothing is reported.
                self.complete(&error.entry, &mut |_| {});
            }
            _ => return Err(format!("fi_cq_read has failed with {count}")),
        }
        self.post_receives()?;
        Ok(count > 0)
    }

    /// An injected message that fails has no context.
    fn complete(&mut self, entry: &CqEntry, deliver: &mut impl FnMut(&[u8])) {
        let index = entry.context.wrapping_sub(self.buffer(0).1.addr()) / size_of::<Context>();
        if index < RECEIVE_BUFFERS {
            // SAFETY: the provider has given the buffer back.
            deliver(unsafe {
                std::slice::from_raw_parts(self.buffer(index).0, entry.len.min(LONGEST_MESSAGE))
            });
            self.unposted.push(index);
        } else if let Some(peer) = self.lent.get_mut(index).and_then(Option::take) {
            self.peers[peer.0].sends -= 1;
            self.free.push(index);
        }
    }

    fn post_receives(&mut self) -> Result<(), String> {
        while let Some((bytes, context)) = self.unposted.last().map(|&index| self.buffer(index)) {
            let (ep, from) = (self.ep, abi::ADDR_UNSPEC);
            // SAFETY: the buffer is left alone until its completion.
            match unsafe { ((*ep).msg.recv)(ep, bytes, LONGEST_MESSAGE, self.descriptor, from, context) } {
                0 => _ = self.unposted.pop(),
                abi::AGAIN => break,
                code => return Err(format!("fi_recv has failed with {code}")),
            }
        }
        Ok(())
    }

    pub fn has_free_buffer(&self) -> bool {
        !self.free.is_empty()
    }

    /// What becomes readable when there is work, after [`may_sleep`](Self::may_sleep). Some providers have none.
    pub fn wait_fd(&self) -> Option<BorrowedFd<'_>> {
        // SAFETY: it is open for as long as the queue is.
        self.wait_fd.map(|fd| unsafe { BorrowedFd::borrow_raw(fd) })
    }

    pub fn may_sleep(&mut self) -> bool {
        // SAFETY: the queue belongs to this fabric, and has a wait object.
        self.wait_fd.is_none()
            || unsafe { ((*self.fabric).ops.trywait)(self.fabric, &mut self.cq.cast(), 1) } == 0
    }
}
