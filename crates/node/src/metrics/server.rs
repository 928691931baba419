//! Just enough HTTP for Prometheus: one GET on each connection, from anyone.
//!
//! Every resource that a stranger can hold is bounded: how many connections, for how long, how much of a
//! request, and how many are taken in a second. Pages are shared, and never copied for a caller.

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// One more pushes out the oldest, so idle callers cannot keep Prometheus out.
const MOST_CALLERS: usize = 32;
const LONGEST_CALL: Duration = Duration::from_secs(5);
const LONGEST_REQUEST: usize = 8 << 10;
const MOST_HEADERS: usize = 64;
/// After each round, which takes half as many new callers as may be kept. A flood then gets little of a core.
const REST: Duration = Duration::from_millis(20);

/// A whole response.
#[derive(Clone)]
pub struct Page(Arc<[u8]>);

pub struct Server {
    listener: TcpListener,
    poll: Poll,
    /// Oldest first.
    callers: VecDeque<Caller>,
}

struct Caller {
    stream: TcpStream,
    deadline: Instant,
    request: Vec<u8>,
    /// With how much of it has been written.
    response: Option<(Page, usize)>,
}

impl Page {
    pub fn new(content_type: &str, body: &str) -> Page {
        Page::with_status("200 OK", content_type, body)
    }

    pub fn error(status: &str) -> Page {
        Page::with_status(
            status,
            "text/plain",
            &format!("{status}. This serves GET /metrics and /targets.\n"),
        )
    }

    fn with_status(status: &str, content_type: &str, body: &str) -> Page {
        let headers = format!("Content-Type: {content_type}\r\nContent-Length: {}\r\n", body.len());
        Page(format!("HTTP/1.1 {status}\r\n{headers}Connection: close\r\n\r\n{body}").into_bytes().into())
    }
}

impl Server {
    pub fn bind(address: SocketAddr) -> io::Result<Server> {
        let (mut listener, poll) = (TcpListener::bind(address)?, Poll::new()?);
        poll.registry().register(&mut listener, Token(0), Interest::READABLE)?;
        Ok(Server { listener, poll, callers: VecDeque::new() })
    }

    /// There are so few callers that every one is tried in each round, whichever has stirred.
    pub fn run(mut self, mut page: impl FnMut(&str) -> Page) -> ! {
        let mut events = Events::with_capacity(MOST_CALLERS + 1);
        loop {
            let may_be_more = self.accept();
            let now = Instant::now();
            self.callers.retain_mut(|caller| {
                now < caller.deadline
                    && caller.serve(&mut page).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
            });
            std::thread::sleep(REST);
            let first_deadline = self.callers.front().map(|caller| caller.deadline - now);
            // After an interruption, a round for nothing does no harm.
            let _ =
                self.poll.poll(&mut events, if may_be_more { Some(Duration::ZERO) } else { first_deadline });
        }
    }

    /// Says whether some may still be waiting.
    fn accept(&mut self) -> bool {
        for _ in 0..MOST_CALLERS / 2 {
            let mut stream = match self.listener.accept() {
                Ok((stream, _)) => stream,
                Err(error) => return error.kind() != ErrorKind::WouldBlock,
            };
            if self
                .poll
                .registry()
                .register(&mut stream, Token(0), Interest::READABLE | Interest::WRITABLE)
                .is_ok()
            {
                if self.callers.len() == MOST_CALLERS {
                    self.callers.pop_front();
                }
                let deadline = Instant::now() + LONGEST_CALL;
                self.callers.push_back(Caller { stream, deadline, request: Vec::new(), response: None });
            }
        }
        true
    }
}

impl Caller {
    /// Goes on until the call is over, or would block.
    fn serve(&mut self, page: &mut impl FnMut(&str) -> Page) -> io::Result<()> {
        if self.response.is_none() {
            self.response = Some((self.read_request(page)?, 0));
        }
        while let Some((Page(bytes), written)) =
            self.response.as_mut().filter(|(page, at)| *at < page.0.len())
        {
            *written += self.stream.write(&bytes[*written..])?;
        }
        Ok(())
    }

    fn read_request(&mut self, page: &mut impl FnMut(&str) -> Page) -> io::Result<Page> {
        let room = (LONGEST_REQUEST - self.request.len()) as u64;
        // What has come is appended even if this ends with `WouldBlock`.
        let outcome = (&self.stream).take(room).read_to_end(&mut self.request);
        let mut headers = [httparse::EMPTY_HEADER; MOST_HEADERS];
        let mut request = httparse::Request::new(&mut headers);
        Ok(match (request.parse(&self.request), outcome) {
            (Ok(httparse::Status::Complete(_)), _) => match (request.method, request.path) {
                (Some("GET"), Some(path)) => page(path.split_once('?').map_or(path, |(path, _)| path)),
                _ => Page::error("405 Method Not Allowed"),
            },
            (Ok(httparse::Status::Partial), Err(error)) => return Err(error),
            _ => Page::error("400 Bad Request"),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::TcpStream;

    fn echo_paths() -> SocketAddr {
        let server = Server::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = server.listener.local_addr().unwrap();
        std::thread::spawn(|| server.run(|path| Page::new("text/plain", path)));
        address
    }

    /// A connection that is closed with some of its request unread may be reset before the answer is read.
    fn ask(address: SocketAddr, request: &[u8]) -> String {
        let (mut stream, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
        let _ = stream.write_all(request);
        let _ = stream.read_to_string(&mut answer);
        answer
    }

    #[test]
    fn only_a_whole_get_is_answered_with_a_page() {
        let address = echo_paths();
        assert!(ask(address, b"GET /metrics?x=1 HTTP/1.1\r\nHost: a\r\n\r\n").ends_with("\r\n\r\n/metrics"));
        assert!(ask(address, b"POST /metrics HTTP/1.1\r\n\r\n").starts_with("HTTP/1.1 405"));
        assert!(ask(address, b"\0\xff\r\n\r\n").starts_with("HTTP/1.1 400"));
        let endless = [&b"GET /"[..], &[b'a'; 1 << 20], b" HTTP/1.1\r\n\r\n"].concat();
        assert!(!ask(address, &endless).contains("200 OK"));
    }

    #[test]
    fn idle_callers_keep_nobody_out_and_are_dropped() {
        let address = echo_paths();
        let idle = Vec::from_iter((0..3 * MOST_CALLERS).map(|_| TcpStream::connect(address).unwrap()));
        assert!(ask(address, b"GET /in HTTP/1.1\r\n\r\n").ends_with("/in"));
        for mut stream in idle {
            assert_eq!(stream.read(&mut [0]).unwrap_or(0), 0);
        }
    }
}
