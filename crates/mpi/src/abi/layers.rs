//! Code that wraps MPI's calls, and passes them on under their `PMPI_` names or through `dlsym`.
//!
//! This library is preloaded, so that it comes before an MPICH that the program's search path leads to. That puts it
//! before such a layer too. So each name goes on to the wrapper that the loader would have found before MPICH's.

use super::foreign;
use super::objects::{self, Object};
use libc::{RTLD_DEFAULT, RTLD_LAZY, RTLD_NEXT, RTLD_NOLOAD, c_char, c_void};
use std::collections::BTreeMap;
use std::ffi::{CStr, CString};
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

/// In the loader's order. They are looked for at the program's first call.
static LAYERS: OnceLock<Vec<Layer>> = OnceLock::new();

#[derive(Default)]
struct Layer {
    place: Range<usize>,
    /// It comes before this library, as the executable does, so the loader has given it its turn.
    is_ahead: bool,
    wrappers: BTreeMap<&'static [u8], usize>,
}

/// Whether it is known that every call to one of this library's names goes straight to its body.
#[inline]
pub fn are_none() -> bool {
    LAYERS.get().is_some_and(|layers| layers.last().is_none_or(|it| it.is_ahead))
}

/// Where it has to go otherwise. That is its `twin` if the program has another ABI, and no layer.
#[inline(never)]
pub fn wrapper(name: &str, twin: *const ()) -> Option<usize> {
    find(name, false).or_else(|| foreign::is_in_use().then_some(twin as usize))
}

/// Where a Fortran binding's call to one of C's names has to go.
#[inline]
pub fn wrapper_for_fortran(name: &str) -> Option<usize> {
    if LAYERS.get().is_some_and(Vec::is_empty) {
        None
    } else {
        find(name, true).filter(|_| !foreign::is_in_use())
    }
}

#[cold]
#[inline(never)]
fn find(name: &str, from_the_start: bool) -> Option<usize> {
    // An empty one keeps every call from the short way.
    let for_twins = || foreign::choose(&objects::loaded()).then(Layer::default);
    let layers = LAYERS.get_or_init(|| layers().into_iter().chain(for_twins()).collect()).iter();
    layers
        .filter(|it| from_the_start || !it.is_ahead)
        .find_map(|it| it.wrappers.get(name.as_bytes()).copied())
}

fn layers() -> Vec<Layer> {
    let objects = objects::loaded();
    let own = objects.iter().position(|it| it.place.contains(&(&raw const LAYERS).addr())).unwrap_or(0);
    let order = Order { objects: &objects };
    let layer = |(index, object): (usize, &Object)| {
        let is_ahead = index < own;
        // A library of stubs for serial runs has no way to pass a call on.
        if index == own
            || object.functions.is_empty()
            || object.is_mpi
            || !is_ahead && !object.passes_calls_on
        {
            return None;
        }
        let mut wrappers = BTreeMap::from_iter(object.functions.iter().copied());
        let precedes = [false, true].map(|in_c| is_ahead || order.precedes_mpi(index, in_c));
        wrappers.retain(|name, _| precedes[usize::from(is_in_c(name))]);
        if wrappers.is_empty() {
            return None;
        } else if !is_ahead {
            // SAFETY: this loads nothing, and runs no constructor. It keeps the library from being unloaded.
            unsafe { libc::dlopen(object.path.as_ptr(), RTLD_LAZY | RTLD_NOLOAD) };
        }
        Some(Layer { place: object.place.clone(), is_ahead, wrappers })
    };
    objects.iter().enumerate().filter_map(layer).collect()
}

/// Fortran's names are all in one case.
fn is_in_c(name: &[u8]) -> bool {
    name.iter().any(u8::is_ascii_lowercase) && name.iter().any(u8::is_ascii_uppercase)
}

/// The order in which the loader would have searched, had this library not been preloaded.
struct Order<'a> {
    objects: &'a [Object],
}

/// The index of the object that asks for a library, and the library's place among those that it asks for.
type Turn = (usize, usize);

