//! The rule for NFS: **nothing that a job or Regrow relies on rests in a client's cache.**
//!
//! A client believes a name, an absence, a length or a page for up to a minute, or for as long as the file is open. It also
//! widens a write to the whole of a cached page. Ranks change machines, and get new neighbours, so any client may be stale.
//!
//! | Before | Call |
//! |---|---|
//! | a path or a length is used | [`refresh_at`], or the function that stands for that of `std::fs`, such as [`read`] |
//! | a file is opened for reading | [`open_undelegated`], or [`may_be_delegated`] |
//! | a description is read or written | [`bypass_cache`] |
//! | what must go through the cache: a mapping, or a description with `O_APPEND` | [`drop_pages`] |
//!
//! On any other file system these do nothing. [`Heard`] and [`Process`] show on every kind that a lost machine's calls have ended.
//! Only those that stand for `std::fs` call the C library, so a rank can use the rest.

mod delegations;
mod heard;
mod nameless;
mod names;
mod pages;
mod processes;
mod std_fs;

pub use delegations::{may_be_delegated, open_undelegated};
pub use heard::{Heard, note_switched_off, switched_off, this_computer};
pub use nameless::create_nameless;
pub use names::{forget_devices, is_at, is_regular, is_regular_at, refresh, refresh_at};
pub use pages::{bypass_cache, drop_mapped_pages, drop_pages, flush_stores, with_flags};
pub use processes::{Activity, Process};
pub use std_fs::{
    OpenFresh, copy, exists, metadata, open, read, read_dir, read_link, read_to_string, symlink_metadata,
    try_exists,
};
