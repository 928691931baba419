//! Finds out who has called the function that reads a clock, since a program may have one for its waits and its timings alike.
//!
//! To unwind the stack takes microseconds. So each frame's extent is remembered, and a later reading only follows those.

use crate::threads;
use std::ffi::{c_int, c_void};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};

/// How many frames count, from that of the function which reads the clock.
const DEPTH: usize = 4;
/// The kernel maps nothing else so near the top of the first thread's stack.
const OWN_STACK: usize = 120 << 20;

/// A return address, and the stack pointer after that return. The default is what lies beyond the last frame.
type Frame = [usize; 2];

/// Frames, each with the stack pointer of the next. Only the recorded thread uses them.
static EXTENTS: [[AtomicUsize; 3]; 4096] = [const { [const { AtomicUsize::new(0) }; 3] }; 4096];
static IS_BUSY: AtomicBool = AtomicBool::new(false);

unsafe extern "C" {
    static __libc_stack_end: usize;
    fn _Unwind_Backtrace(visit: extern "C" fn(*mut c_void, &mut Walk) -> c_int, walk: &mut Walk) -> c_int;
    fn _Unwind_GetIPInfo(context: *mut c_void, is_interrupted: &mut c_int) -> usize;
    fn _Unwind_GetCFA(context: *mut c_void) -> usize;
}

/// A digest of the innermost frames. The first return address is `caller`, which lies at `stack`.
pub fn digest(caller: usize, stack: usize) -> usize {
    let first = [caller, stack + size_of::<usize>()];
    // A coroutine's stack may end in anything. An interpreter's frames say nothing of its program.
    // SAFETY: the loader has set it before any code ran.
    let may_unwind = unsafe { __libc_stack_end }.wrapping_sub(stack) < OWN_STACK
        && threads::is_open()
        && threads::is_recorded_thread()
        && !super::python::is_there()
        && !threads::is_inside()
        && !IS_BUSY.load(Acquire);
    if !may_unwind {
        return mix(0, first);
    }
    IS_BUSY.swap(true, Acquire);
    let frames = follow(first).unwrap_or_else(|| unwind(first));
    IS_BUSY.store(false, Release);
    frames[..DEPTH].iter().copied().fold(0, mix)
}

fn mix(digest: usize, [address, stack]: Frame) -> usize {
    (digest.rotate_left(29) ^ address ^ stack.rotate_left(32)).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

fn extent(frame: Frame) -> &'static [AtomicUsize; 3] {
    &EXTENTS[mix(0, frame) >> (usize::BITS - EXTENTS.len().ilog2())]
}

/// A frame that varies in size can lead astray, and what is then found is no frame that is known.
fn follow(first: Frame) -> Option<[Frame; DEPTH + 1]> {
    let mut frames = [Frame::default(); DEPTH + 1];
    frames[0] = first;
    for level in 0..DEPTH {
        let [address, stack, next] = extent(frames[level]).each_ref().map(|it| it.load(Relaxed));
        if [address, stack] != frames[level] {
            return None;
        } else if next == 0 {
            break;
        }
        // SAFETY: that is in this thread's stack, above the part that it is using now.
        frames[level + 1] = [unsafe { (next as *const usize).sub(1).read_volatile() }, next];
    }
    Some(frames)
}

#[repr(C)]
struct Walk {
    frames: [Frame; DEPTH + 1],
    found: usize,
}

fn unwind(first: Frame) -> [Frame; DEPTH + 1] {
    extern "C" fn visit(context: *mut c_void, walk: &mut Walk) -> c_int {
        let mut is_interrupted = 0;
        // SAFETY: the unwinder has passed this context.
        let frame = unsafe { [_Unwind_GetIPInfo(context, &mut is_interrupted), _Unwind_GetCFA(context)] };
        if walk.found == 0 {
            // Regrow's own frames come first.
            walk.found = usize::from(frame == walk.frames[0]);
            return c_int::from(frame[1] > walk.frames[0][1]);
        }
        // Timing decides what a signal has interrupted.
        // SAFETY: as above, the loader has set it.
        let above = walk.frames[walk.found - 1][1] + 1..=unsafe { __libc_stack_end };
        if is_interrupted != 0 || frame[0] == 0 || !above.contains(&frame[1]) {
            return 1;
        }
        walk.frames[walk.found] = frame;
        walk.found += 1;
        c_int::from(walk.found > DEPTH)
    }
    let mut walk = Walk { frames: Default::default(), found: 0 };
    walk.frames[0] = first;
    // SAFETY: `visit` has the type that the unwinder expects, and anything but zero ends the walk.
    unsafe { _Unwind_Backtrace(visit, &mut walk) };
    for pair in walk.frames.windows(2).take_while(|pair| pair[0] != Frame::default()) {
        for (kept, word) in extent(pair[0]).iter().zip([pair[0][0], pair[0][1], pair[1][1]]) {
            kept.store(word, Relaxed);
        }
    }
    walk.frames
}
