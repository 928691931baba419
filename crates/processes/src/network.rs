//! Connections to servers. What passes through one is not recorded, so replay must not come to it.

use crate::Session;
use libc::*;
use regrow_clocks as time;
use regrow_files::session::{Layer, Question};
use regrow_sys::sockets::is_server;
use regrow_sys::{Returned, Syscall, borrow, buffer, failure};
use regrow_threads::Patience;

/// The rank's `connect` or `bind`.
#[inline(never)]
pub fn answer(call: Syscall) -> Option<Returned> {
    warn_of_network(call).or_else(|| connect(call))
}

/// Whether the call opens a connection to anything but a name service.
fn reaches_server(call: Syscall) -> bool {
    // SAFETY: the kernel would read this address.
    let address = || unsafe { buffer(call.args[1], (call.int(2).max(0) as usize).min(128)) };
    // To connect a datagram socket sends nothing, and is how programs find out their own address.
    let kind = || rustix::net::sockopt::socket_type(borrow(call.int(0).max(0)));
    call.number == SYS_connect
        && is_server(address())
        && kind().is_ok_and(|kind| kind != rustix::net::SocketType::DGRAM)
}

/// What passes through a connection is not recorded, so replay must not ask a server for the same again.
fn connect(call: Syscall) -> Option<Returned> {
    reaches_server(call).then_some(())?;
    let question = Question::about(call.number, 0);
    let in_doubt = Session::enter(Patience::Endless, |session| {
        let in_doubt = session.files().intend(question, |_| ()).in_doubt;
        (!in_doubt).then(|| session.recorder.await_lease());
        in_doubt
    })?;
    // This may wait for long, and for another thread.
    let made =
        (!in_doubt).then(|| time::transfer_through_checkpoints(call).unwrap_or_else(|| call.execute()));
    Session::enter(Patience::Endless, |session| {
        let result = session.remember(question, |_| made.unwrap_or(0));
        if result == 0 || [EINPROGRESS, EINTR].map(failure).contains(&result) {
            if made.is_none() {
                session
                    .recorder
                    .halt("it connected to a server, and what passed between them was not recorded".into());
            }
            session.files().await_lease_to_ask(call);
            session.files().warn_once("server", || {
                "connects to a server. The job will halt if that has to be replayed".into()
            });
        }
        result
    })
}

/// Local sockets are left out: the C library tries one whenever it looks up a user.
fn warn_of_network(call: Syscall) -> Option<Returned> {
    let family = i32::from(call.input::<sa_family_t>(1)?);
    let port = u16::from_be(call.input::<[u16; 2]>(1).filter(|_| matches!(family, AF_INET | AF_INET6))?[1]);
    // Port zero is how the C library finds out which of its addresses it would use.
    if port != 0 || call.number == SYS_bind {
        Session::enter(Patience::Brief, |session| {
            session.files().warn_once("socket", || {
                format!(
                    "uses a network socket (port {port}). What passes through it is not recorded, and a \
                     checkpoint cannot bring it back"
                )
            });
        });
    }
    None
}
