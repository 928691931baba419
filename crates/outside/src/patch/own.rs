//! Diverts the file calls that a rank's program and its other libraries make by `syscall` instructions of their own.
//!
//! Their code may hold data, so it is changed only where it is proved to be code: in a function that has unwinding rules,
//! on a path from its start. Any other call goes on where it was, without a touch of the stack or the flags.

use super::library::Library;
use super::sites::{self, JUMP_LEN, Site};
use super::{Assembler, FAR_JUMP, STUB_LEN, map_near, rewrite};
use crate::files::own_calls;
use crate::route;
use std::ffi::{CStr, c_int, c_void};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Whether a call concerns files, by the low 16 bits of its number.
pub static IS_FOR_FILES: [AtomicBool; 1 << 16] = [const { AtomicBool::new(false) }; 1 << 16];
/// The code of the objects that have been looked at. The loader's lock is held while this changes.
static SEEN: Mutex<Vec<usize>> = Mutex::new(Vec::new());

unsafe extern "C" {
    /// The loader's `struct r_debug`.
    static _r_debug: [usize; 5];
}
const BREAKPOINT: usize = 2;
const LOADERS_BASE: usize = 4;

/// The process must have one thread.
pub fn install() {
    for number in (0..route::NUMBERS).filter(|&number| own_calls::concerns(number as i64)) {
        IS_FOR_FILES[number].store(true, Relaxed);
    }
    // A child asks this, and could not tell once the instructions have been moved.
    super::program_bypasses_library();
    divert_new_objects();
    // The loader calls this empty function for debuggers, when it has mapped an object and before any of that runs.
    // SAFETY: it is in the loader's code, which does not end with it.
    let (hook, code) = unsafe { (_r_debug[BREAKPOINT], *(_r_debug[BREAKPOINT] as *const [u8; 24])) };
    if let Some(stub) = sites::is_empty_function(&code).then(|| map_near(hook, STUB_LEN).ok()).flatten() {
        let mut code = Assembler { bytes: Vec::new(), origin: stub };
        code.far(FAR_JUMP, divert_new_objects as *const () as usize);
        let _ = rewrite(&code, vec![(hook..hook + JUMP_LEN, stub)]);
    }
}

extern "C" fn divert_new_objects() {
    unsafe extern "C" fn visit(info: *mut libc::dl_phdr_info, _: usize, found: *mut c_void) -> c_int {
        // SAFETY: the loader describes an object that it has loaded, and `found` is the one below.
        unsafe {
            let (base, name) = ((*info).dlpi_addr as usize, CStr::from_ptr((*info).dlpi_name).to_bytes());
            let segments = std::slice::from_raw_parts((*info).dlpi_phdr, (*info).dlpi_phnum.into());
            let is_system = [_r_debug[LOADERS_BASE], libc::getauxval(libc::AT_SYSINFO_EHDR) as usize]
                .contains(&base)
                || name.ends_with(b"/libc.so.6");
            let object =
                Library::of(base, segments).filter(|it| !is_system && !it.has_relocated_code(segments));
            (*found.cast::<Vec<Library>>()).extend(object);
        }
        0
    }
    let mut objects: Vec<Library> = Vec::new();
    // SAFETY: `visit` matches its argument.
    unsafe { libc::dl_iterate_phdr(Some(visit), (&raw mut objects).cast()) };
    // A forked process may have copied the lock while it was held.
    let Ok(mut seen) = SEEN.try_lock() else { return };
    let is_ours = |object: &Library| object.text.contains(&(install as *const () as usize));
    objects.iter().filter(|it| !seen.contains(&it.text.start) && !is_ours(it)).for_each(divert);
    *seen = objects.iter().map(|object| object.text.start).collect();
}

fn divert(object: &Library) {
    let mut sites: Vec<Site> = Vec::new();
    for function in object.whole_functions_with_syscalls() {
        let around = object.functions_around(function.clone());
        let targets = around.flat_map(|it| sites::targets_of(object.code(it.clone()), it.start)).collect();
        sites::find_proved(object.code(function.clone()), function.start, targets, &mut sites);
    }
    if sites.is_empty() {
        return;
    }
    // The cold part of a function is another function, and may jump into the middle of it. Any four bytes may be such a jump.
    let span = sites[0].displaced.start..sites[sites.len() - 1].syscall + 1;
    for (at, bytes) in object.code(object.text.clone()).windows(5).enumerate() {
        let distance = i32::from_le_bytes(bytes[1..].try_into().expect("it has four"));
        let target = (object.text.start + at + 5).wrapping_add_signed(distance as isize);
        if (bytes[0] == 0xe9 || bytes[0] & 0xf0 == 0x80) && (span.start..span.end + 32).contains(&target) {
            sites.retain(|site| {
                !(site.displaced.start + 1..site.displaced.end.max(site.syscall + 1)).contains(&target)
            });
        }
    }
    let Ok(origin) = map_near(object.text.start, (sites.len() + 1) * STUB_LEN) else { return };
    let mut code = Assembler { bytes: Vec::new(), origin };
    let jumps = sites.iter().map(|site| (site.displaced.clone(), code.stub(site, object, true))).collect();
    let _ = rewrite(&code, jumps);
}