impl Order<'_> {
    fn first_need(&self, is_meant: impl Fn(&[u8]) -> bool) -> Option<Turn> {
        let place = |object: &Object| object.needed.iter().position(|name| is_meant(name));
        self.objects.iter().enumerate().find_map(|(index, object)| Some((index, place(object)? + 1)))
    }

    /// `None` if it was preloaded, or named in a call to `dlopen`.
    fn turn(&self, index: usize) -> Option<Turn> {
        self.first_need(|name| self.objects[index].is_called(name)).filter(|turn| turn.0 < index)
    }

    fn precedes_mpi(&self, index: usize, in_c: bool) -> bool {
        let need = |stems: [&[u8]; 3]| self.first_need(|name| stems.iter().any(|it| name.starts_with(it)));
        let (c, fortran) = (
            need([b"libmpi.so", b"libmpich.so", b"libmpi_abi.so"]),
            need([b"libmpifort.so", b"libmpichfort.so", b"libmpi_mpifh.so"]),
        );
        // MPICH's library for Fortran asks for the one for C.
        let implied = fortran.map(|(by, _)| (by, usize::MAX));
        let mpi = if in_c { c.into_iter().chain(implied).min() } else { fortran.or(c) };
        let object = &self.objects[index];
        let preloaded = std::env::var_os("LD_PRELOAD").unwrap_or_default();
        if preloaded.as_encoded_bytes().split(|byte| b": ".contains(byte)).any(|name| object.is_called(name))
            || index < self.c_library() && self.turn(index).is_none()
        {
            return true;
        }
        // What `dlopen` has loaded is seen by what came with it, and by the rest only if it was made global.
        mpi.is_none_or(|mpi| self.turn(index).unwrap_or((index, 0)) < mpi)
            && (mpi.is_some_and(|mpi| self.root(mpi.0) == self.root(index)) || is_global(object))
    }

    fn c_library(&self) -> usize {
        self.objects.iter().position(|it| it.is_called(b"libc.so.6")).unwrap_or(0)
    }

    /// The object that was named in the call to `dlopen` which loaded this one. `None` if it came with the program.
    fn root(&self, index: usize) -> Option<usize> {
        (self.c_library() + 1..=index).rfind(|&index| self.turn(index).is_none())
    }
}

fn is_global(object: &Object) -> bool {
    // SAFETY: the name is from a table of strings, where a NUL follows it. `dlerror` only clears an error that the
    // program must not find.
    unsafe { !(libc::dlsym(RTLD_NEXT, object.functions[0].0.as_ptr().cast()), libc::dlerror()).0.is_null() }
}

/// Under MPICH, each user of MPI that `dlopen` loads into a program that is not linked with MPI has its own order of search.
/// This library cannot tell who makes a call, and keeps to the first. So it leaves a doubt where those orders may differ.
pub fn check_late_loads() {
    static CHECKED: AtomicU64 = AtomicU64::new(0);
    let Some(layers) = LAYERS.get() else { return };
    let loads = objects::loads();
    if CHECKED.fetch_max(loads, Relaxed) >= loads {
        return;
    }
    let objects = objects::loaded();
    let order = Order { objects: &objects };
    let is_user = |it: &Object| !it.is_mpi && it.needed.iter().any(|name| name.starts_with(b"libmpi"));
    let users = (0..objects.len()).filter(|&index| is_user(&objects[index]));
    let roots = Vec::from_iter(users.map(|index| order.root(index)));
    if roots.contains(&None) {
        return CHECKED.store(u64::MAX, Relaxed);
    }
    let is_call = |name| str::from_utf8(name).ok().and_then(crate::exports::unwrapped).is_some();
    for (index, object) in objects.iter().enumerate() {
        let is_layer =
            !object.is_mpi && object.passes_calls_on && object.functions.iter().any(|it| is_call(it.0));
        let Some(root) = is_layer.then(|| order.root(index)).flatten() else { continue };
        let wraps_all = layers.iter().any(|it| it.place == object.place) && is_global(object);
        if !wraps_all && roots.iter().any(|&other| other != Some(root)) {
            regrow_rank::doubt(&format!(
                "has loaded {}, which wraps MPI's calls, apart from another user of MPI. It may not wrap the calls that it \
                 would under MPICH. Name it in LD_PRELOAD",
                object.path.to_string_lossy()
            ));
        }
    }
}

