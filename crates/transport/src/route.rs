//! What the kernel knows of a connection's way through the network, and a limit on its use of that.

use crate::Connection;
use crate::socket::set_option;
use socket2::SockRef;
use std::os::fd::AsRawFd;
use std::time::Duration;

/// Offsets in the kernel's `struct tcp_info`, of which the C library declares only the start.
const ROUND_TRIP: usize = 68;
const BYTES_ACKNOWLEDGED: usize = 120;
const INFO_LEN: usize = 128;

const UNLIMITED: libc::c_int = -1;

/// Little enough that a sender soon feels a change of rate.
const MAX_UNSENT: u32 = 128 << 10;

#[derive(Clone, Copy, Debug)]
pub struct Route {
    /// Since the connection was made.
    pub bytes_acknowledged: u64,
    /// Of late, smoothed.
    pub round_trip: Duration,
}

impl Connection {
    /// `None` within one computer, where there is no link to queue at.
    pub fn route(&self) -> Option<Route> {
        if self.is_within_computer() {
            return None;
        }
        let (mut info, mut len) = ([0u8; INFO_LEN], INFO_LEN as libc::socklen_t);
        let (socket, into) = (self.stream.as_raw_fd(), info.as_mut_ptr().cast());
        // SAFETY: the descriptor is open, and the kernel writes at most `len` bytes.
        let status =
            unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, into, &raw mut len) };
        let micros =
            |at: usize| Some(Duration::from_micros(u32::from_ne_bytes(*info[at..].first_chunk()?).into()));
        (status == 0 && len as usize == INFO_LEN).then_some(Route {
            bytes_acknowledged: u64::from_ne_bytes(*info[BYTES_ACKNOWLEDGED..].first_chunk()?),
            round_trip: micros(ROUND_TRIP)?,
        })
    }

    fn is_within_computer(&self) -> bool {
        self.stream.peer_addr().is_ok_and(|peer| peer.ip().is_loopback())
    }

    /// Has the kernel space this connection's packets out, and take `ahead` bytes more than it has sent. It is only a hint.
    pub fn limit_rate(&self, bytes_per_second: u64, ahead: u64) {
        let (socket, rate) = (SockRef::from(&self.stream), bytes_per_second.try_into().unwrap_or(UNLIMITED));
        let _ = set_option(&socket, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, rate);
        let _ = socket.set_tcp_notsent_lowat(MAX_UNSENT.saturating_add(ahead.try_into().unwrap_or(u32::MAX)));
    }

    /// Asks for a buffer of this many bytes to send from, and says how large it is. The kernel no longer adjusts it.
    pub fn widen(&self, bytes: u64) -> u64 {
        let socket = SockRef::from(&self.stream);
        // The kernel doubles the figure for its own records, which long writes hardly need.
        let _ = socket.set_send_buffer_size(bytes as usize * 2 / 3);
        socket.send_buffer_size().map_or(0, |size| size as u64 * 3 / 4)
    }

    /// The bytes that the kernel has received, and that have not been read.
    pub fn unread(&self) -> u64 {
        rustix::io::ioctl_fionread(&self.stream).unwrap_or(u64::MAX)
    }

    /// Sleeps while up to `bytes` arrive. Told that so many are awaited, the kernel makes room for them, and does not delay
    /// its acknowledgements, which the sender would take for a queue.
    pub fn let_gather(&self, bytes: u64, time: Duration) {
        let await_bytes =
            |bytes| set_option(&SockRef::from(&self.stream), libc::SOL_SOCKET, libc::SO_RCVLOWAT, bytes);
        let _ = await_bytes(bytes.try_into().unwrap_or(libc::c_int::MAX));
        std::thread::sleep(time);
        let _ = await_bytes(1);
    }
}
