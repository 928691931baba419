//! What a machine sends to itself. It waits here, in order, until the protocol is free to hear it.
//!
//! A payload is not copied. It goes from its sender's page straight to its receiver's inbox.

use crate::log::{Lent, Part};
use regrow_protocol::message::Message;
use std::collections::VecDeque;

#[derive(Default)]
pub struct Loopback(VecDeque<(Message, Body)>);

pub enum Body {
    Copied(Vec<u8>),
    Logged(Lent),
}

impl Loopback {
    pub fn push(&mut self, message: Message, body: Part) {
        let body = body.lend().map_or_else(|| Body::Copied(body.bytes().to_vec()), Body::Logged);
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
            Body::Logged(lent) => lent.as_ref(),
        }
    }
}
