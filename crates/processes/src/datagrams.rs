//! A datagram is sent at most once. Replay gets the result of its sending, and one that a failure may have cut off leaves a doubt.
//!
//! What comes back is not recorded, and will not come again. So the job halts if a successor listens for an answer.

use crate::Session;
use libc::*;
use regrow_clocks as time;
use regrow_files as files;
use regrow_files::claims::Log;
use regrow_files::fence::{self, Fence};
use regrow_files::outage::insist;
use regrow_files::session::{Layer, Question};
use regrow_sys::process::thread;
use regrow_sys::sockets::{address, destination, is_for_datagrams, is_server};
use regrow_sys::{Returned, Role, Syscall, borrow, buffer, role};
use regrow_threads as threads;
use regrow_threads::Patience;
use rustix::fs::OFlags;
use rustix::net::Shutdown;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

/// Until the program has connected a datagram socket to a server, no `write` is looked at.
static HAS_CONNECTED: AtomicBool = AtomicBool::new(false);
/// Whether it has given one an address of its choice, at which any answer might come.
static HAS_BOUND: AtomicBool = AtomicBool::new(false);
/// Whether replay has left out a datagram.
static HAS_LEFT_OUT: AtomicBool = AtomicBool::new(false);

/// The first thread besides the main one that has sent a datagram, and how many it has sent.
static SECOND_SENDER: AtomicUsize = AtomicUsize::new(0);
static SENT_BY_SECOND: AtomicU64 = AtomicU64::new(0);

/// The most that one call sends, of pieces or of datagrams.
const MOST: usize = UIO_MAXIOV as usize;

/// The call's result, if it has been dealt with.
pub fn route(call: Syscall) -> Option<Returned> {
    let concerns_us =
        || role::is_open() && files::is_unrecorded(call.int(0)) && is_for_datagrams(call) && role::is_rank();
    match call.number {
        // A socket refuses these if they have an offset.
        SYS_preadv2 | SYS_pwritev2 if call.args[3] != usize::MAX => {}
        SYS_bind if concerns_us() && !leaves_port_open(address(call.args[1], call.args[2])) => {
            HAS_BOUND.store(true, Relaxed)
        }
        SYS_connect if concerns_us() && is_server(address(call.args[1], call.args[2])) => {
            HAS_CONNECTED.store(true, Relaxed);
        }
        SYS_write | SYS_writev | SYS_pwritev2 if !HAS_CONNECTED.load(Relaxed) => {}
        SYS_write | SYS_writev | SYS_pwritev2 | SYS_sendto | SYS_sendmsg if concerns_us() => {
            return send(call);
        }
        SYS_sendmmsg if concerns_us() => return send_each(call),
        SYS_read | SYS_readv | SYS_preadv2 | SYS_recvfrom | SYS_recvmsg | SYS_recvmmsg
            if HAS_LEFT_OUT.load(Relaxed) && concerns_us() && is_shut(call) =>
        {
            Session::enter(Patience::Endless, |session| session.halt_for_answer());
        }
        _ => {}
    }
    None
}

/// Others learn of a port that the kernel chooses as they do of one that was never bound: from the datagrams that it sends.
fn leaves_port_open(address: &[u8]) -> bool {
    matches!(*address, [family, 0, 0, 0, ..] if [AF_INET, AF_INET6].contains(&family.into()))
}

fn is_shut(call: Syscall) -> bool {
    let mut watched = pollfd { fd: call.int(0), events: POLLRDHUP, revents: 0 };
    Syscall { number: SYS_poll, args: [&raw mut watched as usize, 1, 0, 0, 0, 0] }.execute_for_regrow();
    watched.revents & POLLRDHUP != 0
}

/// The length and the digest of the call's datagram, if that is for a server.
fn describe(call: Syscall) -> Option<(usize, u64)> {
    let (pieces, count) = match call.number {
        SYS_write | SYS_sendto => (&raw const call.args[1] as usize, 1),
        SYS_writev | SYS_pwritev2 => (call.args[1], call.args[2]),
        _ => call.input::<msghdr>(1).map(|it| (it.msg_iov as usize, it.msg_iovlen))?,
    };
    (count <= MOST && is_server(&destination(call)?)).then_some(())?;
    let (mut total, mut digest) = (0, 0);
    for index in 0..count {
        let [start, len] = call.with(1, pieces + index * size_of::<iovec>()).input::<[usize; 2]>(1)?;
        // SAFETY: the kernel would read these bytes.
        digest = regrow_protocol::crc(digest, unsafe { buffer(start, len) });
        total += len;
    }
    Some((total, digest))
}

