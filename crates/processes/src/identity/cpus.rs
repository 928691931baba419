//! The program knows its CPUs by the numbers that they had at its [home](super::home), however few it has now.

use super::home;
use regrow_snapshot::affinity::{Cpus, is_within, members, note_moved, present, translate};
use regrow_snapshot::revived::first_tid;
use regrow_sys::masks::without_signals;
use regrow_sys::process::thread_id;
use regrow_sys::{Returned, Syscall, buffer, role};
use std::collections::BTreeMap;
use std::sync::Mutex;

/// The set to which the program has bound each thread, by its first id. Fewer CPUs cannot tell such sets apart.
static CHOSEN: Mutex<BTreeMap<i32, Cpus>> = Mutex::new(BTreeMap::new());

/// The daemon may have found the rank better CPUs since its restore.
pub fn follow_daemon() {
    regrow_shm::Board::inherited().and_then(|board| board.cpus()).into_iter().for_each(note_moved);
}

/// What `real` stands for, if all that are `given` stand for all those at `home`.
pub fn shown(real: Cpus, given: Cpus, home: Cpus) -> Cpus {
    if real == given { home } else { translate(real, given, home) }
}

#[unsafe(no_mangle)]
pub extern "C" fn sched_getcpu() -> i32 {
    let real = rustix::thread::sched_getcpu();
    let Some(home) = home::of_rank().filter(|home| home.cpus != present()) else { return real as i32 };
    let alone = std::array::from_fn(|word| u64::from(word == real / 64) << (real % 64));
    (!is_within(alone, present())).then(follow_daemon);
    members(translate(alone, present(), home.cpus)).next().unwrap_or(real) as i32
}

/// `sched_getaffinity` and `sched_setaffinity`.
#[inline(never)]
pub fn answer(call: Syscall) -> Option<Returned> {
    let is_rank = role::is_rank();
    let call = if is_rank { super::with_real_ids(call) } else { super::commands::with_real_id(call) };
    is_rank.then(follow_daemon);
    let (home, given) = home::get().map(|(home, given)| (home.cpus, given))?;
    let thread = first_tid(if call.int(0) == 0 { thread_id() } else { call.int(0) });
    let with_chosen = |action: &mut dyn FnMut(&mut BTreeMap<i32, Cpus>) -> Option<Cpus>| {
        is_rank.then(|| without_signals(|| action(&mut *CHOSEN.lock().ok()?)))?
    };
    // SAFETY: the kernel would use this buffer.
    let bytes = || unsafe { buffer(call.args[2], (call.args[1] as u32 as usize).min(size_of::<Cpus>())) };
    if call.number == libc::SYS_sched_setaffinity {
        let named = parse(bytes());
        let meant = translate(named, home, given);
        let translated = call.with(1, size_of::<Cpus>()).with(2, meant.as_ptr() as usize);
        let result = if meant == named { call } else { translated }.execute();
        with_chosen(&mut |chosen| match result {
            0 if is_within(named, home) => chosen.insert(thread, named),
            0 => chosen.remove(&thread),
            _ => None,
        });
        return Some(result);
    }
    let result = call.execute();
    let Some(filled) = bytes().get(..result as usize) else { return Some(result) };
    let real = parse(filled);
    let chosen = with_chosen(&mut |chosen| chosen.get(&thread).copied());
    let chosen = chosen.filter(|&chosen| translate(chosen, home, given) == real);
    let shown = chosen.unwrap_or_else(|| shown(real, given, home)).map(u64::to_ne_bytes);
    // A smaller computer's kernel fills fewer words.
    let needed = shown.iter().rposition(|word| *word != [0; 8]).map_or(0, |last| 8 * (last + 1));
    let len = needed.min(bytes().len()).max(result as usize);
    bytes()[..len].copy_from_slice(&shown.as_flattened()[..len]);
    Some(len as Returned)
}

fn parse(bytes: &[u8]) -> Cpus {
    let mut words = Cpus::default().map(u64::to_ne_bytes);
    words.as_flattened_mut()[..bytes.len()].copy_from_slice(bytes);
    words.map(u64::from_ne_bytes)
}
