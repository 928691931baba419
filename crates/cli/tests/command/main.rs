//! The real `regrow` binary, with no real daemon: bad input, and a console facing scripted daemons.

#![allow(clippy::disallowed_methods, reason = "a test has one client")]

mod bad_input;
mod console;
mod hosts;
mod other_users;
mod resume;
mod sandbox;
mod terminal;
mod wrong_job;