type LookUp = unsafe extern "C" fn(*mut c_void, *const c_char) -> *mut c_void;

/// A layer that asks for the next definition of a call would not find this library, which comes before it. Any other
/// question goes on by a jump, since the answer depends on the address to which it returns.
#[unsafe(no_mangle)]
#[unsafe(naked)]
unsafe extern "C" fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void {
    std::arch::naked_asm!(
        ".cfi_startproc",
        "mov rdx, [rsp]",
        "sub rsp, 24",
        ".cfi_adjust_cfa_offset 24",
        "mov [rsp], rdi",
        "mov [rsp + 8], rsi",
        "call {answer}",
        "mov rdi, [rsp]",
        "mov rsi, [rsp + 8]",
        "add rsp, 24",
        ".cfi_adjust_cfa_offset -24",
        "test rax, rax",
        "jnz 2f",
        "jmp rdx",
        "2: ret",
        ".cfi_endproc",
        answer = sym answer,
    )
}

/// Comes back in `rax` and `rdx`.
#[repr(C)]
struct Answer {
    /// Or zero.
    address: usize,
    otherwise: LookUp,
}

/// A sanitizer calls this before the C library is ready, so other names than MPI's must need nothing of that.
unsafe extern "C" fn answer(handle: *mut c_void, name: *const c_char, caller: usize) -> Answer {
    static NEXT: AtomicUsize = AtomicUsize::new(0);
    // SAFETY: both addresses are of a `dlsym`, and the name is the caller's string.
    unsafe {
        if NEXT.load(Relaxed) == 0 {
            let real = libc::dlvsym(RTLD_NEXT, c"dlsym".as_ptr(), c"GLIBC_2.2.5".as_ptr());
            let next = std::mem::transmute::<*mut c_void, LookUp>(real)(RTLD_NEXT, c"dlsym".as_ptr());
            NEXT.store(next.addr(), Relaxed);
        }
        let otherwise = std::mem::transmute::<usize, LookUp>(NEXT.load(Relaxed));
        // A program that has loaded a library comes here to use it.
        check_late_loads();
        let is_meant = handle != RTLD_DEFAULT && !name.is_null() && objects::is_of_mpi(name);
        let address = is_meant.then(|| for_a_layer(handle, CStr::from_ptr(name), caller, otherwise));
        Answer { address: address.flatten().unwrap_or(0), otherwise }
    }
}

fn for_profiling(name: &CStr) -> CString {
    let prefix: &[u8] = match name.to_bytes()[0] {
        b'M' => b"P",
        b'm' => b"p",
        _ => b"",
    };
    CString::new([prefix, name.to_bytes()].concat()).expect("it has no NUL")
}

/// A layer is never given one of this library's own names, which would lead back to it.
unsafe fn for_a_layer(handle: *mut c_void, name: &CStr, caller: usize, look_up: LookUp) -> Option<usize> {
    if objects::is_own(caller) {
        return None;
    }
    // A constructor may ask before the program has loaded all of its layers.
    let early = LAYERS.get().is_none().then(layers);
    let layers = early.as_ref().or(LAYERS.get())?;
    let index = layers.iter().position(|it| it.place.contains(&caller)).filter(|&it| !layers[it].is_ahead)?;
    let own = || match foreign::choose(&objects::loaded()) {
        true => {
            // SAFETY: it is a C string.
            Some(unsafe { look_up(RTLD_DEFAULT, for_profiling(name).as_ptr()) }.addr()).filter(|&it| it != 0)
        }
        false => crate::exports::unwrapped(name.to_str().ok()?),
    };
    if handle == RTLD_NEXT {
        // SAFETY: the caller's name.
        let plain =
            || Some(unsafe { look_up(RTLD_DEFAULT, name.as_ptr()) }.addr()).filter(|&it| objects::is_own(it));
        let next = layers[index + 1..].iter().find_map(|it| it.wrappers.get(name.to_bytes()).copied());
        return next.or_else(own).or_else(plain);
    }
    // SAFETY: the caller's handle and name.
    objects::is_own(unsafe { look_up(handle, name.as_ptr()) }.addr()).then(own)?
}
