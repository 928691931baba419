//! A reliable connection by which an [`Initiator`] writes and reads one piece of a [`Target`]'s memory.
//!
//! The initiator has a piece of the same size, and bytes move between the same offsets of the two. Each end has its own
//! protection domain, so a key opens one piece to one peer.

use crate::Failure;
use crate::adapter::{self, Adapter};
use crate::annex::{self, Era, Inside};
use crate::sys::{self, AhAttr, GlobalRoute, QpAttr, QpCap, QpInitAttr, SendWr, Sge, Wc};
use rustix::rand::{GetRandomFlags, getrandom};
use serde::{Deserialize, Serialize};
use std::ffi::c_int;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::ptr::null_mut;

/// How many requests may be under way, and how many follow each other with no completion.
const DEPTH: u64 = 128;
const SIGNAL_EVERY: u64 = 32;
/// How much of a write may go in its request, which spares the adapter a fetch. Some adapters refuse the first.
const INLINE_SIZES: [u32; 3] = [220, 64, 0];

/// What one end tells the other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    gid: [u8; 16],
    lid: u16,
    mtu: u32,
    queue_pair: u32,
    /// It is random, so that the packets of an earlier pair with this number are not taken.
    first_packet: u32,
    /// Only a target's has these.
    address: u64,
    key: u32,
}

struct End {
    adapter: Adapter,
    domain: *mut sys::Pd,
    region: *mut sys::Mr,
    completions: *mut sys::Cq,
    pair: *mut sys::Qp,
    most_inline: usize,
    ticket: Ticket,
}

// SAFETY: libibverbs lets any thread use these.
unsafe impl Send for End {}

impl End {
    /// # Safety
    /// `memory` must outlive it.
    unsafe fn new(adapter: &Adapter, memory: *mut [u8], depth: u32, remote: c_int) -> Result<End, Failure> {
        let mut end = End {
            adapter: adapter.clone(),
            domain: null_mut(),
            region: null_mut(),
            completions: null_mut(),
            pair: null_mut(),
            most_inline: 0,
            ticket: Ticket::default(),
        };
        let (verbs, context, number) = (end.enter()?, adapter.context, adapter.port.number);
        // SAFETY: each call gets what earlier ones have made, and the caller promises the memory.
        unsafe {
            end.domain = verbs.check("ibv_alloc_pd", (verbs.ibv_alloc_pd)(context))?;
            let region =
                (verbs.ibv_reg_mr)(end.domain, memory.cast(), memory.len(), sys::ACCESS_LOCAL_WRITE | remote);
            end.region = verbs.check("ibv_reg_mr", region).map_err(|failure| match failure {
                Failure::Refused(_, libc::ENOMEM | libc::EPERM) => Failure::CannotPin,
                other => other,
            })?;
            end.completions =
                verbs.check("ibv_create_cq", (verbs.ibv_create_cq)(context, depth as c_int, 0, 0, 0))?;
            for max_inline_data in INLINE_SIZES {
                let mut wanted = QpInitAttr {
                    qp_context: 0,
                    send_cq: end.completions,
                    recv_cq: end.completions,
                    srq: 0,
                    cap: QpCap { max_send_wr: depth, max_send_sge: 1, max_inline_data, ..QpCap::default() },
                    qp_type: sys::QPT_RC,
                    sq_sig_all: 0,
                };
                (end.pair, end.most_inline) =
                    ((verbs.ibv_create_qp)(end.domain, &mut wanted), max_inline_data as usize);
                if !end.pair.is_null() {
                    break;
                }
            }
            end.ticket.queue_pair = (*verbs.check("ibv_create_qp", end.pair)?).qp_num;
        }
        let port = adapter::query(&verbs, context, number).filter(|it| it.state == sys::PORT_ACTIVE);
        let (port, mut random) = (port.ok_or(Failure::NoActivePort)?, [0; 4]);
        getrandom(&mut random[..3], GetRandomFlags::empty())
            .map_err(|it| Failure::refused("getrandom", it.raw_os_error()))?;
        end.ticket = Ticket {
            gid: adapter.port.roce.map_or([0; _], |(address, _)| address.octets()),
            lid: port.lid,
            mtu: port.active_mtu,
            first_packet: u32::from_le_bytes(random),
            ..end.ticket
        };
        let first = QpAttr {
            qp_state: sys::QPS_INIT,
            port_num: number,
            qp_access_flags: remote,
            ..QpAttr::default()
        };
        end.modify(&verbs, &first, sys::QP_PKEY_INDEX | sys::QP_PORT | sys::QP_ACCESS_FLAGS)?;
        drop(verbs);
        Ok(end)
    }

