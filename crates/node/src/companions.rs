//! `regrow __keep IMAGE... OPEN...`: the keeper, which restores the processes that ran beside a rank and is their parent.
//!
//! The arguments are as for `regrow __finish`. The images are those of the board's first members, in order. The keeper
//! writes there what id each has got and how it ends, since the process that takes it for its child cannot ask the kernel.

mod unconfirmed;

use crate::script::{Arguments, crash, start};
use regrow_shm::{Board, Life};
use rustix::process::{Pid, Signal, WaitOptions, setpgid};
use std::collections::BTreeMap;

pub fn keep() -> ! {
    let (Some(Arguments { images, open, .. }), Some(board)) = (Arguments::take(), Board::inherited()) else {
        eprintln!("regrow: only a rank restores the processes beside it");
        std::process::exit(2);
    };
    board.set_keeper(Some(std::process::id()));
    let outputs = unconfirmed::Outputs::list(&board, open.iter().map(|it| &it.0));
    let (members, mut groups) = (Vec::from_iter(board.members()), BTreeMap::new());
    for (place, image) in images.into_iter().enumerate() {
        regrow_snapshot::revived::skip_ids(|| members.iter().map(|it| it.first as i32));
        let group = members[place].group;
        let join = |child| _ = (group != 0).then(|| setpgid(child, groups.get(&group).copied()));
        let prepare = || {
            let _ = rustix::process::set_parent_process_death_signal(Some(Signal::KILL));
            join(None);
        };
        let Some(child) = start(&board, image, place as i32, &open, prepare) else { give_up(&board) };
        join(Some(child));
        groups.entry(group).or_insert(child);
        board.set_life(place, Life::Running(child.as_raw_pid() as u32));
    }
    drop(open);
    let watch = outputs.watch(Board(board.0));
    while let Ok(Some((child, status))) = rustix::process::wait(WaitOptions::empty()) {
        if board.complaint().is_some() {
            give_up(&board);
        }
        let life = Life::Running(Pid::as_raw_pid(child) as u32);
        if let Some(place) = board.members().position(|it| it.life == life) {
            let is_awaited = members[place].parent != 0;
            board.set_life(place, if is_awaited { Life::Ended(status.as_raw()) } else { Life::Gone });
        }
    }
    watch.finish();
    board.set_keeper(None);
    std::process::exit(0)
}

fn give_up(board: &Board<impl std::os::fd::AsFd>) -> ! {
    board.kill_first_process();
    crash()
}
