//! Finds a function's system calls, and beside each the room for a jump.

use crate::route;
use iced_x86::{Code, Decoder, DecoderOptions, FlowControl, Instruction, OpKind, Register};
use std::ops::Range;

pub const JUMP_LEN: usize = 5;
pub const SYSCALL_LEN: usize = 2;

/// `mov rax, 15` and `syscall`.
const RETURN_FROM_SIGNAL: [u8; 9] = [0x48, 0xc7, 0xc0, 15, 0, 0, 0, 0x0f, 0x05];

#[derive(Debug, PartialEq, Eq)]
pub struct Site {
    pub syscall: usize,
    /// The instructions that make way for the jump. They end at `syscall`, or else include it.
    pub displaced: Range<usize>,
    /// Whether the function is unwound in the same way before and after each of them.
    pub keeps_frame: bool,
}

/// The error is the address of a system call that may concern us, and has no room.
pub fn find(code: &[u8], address: usize, sites: &mut Vec<Site>) -> Result<(), usize> {
    // The table of functions has this one start a byte early, in the middle of an instruction.
    if code.get(1..).is_some_and(|code| code.starts_with(&RETURN_FROM_SIGNAL)) {
        return Ok(());
    }
    let all: Vec<Instruction> =
        Decoder::with_ip(64, code, address as u64, DecoderOptions::NONE).into_iter().collect();
    let targets: Vec<u64> = all.iter().map(Instruction::near_branch_target).filter(|&it| it != 0).collect();
    let function = Function { all: &all, targets: &targets };
    for index in (0..all.len()).filter(|&index| all[index].code() == Code::Syscall) {
        if function.number_at(index).is_some_and(|number| !route::is_watched(number)) {
            continue;
        }
        let syscall = all[index].ip() as usize;
        let free_from = sites.last().map_or(0, |last| last.displaced.end.max(last.syscall + SYSCALL_LEN));
        let displaced = function.room_at(index, free_from).ok_or(syscall)?;
        let mut moved = all.iter().filter(|it| displaced.contains(&(it.ip() as usize)));
        let keeps_frame = !moved.any(changes_frame);
        sites.push(Site { syscall, displaced, keeps_frame });
    }
    Ok(())
}

/// Where the code may jump to, if it is all code.
pub fn targets_of(code: &[u8], address: usize) -> impl Iterator<Item = u64> {
    let all = Decoder::with_ip(64, code, address as u64, DecoderOptions::NONE).into_iter();
    all.map(|it| it.near_branch_target()).filter(|&target| target != 0)
}

/// Like `find`, for code that may hold data. A call that is in doubt, or has no room, is left as it is. `targets` are
/// those of code that no path from the function's start reaches, such as a `catch` block or a neighbour.
pub fn find_proved(code: &[u8], address: usize, mut targets: Vec<u64>, sites: &mut Vec<Site>) {
    /// What a stub has room for, besides its filter.
    const LONGEST: usize = 20;
    let (all, has_table) = reached(code, address);
    if all.windows(2).any(|pair| pair[0].next_ip() > pair[1].ip()) {
        return;
    }
    targets.extend(all.iter().map(Instruction::near_branch_target));
    let function = Function { all: &all, targets: &targets };
    for index in (0..all.len()).filter(|&index| all[index].code() == Code::Syscall) {
        let free_from = sites.last().map_or(0, |last| last.displaced.end.max(last.syscall + SYSCALL_LEN));
        let is_wanted = function.number_at(index).is_none_or(crate::files::own_calls::concerns);
        let Some(displaced) = function.room_at(index, free_from).filter(|_| is_wanted) else { continue };
        let syscall = all[index].ip() as usize;
        let whole = displaced.start..displaced.end.max(syscall + SYSCALL_LEN);
        let run = Vec::from_iter(all.iter().filter(|it| whole.contains(&(it.ip() as usize))));
        let is_straight = run
            .windows(2)
            .all(|pair| pair[0].next_ip() == pair[1].ip() && pair[0].flow_control() != FlowControl::Return);
        // A table of jumps may lead to any instruction, so only one that is long enough by itself can make way.
        let is_closed = !has_table || run.len() == 2 && displaced.end == syscall;
        if is_straight && is_closed && syscall - displaced.start <= LONGEST {
            sites.push(Site { syscall, displaced, keeps_frame: false });
        }
    }
}

/// The instructions on the paths from a function's start, in order, and whether one of them jumps to where it computes.
fn reached(code: &[u8], address: usize) -> (Vec<Instruction>, bool) {
    let (mut found, mut starts, mut has_table) = (std::collections::BTreeMap::new(), vec![address], false);
    while let Some(start) = starts.pop() {
        let Some(rest) = start.checked_sub(address).and_then(|offset| code.get(offset..)) else { continue };
        for instruction in Decoder::with_ip(64, rest, start as u64, DecoderOptions::NONE) {
            if instruction.is_invalid() || found.insert(instruction.ip(), instruction).is_some() {
                break;
            }
            let target = instruction.near_branch_target() as usize;
            starts.push(target);
            has_table |= instruction.flow_control() == FlowControl::IndirectBranch;
            match instruction.flow_control() {
                // That is a way to take the address of the data that follows.
                FlowControl::Call if (address + 1..address + code.len()).contains(&target) => break,
                FlowControl::Next
                | FlowControl::ConditionalBranch
                | FlowControl::Call
                | FlowControl::IndirectCall => {}
                _ => break,
            }
        }
    }
    (found.into_values().collect(), has_table)
}

