//! What a machine sends to itself. It waits here, in order, until the protocol is free to hear it.
//!
//! A payload is not copied. It goes from its sender's page straight to its receiver's inbox.

use crate::log::Part;
use regrow_protocol::message::Message;
use regrow_shm::{Pages, Span};
use std::collections::VecDeque;

#[derive(Default)]
pub struct Loopback(VecDeque<(Message, Body)>);

pub enum Body {
    Copied(Vec<u8>),
    /// The page may be freed or spilled meanwhile. It keeps its bytes until the rank is given it again, so the
    /// event loop empties the loopback before it hands out pages.
    Logged(Pages, Span),
}

impl Loopback {
    pub fn push(&mut self, message: Message, body: Part) {
        let body = match body {
            Part::Elsewhere(bytes) => Body::Copied(bytes.to_vec()),
            Part::Shared(pages, span) => Body::Logged(pages.clone(), span),
        };
        self.0.push_back((message, body));
    }

    pub fn pop(&mut self) -> Option<(Message, Body)> {
        self.0.pop_front()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Body {
    pub fn bytes(&self) -> &[u8] {
        match self {
            Body::Copied(bytes) => bytes,
            Body::Logged(pages, span) => pages.bytes(*span),
        }
    }
}
