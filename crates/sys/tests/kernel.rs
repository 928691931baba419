//! The table beside the kernel: each call that has a path is really made, on symbolic links, and must do what the table says.

#![allow(non_upper_case_globals, reason = "the kernel's names")]

use libc::*;
use regrow_sys::table::NUMBERS;
use regrow_sys::{Edited, Filled, Look, Made, Op, Syscall, failure};
use std::ffi::CString;
use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::path::Path;

/// With each flag that could change what a call does to a link, in each argument that is a number.
fn forms() -> Vec<Syscall> {
    let mut all = Vec::new();
    for number in 0..NUMBERS as i64 {
        let plain = Syscall { number, args: [0; 6] };
        let Some(place) = plain.place() else { continue };
        let (arguments, flags) = match number {
            SYS_open | SYS_openat => (place.argument + 1..place.argument + 2, openings()),
            SYS_statx => (2..3, vec![AT_SYMLINK_NOFOLLOW]),
            SYS_newfstatat | SYS_faccessat2 | SYS_fchmodat2 | SYS_utimensat => {
                (3..4, vec![AT_SYMLINK_NOFOLLOW])
            }
            SYS_fchownat => (4..5, vec![AT_SYMLINK_NOFOLLOW]),
            SYS_linkat => (4..5, vec![AT_SYMLINK_FOLLOW]),
            _ => (0..0, vec![]),
        };
        all.push(plain);
        all.extend(arguments.flat_map(|at| flags.iter().map(move |&flag| plain.with(at, flag as usize))));
    }
    all
}

fn openings() -> Vec<i32> {
    let flags = [O_WRONLY, O_CREAT, O_EXCL, O_TRUNC, O_NOFOLLOW, O_PATH];
    let with = |chosen: usize| (0..flags.len()).filter(|at| chosen >> at & 1 == 1).map(|at| flags[at]).sum();
    (1..1 << flags.len()).map(with).collect()
}

/// Makes the call with these `paths`. Gives its result, and how much it has filled of its buffer.
fn make(mut call: Syscall, paths: [&Path; 2]) -> (i64, usize) {
    const UNTOUCHED: u8 = 0xa5;
    let (paths, mut room) = (paths.map(|it| CString::new(it.to_str().unwrap()).unwrap()), [UNTOUCHED; 1024]);
    for (place, path) in call.places().zip(&paths) {
        call = call.with(place.argument, path.as_ptr() as usize);
    }
    let name = c"user.name".as_ptr() as usize;
    call = match call.op() {
        Op::Make(_, Made::SymbolicLink) => call.with(0, name),
        Op::Edit(_, Edited::Attribute { .. })
        | Op::Look { at: Look::Attributes, filled: Filled::Counted(2), .. } => call.with(1, name),
        Op::Edit(_, Edited::Owner { .. }) => {
            let first = call.place().unwrap().argument + 1;
            call.with(first, usize::MAX).with(first + 1, usize::MAX)
        }
        _ => call,
    };
    call = match call.op() {
        Op::Look { filled: Filled::Whole(at, 1..), .. } => call.with(at, room.as_mut_ptr() as usize),
        Op::Look { filled: Filled::Counted(at), .. } => {
            call.with(at, room.as_mut_ptr() as usize).with(at + 1, room.len())
        }
        _ => call,
    };
    let result = call.execute();
    if result >= 0 && call.open_flags().is_some() {
        regrow_sys::raw(SYS_close, [result as usize, 0, 0, 0]);
    }
    (result, room.iter().rposition(|&it| it != UNTOUCHED).map_or(0, |last| last + 1))
}

#[test]
fn a_call_follows_a_link_just_if_the_table_says_so() {
    for call in forms() {
        for (index, place) in call.places().enumerate() {
            let home = tempfile::tempdir().unwrap();
            let at = |name| home.path().join(name);
            fs::write(at("file"), "bytes").and_then(|()| symlink("x".repeat(300), at("link"))).unwrap();
            // The other path is one that lets the call get that far.
            let is_source = matches!(call.op(), Op::Link { .. }) == (index == 0);
            let mut paths = [at("link"), at(if is_source { "file" } else { "absent" })];
            paths.rotate_left(index);
            let (result, _) = make(call, [&paths[0], &paths[1]]);
            if result != failure(ENOSYS) {
                assert_eq!(result == failure(ENAMETOOLONG), place.follows, "{call:?} gave {result}");
            }
        }
    }
}

#[test]
fn a_call_changes_nothing_by_its_path_and_fills_no_more_than_the_table_says() {
    let looks = forms().into_iter().filter(|call| !call.changes_by_path());
    for (call, name) in looks.flat_map(|call| ["link", "absent"].map(|name| (call, name))) {
        let home = tempfile::tempdir().unwrap();
        let at = |name| home.path().join(name);
        fs::write(at("file"), "bytes").and_then(|()| symlink("file", at("link"))).unwrap();
        fs::set_permissions(at("file"), fs::Permissions::from_mode(0o640)).unwrap();
        fs::File::open(at("file")).and_then(|it| it.set_modified(std::time::UNIX_EPOCH)).unwrap();
        let state = || {
            let look = |it: fs::Metadata| (it.len(), it.mode(), it.nlink(), it.mtime(), it.ctime_nsec());
            ["file", "link", "absent"].map(|name| fs::symlink_metadata(at(name)).ok().map(look))
        };
        let (before, (result, len)) = (state(), make(call, [&at(name), &at("absent")]));
        assert_eq!(state(), before, "{call:?}");
        match call.op() {
            Op::Look { filled: Filled::Whole(_, whole), .. } if result == 0 => {
                assert_eq!(len, whole, "{call:?}")
            }
            _ if call.open_flags().is_none() => assert_eq!(len as i64, result.max(0), "{call:?}"),
            _ => {}
        }
    }
}

#[test]
fn the_form_with_directories_is_the_same_operation() {
    let but_for_arguments = |call: Syscall| {
        let values =
            Vec::from_iter(call.places().map(|it| (it.directory, call.args[it.argument], it.follows)));
        let text = format!("{:?}", call.op());
        (values, (0..4).fold(text, |text, at| text.replace(&format!("argument: {at}"), "")))
    };
    for number in 0..NUMBERS as i64 {
        let call = Syscall { number, args: [11, 12, 13, 14, 15, 16] };
        assert_eq!(but_for_arguments(call.with_directories()), but_for_arguments(call), "{number}");
    }
}
