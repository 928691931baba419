//! What the rank asks of the machine, such as its name, its timers or random bytes. Each answer is a receipt.

use libc::*;
use regrow_files as files;
use regrow_files::session::{Layer, Question, Session};
use regrow_files::turns::{self, Step};
use regrow_sys::{Returned, Syscall, buffer};
use regrow_threads as threads;
use regrow_threads::Patience;

#[inline(never)]
pub fn answer(call: Syscall) -> Option<Returned> {
    (threads::is_recorded_thread() || call.number == SYS_getrandom && turns::has_thread_used_files())
        .then_some(())?;
    let filled = match call.number {
        SYS_sysinfo => Some((0, size_of::<sysinfo>())),
        SYS_uname => Some((0, size_of::<utsname>())),
        SYS_getitimer | SYS_timer_gettime | SYS_timerfd_gettime => Some((1, size_of::<itimerspec>())),
        SYS_adjtimex => Some((0, size_of::<timex>())),
        SYS_clock_adjtime => Some((1, size_of::<timex>())),
        _ => None,
    };
    if let Some((argument, len)) = filled {
        // The kernel reads some of these before it fills them.
        // SAFETY: it would use this buffer.
        let given = || unsafe { buffer(call.args[argument], len) };
        let mut answer = Some(given().to_vec()).filter(|it| !it.is_empty())?;
        let result = Session::enter_for(Step::Call, Patience::Brief, |session| {
            session.remember_filling(Question::about(call.number, 0), &mut answer, |_, answer| {
                (call.with(argument, answer.as_mut_ptr() as usize).execute(), len)
            })
        })?;
        given().copy_from_slice(&answer);
        return Some(result);
    }
    files::in_pieces(call.args[1], files::MOST_RECORDED, |done, len| {
        let piece = call.with(0, call.args[0] + done).with(1, len);
        let observe = |session: &mut Session| session.observe_counted(piece, 0);
        match threads::is_recorded_thread() {
            true => Session::enter_for(Step::Call, Patience::Brief, observe),
            false => turns::enter(turns::Ask::Randomness, observe),
        }
    })
}