    fn enter(&self) -> Result<Inside, Failure> {
        if self.adapter.era == Era::now() { annex::enter() } else { Err(Failure::NoAdapter) }
    }

    fn modify(&self, verbs: &Inside, to: &QpAttr, fields: c_int) -> Result<(), Failure> {
        // SAFETY: the pair exists.
        match unsafe { (verbs.ibv_modify_qp)(self.pair, to, sys::QP_STATE | fields) } {
            0 => Ok(()),
            errno => Err(Failure::refused("ibv_modify_qp", errno)),
        }
    }

    fn connect(&self, peer: &Ticket) -> Result<(), Failure> {
        let (verbs, port) = (self.enter()?, &self.adapter.port);
        let route = |(_, sgid_index)| GlobalRoute {
            dgid: peer.gid,
            sgid_index,
            hop_limit: 64,
            ..GlobalRoute::default()
        };
        let receiving = QpAttr {
            qp_state: sys::QPS_RTR,
            path_mtu: self.ticket.mtu.min(peer.mtu),
            dest_qp_num: peer.queue_pair,
            rq_psn: peer.first_packet,
            max_dest_rd_atomic: 1,
            min_rnr_timer: 12,
            ah_attr: AhAttr {
                grh: port.roce.map(route).unwrap_or_default(),
                is_global: port.roce.is_some().into(),
                dlid: peer.lid,
                port_num: port.number,
                ..AhAttr::default()
            },
            ..QpAttr::default()
        };
        let path = sys::QP_AV | sys::QP_PATH_MTU | sys::QP_DEST_QPN;
        self.modify(
            &verbs,
            &receiving,
            path | sys::QP_RQ_PSN | sys::QP_MAX_DEST_RD_ATOMIC | sys::QP_MIN_RNR_TIMER,
        )?;
        // Seven tries of 67 ms. On software RoCE a count of 7 would mean for ever.
        let sending = QpAttr {
            qp_state: sys::QPS_RTS,
            timeout: 14,
            retry_cnt: 6,
            sq_psn: self.ticket.first_packet,
            max_rd_atomic: 1,
            ..QpAttr::default()
        };
        let retries = sys::QP_TIMEOUT | sys::QP_RETRY_CNT | sys::QP_RNR_RETRY;
        self.modify(&verbs, &sending, retries | sys::QP_SQ_PSN | sys::QP_MAX_QP_RD_ATOMIC)
    }
}

impl Drop for End {
    fn drop(&mut self) {
        let Ok(verbs) = self.enter() else { return };
        // SAFETY: each was made by `new`, and goes after all that use it.
        unsafe {
            self.pair.as_mut().map(|it| (verbs.ibv_destroy_qp)(it));
            self.completions.as_mut().map(|it| (verbs.ibv_destroy_cq)(it));
            self.region.as_mut().map(|it| (verbs.ibv_dereg_mr)(it));
            self.domain.as_mut().map(|it| (verbs.ibv_dealloc_pd)(it));
        }
    }
}

/// The end whose memory is open to the other. Its process takes no part. Dropping it revokes the key, and may take milliseconds.
pub struct Target(End);

impl Target {
    /// # Safety
    /// `memory` must outlive it, and may change at any time until then.
    pub unsafe fn new(adapter: &Adapter, memory: *mut [u8], peer: &Ticket) -> Result<Target, Failure> {
        // SAFETY: the caller's promise.
        let mut end =
            unsafe { End::new(adapter, memory, 1, sys::ACCESS_REMOTE_WRITE | sys::ACCESS_REMOTE_READ) }?;
        // SAFETY: the region has just been made.
        (end.ticket.address, end.ticket.key) = (memory.addr() as u64, unsafe { (*end.region).rkey });
        end.connect(peer).map(|()| Target(end))
    }

    pub fn ticket(&self) -> Ticket {
        self.0.ticket
    }
}