fn send(call: Syscall) -> Option<Returned> {
    let (len, digest) = describe(call)?;
    if !threads::is_recorded_thread() || threads::is_inside() {
        return send_without_receipt(call, len);
    }
    let question = Question::about(SYS_sendto, digest as usize);
    let in_doubt = Session::enter(Patience::Endless, |session| {
        let in_doubt = session.files().intend(question, |_| ()).in_doubt;
        if !in_doubt {
            session.files().await_lease_to_ask(call);
        } else if HAS_BOUND.load(Relaxed) {
            session.halt_for_answer();
        }
        in_doubt
    })?;
    if in_doubt {
        leave_out(call);
    }
    // This may wait for long, and for another thread.
    let made =
        (!in_doubt).then(|| time::transfer_through_checkpoints(call).unwrap_or_else(|| call.execute()));
    Session::enter(Patience::Endless, |session| {
        session.remember(question, |_| made.unwrap_or_else(|| give_up(len)))
    })
}

fn give_up(len: usize) -> Returned {
    regrow_sys::doubt::note("failed just as it sent a datagram, which may be missing");
    len as i64
}

/// Other threads and signal handlers send at moments that no receipt holds. Those of one thread can at least be counted.
fn send_without_receipt(call: Syscall, len: usize) -> Option<Returned> {
    let own = thread();
    if !threads::is_inside() {
        Session::enter(Patience::Endless, |session| session.files().await_lease_to_ask(call));
    }
    let sender = || SECOND_SENDER.compare_exchange(0, own, Relaxed, Relaxed).err().unwrap_or(own);
    if threads::is_inside() || sender() != own {
        fence::raise(
            Fence::Datagram,
            "it had sent datagrams from several threads besides the main one, or from a signal handler, which \
             replay would send again. Send them from one thread",
        );
        return None;
    }
    let begun = 2 * SENT_BY_SECOND.fetch_add(1, Relaxed) + 1;
    let Some((former, steps)) = count_step(own, begun) else {
        let made = time::transfer_through_checkpoints(call).unwrap_or_else(|| call.execute());
        count_step(own, begun + 1);
        return Some(made);
    };
    if former != own {
        Session::enter(Patience::Endless, |session| {
            session.files().diverge("another of its threads sent a datagram")
        });
    } else if HAS_BOUND.load(Relaxed) {
        Session::enter(Patience::Endless, |session| session.halt_for_answer());
    }
    leave_out(call);
    Some(if steps == begun { give_up(len) } else { len as i64 })
}

/// Notes that a second thread has come to this step, of which each datagram has one before it and one after, unless a
/// predecessor has got as far. The result is then the thread that did, and its last step. Needs no session.
fn count_step(thread: usize, number: u64) -> Option<(usize, u64)> {
    let board = Role::Rank.board();
    let log = Log::of_rank(&board);
    let name = format!("datagrams-{}", log.rank);
    let count = |_| {
        let (bytes, _) = log.read(name.as_bytes(), 16)?.unwrap_or_default();
        match bytes.as_chunks().0 {
            &[sender, sent] if u64::from_le_bytes(sent) >= number => {
                Ok(Some((usize::from_le_bytes(sender), u64::from_le_bytes(sent))))
            }
            _ => {
                let file = log.open(name.as_bytes(), OFlags::SYNC)?;
                log.write(&file, [thread.to_le_bytes(), number.to_le_bytes()].as_flattened()).map(|()| None)
            }
        }
    };
    insist(&board, count)
}

fn leave_out(call: Syscall) {
    // This ends any wait for an answer, and lets the call that would take it be told from others.
    HAS_LEFT_OUT.store(true, Relaxed);
    let _ = rustix::net::shutdown(borrow(call.int(0)), Shutdown::Read);
}

fn send_each(call: Syscall) -> Option<Returned> {
    let count = (call.args[2] as u32 as usize).min(MOST);
    for index in 0..count {
        let message = call.args[1] + index * size_of::<mmsghdr>();
        let one = Syscall { number: SYS_sendmsg, args: [call.args[0], message, call.args[3], 0, 0, 0] };
        match send(one).unwrap_or_else(|| one.execute()) {
            failure @ ..0 => return Some(if index == 0 { failure } else { index as i64 }),
            len => one.with(1, message + size_of::<msghdr>()).output(1, len as c_uint),
        }
    }
    Some(count as i64)
}

impl Session<'_> {
    fn halt_for_answer(&mut self) -> ! {
        self.recorder.halt("it sent a datagram and listened for an answer, which was not recorded".into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_datagram_is_the_same_whichever_call_writes_it() {
        let [server, client] = [(); 2].map(|()| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
        client.connect(server.local_addr().unwrap()).unwrap();
        let (fd, part) = (std::os::fd::AsRawFd::as_raw_fd(&client) as usize, [c"word".as_ptr() as usize, 4]);
        let plain = describe(Syscall { number: SYS_write, args: [fd, part[0], part[1], 0, 0, 0] });
        assert_eq!(plain.map(|(len, _)| len), Some(4));
        for number in [SYS_writev, SYS_pwritev2] {
            assert_eq!(
                describe(Syscall { number, args: [fd, part.as_ptr() as usize, 1, usize::MAX, 0, 0] }),
                plain
            );
        }
    }
}
