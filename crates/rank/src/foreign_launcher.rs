//! A program that srun, or another MPI's launcher, has started many times over.
//!
//! Without a daemon each copy would be rank 0 of a job of one, and all would write the same files.

use std::time::Duration;

/// The code for bad usage.
const REFUSED: i32 = 2;

/// Each launcher, with its variables for the number of copies and for which of them this is, and one that no rank has.
const LAUNCHERS: [(&str, &str, &str, &str); 3] = [
    ("srun", "SLURM_STEP_NUM_TASKS", "SLURM_PROCID", "SLURM_TASK_PID"),
    ("another MPI's mpiexec", "PMI_SIZE", "PMI_RANK", "PMI_FD"),
    ("another MPI's mpiexec", "OMPI_COMM_WORLD_SIZE", "OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE"),
];

/// Ends this process if it is one of several such copies.
pub fn refuse() {
    let number = |name| std::env::var(name).ok()?.parse::<u32>().ok();
    // In `srun --pty bash`, it is the user who starts programs.
    let launchers = &LAUNCHERS[usize::from(number("SLURM_PTY_PORT").is_some())..];
    for &(launcher, copies, index, mark) in launchers {
        // The child of a rank inherits the rank's numbers, and is a job of one all the same.
        let is_inherited = number("REGROW_RANK").is_some() && number(mark).is_none();
        let Some(copies @ 2..) = number(copies).filter(|_| !is_inherited) else { continue };
        if number(index).unwrap_or(0) == 0 {
            let command: Vec<_> = std::env::args_os().collect();
            eprintln!(
                "regrow: {launcher} has started {copies} copies of this program, which cannot find each other. \
                 Regrow restarts ranks, so it has to be what starts them. Use this instead, without {launcher}: \
                 regrow run -n {copies} -- {}",
                command.join(" ".as_ref()).display()
            );
        } else {
            // The first copy to fail may get all killed, before the one that explains has done so.
            std::thread::sleep(Duration::from_secs(1));
        }
        // SAFETY: ending the process is always sound.
        unsafe { libc::_exit(REFUSED) }
    }
}
