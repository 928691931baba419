//! Connections, listeners and meshes on real loopback sockets.

mod bare;
mod connection;
mod datagram;
mod mesh;
mod strangers;

use regrow_transport::{Channel, Connection, Credentials, Error, Key, Listener, Serving, dial};
use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

/// Only a test that has failed waits this long.
const FOREVER: Duration = Duration::from_secs(60);

const ANY_PORT: &str = "127.0.0.1:0";

struct Daemon {
    credentials: Credentials,
    address: SocketAddr,
    accepted: Receiver<Connection>,
    _serving: Serving,
}

impl Daemon {
    fn start(encrypt: bool) -> Daemon {
        Daemon::at(ANY_PORT.parse().unwrap(), Credentials::fresh(Key::generate(), encrypt))
    }

    fn at(address: SocketAddr, credentials: Credentials) -> Daemon {
        let listener = Listener::bind(address).unwrap();
        let address = listener.local_addr();
        let (sender, accepted) = channel();
        let serving = listener.serve(credentials.clone(), move |connection| drop(sender.send(connection)));
        Daemon { credentials, address, accepted, _serving: serving.unwrap() }
    }

    /// Credentials for another member of the same job.
    fn colleague(&self) -> Credentials {
        Credentials::fresh(self.credentials.key.clone(), self.credentials.encrypt)
    }

    fn dial_as(&self, credentials: &Credentials) -> Result<Connection, Error> {
        dial(self.address, credentials, Channel::Data, Some(self.credentials.me), FOREVER)
    }

    fn accept(&self) -> Connection {
        let mut connection = self.accepted.recv_timeout(FOREVER).unwrap();
        connection.set_timeout(Some(FOREVER));
        connection
    }

    /// Shows that a colleague gets in, and that nobody else has.
    fn assert_serves_only_colleagues(&self) {
        let colleague = self.colleague();
        self.dial_as(&colleague).unwrap().send(b"hello").unwrap();
        let mut accepted = self.accept();
        assert_eq!(accepted.peer(), colleague.me);
        assert_eq!(accepted.recv().unwrap(), b"hello");
    }
}
