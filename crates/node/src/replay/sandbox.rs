//! Keeps a replay from changing any file but its scratch space, whatever calls its processes make.
//!
//! It gets namespaces of its own, in which every mount is read-only and there is no network. That needs no privilege.
//! The scratch space is in memory, and goes with the last process.

use rustix::process::{getegid, geteuid};
use std::ffi::{CStr, CString};
use std::path::Path;
use std::{fs, io};

fn check(result: libc::c_long) -> io::Result<()> {
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// The user stays the same.
fn unshare(others: libc::c_int) -> io::Result<()> {
    let (user, group) = (geteuid().as_raw(), getegid().as_raw());
    // SAFETY: it takes no pointer, and unshares no descriptors.
    check(unsafe { libc::unshare(libc::CLONE_NEWUSER | libc::CLONE_NEWNS | others) }.into())?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("{user} {user} 1"))?;
    fs::write("/proc/self/gid_map", format!("{group} {group} 1"))
}

fn mount(source: &CStr, at: &CStr, flags: libc::c_ulong, options: &CStr) -> io::Result<()> {
    // SAFETY: all are strings.
    check(
        unsafe { libc::mount(source.as_ptr(), at.as_ptr(), source.as_ptr(), flags, options.as_ptr().cast()) }
            .into(),
    )
}

fn set_attributes(at: &CStr, flags: libc::c_int, attributes: libc::mount_attr) -> io::Result<()> {
    let (size, attributes) = (size_of_val(&attributes), &raw const attributes);
    // SAFETY: the kernel only reads the string and the structure.
    check(unsafe {
        libc::syscall(libc::SYS_mount_setattr, libc::AT_FDCWD, at.as_ptr(), flags, attributes, size)
    })
}

/// The process must have one thread.
pub fn enter(scratch: &Path) -> io::Result<()> {
    let confine = || {
        let scratch = CString::new(scratch.as_os_str().as_encoded_bytes())?;
        let unchanged = libc::mount_attr { attr_set: 0, attr_clr: 0, propagation: 0, userns_fd: 0 };
        unshare(libc::CLONE_NEWNET | libc::CLONE_NEWIPC)?;
        mount(c"/proc/sys", c"/proc/sys", libc::MS_BIND | libc::MS_REC, c"")?;
        // Being private, they get no mount that is made outside later on.
        let read_only = libc::mount_attr {
            attr_set: libc::MOUNT_ATTR_RDONLY,
            propagation: libc::MS_PRIVATE,
            ..unchanged
        };
        set_attributes(c"/", libc::AT_RECURSIVE, read_only)?;
        // A debugger writes its breakpoints through this.
        set_attributes(c"/proc", 0, libc::mount_attr { attr_clr: libc::MOUNT_ATTR_RDONLY, ..unchanged })?;
        mount(c"tmpfs", &scratch, 0, c"mode=0700")?;
        // Mounts that a namespace has inherited are locked, so that not even its root can undo this.
        unshare(0)?;
        // The rank will have no capabilities unless the user is root, and it and this process look at each other.
        if geteuid().is_root() {
            return Ok(());
        }
        let none = rustix::thread::CapabilitySet::empty();
        let sets = rustix::thread::CapabilitySets { effective: none, permitted: none, inheritable: none };
        io::Result::Ok(rustix::thread::set_capabilities(None, sets)?)
    };
    if !scratch.is_dir() {
        return Err(io::Error::other(format!("the bundle is damaged: {} is missing", scratch.display())));
    }
    // SAFETY: there is no other thread to read the environment.
    unsafe { std::env::set_var("TMPDIR", scratch) };
    confine().map_err(|cause| {
        io::Error::other(format!(
            "cannot make this computer's files read-only for the replay: {cause}. That takes Linux 5.12, and user \
             namespaces, which this system may forbid. Copy the bundle to a computer that allows `unshare -Urm true`"
        ))
    })
}
