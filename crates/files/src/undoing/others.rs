//! Children and scripts keep their own records, as a rank does. They read the cut from the board.
//! No cut passes while a rank waits for one of them, since an archive could not bring it back.

use super::{calls, complaint, with_recorder};
use crate::outage::patiently;
use crate::programs::program_of;
use libc::*;
use regrow_shm::Board;
use regrow_sys::paths::{file_name, show};
use regrow_sys::process::command_name;
use regrow_sys::{Role, Syscall, borrow, halt_by, role};
use regrow_undo::{At, UndoRecorder};
use rustix::fs::CWD;
use std::os::fd::BorrowedFd;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

/// Whether it may have a shared mapping that can change a file.
static HAS_MAPPED: AtomicBool = AtomicBool::new(false);
/// The latest cut after which it has changed a file, once it has been dismissed.
static NOTED_CUT: AtomicU64 = AtomicU64::new(0);
static UNDO_RECORDER: Mutex<Option<UndoRecorder>> = Mutex::new(None);

/// Call as a program starts.
pub fn watch() {
    if let Some(board) = role::find_board()
        && let cut @ 1.. = board.cut()
    {
        UndoRecorder::new(&board.undo(), cut, false).after_loading(borrow(STDERR_FILENO));
    }
}

/// Call before a process of the script captures itself.
pub fn forget_recorder() {
    drop(UNDO_RECORDER.try_lock().map(|mut slot| slot.take()));
}

/// The process has finished with the files that this call closes.
pub fn note_closing(call: Syscall) {
    if let Some(descriptors) = call.closed()
        && let Ok(Some(recorder)) = UNDO_RECORDER.try_lock().as_deref_mut()
    {
        recorder.before_closing(descriptors);
    }
}

/// In a child or a script, which may make a mapping longer.
pub fn before_mremap(call: Syscall, is_inherited: bool) {
    let has_mapped = HAS_MAPPED.fetch_or(is_inherited, Relaxed) || is_inherited;
    if has_mapped
        && call.args[2] > call.args[1]
        && let Some(role) = Role::of_helper()
        && crate::shared_file_at(call.args[0]).is_some()
    {
        keep_for(&role.board(), call);
    }
}

/// Keeps what the call is about to change.
pub fn keep_for(board: &Board<BorrowedFd>, call: Syscall) {
    if call.number == SYS_mmap && call.changed_descriptor().is_some() {
        HAS_MAPPED.store(true, Relaxed);
    }
    let cut @ 1.. = board.cut() else { return };

    if board.is_dismissed() {
        // No resume brings this process back, and nothing tells its own work from what a rank will ask for again.
        // It is not ended by an error, since the job and its directory may be long gone.
        if NOTED_CUT.load(Relaxed) != cut && crate::may_change(call) {
            let what =
                format!("`{}`, which a rank had left running as it exited, changed files", command_name());
            if with_recorder(&mut None, board, cut, &|recorder| recorder.before_unseen(what.clone())).is_ok()
            {
                NOTED_CUT.store(cut, Relaxed);
            }
        }
        return;
    }
    let keep = |recorder: &mut UndoRecorder| match call.number {
        SYS_execve | SYS_execveat if acts_elsewhere(&program_of(call)) => {
            let program = show(&program_of(call)).into_owned();
            recorder.before_unseen(format!("the job ran {program}, whose changes to files cannot be seen"))
        }
        SYS_mremap => crate::shared_file_at(call.args[0]).map_or(Ok(()), |(path, start)| {
            recorder.before_writing_at(At(CWD, &path), start..start.saturating_add(call.args[2] as u64))
        }),
        _ => calls::keep_for(recorder, call),
    };
    keep_patiently(board, cut, &keep);
}

/// Makes a resume from any archive so far refuse.
pub fn keep_unseen(board: &Board<BorrowedFd>, what: &str) {
    if board.cut() > 0 && !board.is_dismissed() {
        keep_patiently(board, board.cut(), &|recorder| recorder.before_unseen(what.into()));
    }
}

fn keep_patiently(
    board: &Board<BorrowedFd>,
    cut: u64,
    keep: &impl Fn(&mut UndoRecorder) -> rustix::io::Result<()>,
) {
    // Another thread may have it, or may have had it when this process was forked. A fresh one is only slower.
    let kept = patiently(|_| match UNDO_RECORDER.try_lock() {
        Ok(mut slot) => with_recorder(&mut slot, board, cut, keep),
        Err(_) => with_recorder(&mut None, board, cut, keep),
    });
    kept.unwrap_or_else(|errno| halt_by(board, &complaint(errno)))
}

/// Whether this is one of the usual ways to run a command on another computer. A shell tries paths that do not exist.
fn acts_elsewhere(program: &[u8]) -> bool {
    let name = file_name(program);
    ["ssh", "rsh", "srun", "sbatch", "qsub", "bsub"].iter().any(|it| it.as_bytes() == name)
        && rustix::fs::stat(program).is_ok()
}