/// Whether it only returns, and has room for a jump.
pub fn is_empty_function(code: &[u8]) -> bool {
    let all = Decoder::new(64, code, DecoderOptions::NONE).into_iter();
    let mut first =
        all.take_while(|it| it.ip() < JUMP_LEN as u64).skip_while(|it| it.code() == Code::Endbr64);
    first.next().is_some_and(|it| it.code() == Code::Retnq)
        && first.all(|it| matches!(it.mnemonic(), iced_x86::Mnemonic::Nop | iced_x86::Mnemonic::Int3))
}

/// Whether the function makes a system call whose number is not plain, or is one that `concerns` picks.
pub fn may_call(code: &[u8], concerns: impl Fn(i64) -> bool) -> bool {
    let all: Vec<Instruction> = Decoder::with_ip(64, code, 1, DecoderOptions::NONE).into_iter().collect();
    let targets: Vec<u64> = all.iter().map(Instruction::near_branch_target).collect();
    let function = Function { all: &all, targets: &targets };
    (0..all.len()).any(|at| all[at].code() == Code::Syscall && function.number_at(at).is_none_or(&concerns))
}

struct Function<'a> {
    all: &'a [Instruction],
    targets: &'a [u64],
}

impl Function<'_> {
    fn is_target(&self, instruction: &Instruction) -> bool {
        self.targets.contains(&instruction.ip())
    }

    /// Which system call this is, if the instruction before it leaves no doubt.
    fn number_at(&self, index: usize) -> Option<i64> {
        let before = self.all[..index].last().filter(|_| !self.is_target(&self.all[index]))?;
        let is_number = matches!(before.code(), Code::Mov_r32_imm32 | Code::Mov_rm64_imm32)
            && before.op0_kind() == OpKind::Register
            && matches!(before.op0_register(), Register::EAX | Register::RAX);
        is_number.then(|| before.immediate(1) as i64)
    }

    /// A run of instructions that is long enough, can run elsewhere, and is entered only at its start.
    ///
    /// One that ends before the system call is best. A thread that blocks there is then still in the
    /// library's own code, where debuggers and `pthread_cancel` can unwind it.
    fn room_at(&self, index: usize, free_from: usize) -> Option<Range<usize>> {
        let before = (1..=JUMP_LEN.min(index)).map(|count| index - count..index);
        let around = (0..=index.min(2))
            .flat_map(|back| (1..=3).map(move |forward| index - back..index + forward))
            .filter(|run| run.end <= self.all.len());
        before.chain(around).find_map(|run| {
            let bytes = self.all[run.start].ip() as usize..self.all[run.end - 1].next_ip() as usize;
            let can_move = |at: usize| at == index || is_movable(&self.all[at]);
            let is_entered = (run.start + 1..run.end.max(index + 1)).any(|at| self.is_target(&self.all[at]));
            (bytes.len() >= JUMP_LEN && bytes.start >= free_from && run.clone().all(can_move) && !is_entered)
                .then_some(bytes)
        })
    }
}

fn changes_frame(instruction: &Instruction) -> bool {
    instruction.is_stack_instruction()
        || instruction.op0_kind() == OpKind::Register
            && matches!(instruction.op0_register(), Register::RSP | Register::RBP)
}

fn is_movable(instruction: &Instruction) -> bool {
    matches!(instruction.flow_control(), FlowControl::Next | FlowControl::Return)
        && !instruction.is_ip_rel_memory_operand()
        && instruction.code() != Code::Endbr64
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sites(code: &[u8]) -> Result<Vec<Site>, usize> {
        let mut sites = Vec::new();
        find(code, 100, &mut sites).map(|()| sites)
    }

    #[test]
    fn the_instruction_that_names_the_call_makes_way() {
        let write = [0xb8, 1, 0, 0, 0, 0x0f, 0x05, 0xc3];
        assert_eq!(sites(&write), Ok(vec![Site { syscall: 105, displaced: 100..105, keeps_frame: true }]));
    }

    #[test]
    fn a_call_that_does_not_concern_us_is_left_alone() {
        let sched_yield = [0xb8, 24, 0, 0, 0, 0x0f, 0x05, 0xc3];
        assert_eq!(sites(&sched_yield), Ok(vec![]));
    }

    #[test]
    fn a_call_that_a_loop_jumps_to_is_displaced_itself() {
        let retried = [0xb8, 24, 0, 0, 0, 0x0f, 0x05, 0x48, 0x85, 0xc0, 0x75, 0xf9, 0xc3];
        assert_eq!(sites(&retried), Ok(vec![Site { syscall: 105, displaced: 105..110, keeps_frame: true }]));
    }

    #[test]
    fn the_same_bytes_inside_another_instruction_are_no_call() {
        assert_eq!(sites(&[0xb8, 0x0f, 0x05, 0, 0, 0xc3]), Ok(vec![]));
    }

    #[test]
    fn only_a_call_that_is_proved_to_be_code_is_diverted_in_a_program() {
        let write = [0xb8, 1, 0, 0, 0, 0x0f, 0x05];
        let count = |before: &[u8]| {
            let mut sites = Vec::new();
            find_proved(&[before, &write, &[0xc3]].concat(), 100, Vec::new(), &mut sites);
            sites.len()
        };
        assert_eq!(count(&[]), 1);
        // After a return, a jump over it, and a call that takes its address.
        assert_eq!([count(&[0xc3]), count(&[0xeb, 7]), count(&[0xe8, 7, 0, 0, 0])], [0; 3]);
    }

    #[test]
    fn a_call_with_no_room_is_reported() {
        assert_eq!(sites(&[0x0f, 0x05, 0xeb, 0xfc]), Err(100));
    }
}