/// The end that posts. Nothing waits, once it is connected. After a failure it is of no more use.
pub struct Initiator {
    end: End,
    post_send: sys::PostSend,
    poll_cq: sys::PollCq,
    memory: Range<u64>,
    key: u32,
    peer: Ticket,
    /// Requests are numbered from one, and complete in order.
    posted: u64,
    completed: u64,
}

impl Initiator {
    /// # Safety
    /// `memory` must outlive it.
    pub unsafe fn new(adapter: &Adapter, memory: *mut [u8]) -> Result<Initiator, Failure> {
        // SAFETY: the caller's promise. What is read exists once the end does.
        unsafe {
            let end = End::new(adapter, memory, DEPTH as u32, 0)?;
            Ok(Initiator {
                post_send: (*adapter.context).post_send,
                poll_cq: (*adapter.context).poll_cq,
                memory: memory.addr() as u64..(memory.addr() + memory.len()) as u64,
                key: (*end.region).lkey,
                peer: Ticket::default(),
                posted: 0,
                completed: 0,
                end,
            })
        }
    }

    pub fn ticket(&self) -> Ticket {
        self.end.ticket
    }

    pub fn connect(&mut self, peer: Ticket) -> Result<(), Failure> {
        self.peer = peer;
        self.end.connect(&peer)
    }

    /// How many more requests it takes before the next [`reap`](Self::reap).
    #[inline]
    pub fn room(&self) -> u64 {
        DEPTH - (self.posted - self.completed)
    }

    /// These bytes must stay as they are until they have landed, which they may do in any order.
    #[inline]
    pub fn write(&mut self, part: Range<usize>) -> Result<(), Failure> {
        let inline = if part.len() <= self.end.most_inline { sys::SEND_INLINE } else { 0 };
        let signalled = if self.posted.is_multiple_of(SIGNAL_EVERY) { sys::SEND_SIGNALED } else { 0 };
        self.post(sys::WR_RDMA_WRITE, part, inline | signalled)
    }

    /// Gives the number of the request, for [`has_completed`](Self::has_completed).
    pub fn read(&mut self, part: Range<usize>) -> Result<u64, Failure> {
        self.post(sys::WR_RDMA_READ, part, sys::SEND_SIGNALED).map(|()| self.posted)
    }

    #[inline]
    pub fn has_completed(&self, request: u64) -> bool {
        self.completed >= request
    }

    #[inline]
    fn check_era(&self) -> Result<(), Failure> {
        if self.end.adapter.era == Era::now() { Ok(()) } else { Err(Failure::NoAdapter) }
    }

    #[inline]
    fn post(&mut self, opcode: u32, part: Range<usize>, send_flags: u32) -> Result<(), Failure> {
        assert!(self.room() > 0 && part.end as u64 <= self.memory.end - self.memory.start);
        self.check_era()?;
        self.posted += 1;
        let local =
            Sge { addr: self.memory.start + part.start as u64, length: part.len() as u32, lkey: self.key };
        let request = SendWr {
            wr_id: self.posted,
            next: 0,
            sg_list: &local,
            num_sge: 1,
            opcode,
            send_flags,
            imm_data: 0,
            remote_addr: self.peer.address.wrapping_add(part.start as u64),
            rkey: self.peer.key,
            for_other_opcodes: MaybeUninit::uninit(),
        };
        // SAFETY: the pair exists, and the part lies in its memory.
        match unsafe { (self.post_send)(self.end.pair, &request, &mut std::ptr::null()) } {
            0 => Ok(()),
            errno => Err(Failure::refused("ibv_post_send", errno)),
        }
    }

    /// Takes note of what has completed. It allocates nothing.
    pub fn reap(&mut self) -> Result<(), Failure> {
        const GENERAL_ERROR: u32 = 21;
        self.check_era()?;
        let mut done = [Wc::default(); (DEPTH / SIGNAL_EVERY) as usize + 1];
        // SAFETY: the queue exists, and there is room for so many.
        let count = unsafe { (self.poll_cq)(self.end.completions, done.len() as c_int, done.as_mut_ptr()) };
        for done in done.get(..count as usize).ok_or(Failure::Broken(GENERAL_ERROR))? {
            if done.status != 0 {
                return Err(Failure::Broken(done.status));
            }
            self.completed = done.wr_id;
        }
        Ok(())
    }
}
