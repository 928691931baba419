//! Finds a function's system calls, readings of the cycle counter or sums by compare-and-swap, and beside each the room for a jump.

use iced_x86::{Code, Decoder, DecoderOptions, FlowControl, Instruction, Mnemonic, OpKind, Register};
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
    pub number: Option<i64>,
}

/// The error is the address of a system call that may concern us, and has no room.
pub fn find(code: &[u8], address: usize, sites: &mut Vec<Site>) -> Result<(), usize> {
    // The table of functions has this one start a byte early, in the middle of an instruction.
    if code.get(1..).is_some_and(|code| code.starts_with(&RETURN_FROM_SIGNAL)) {
        // A trap here would need a second signal frame, for which an alternate stack may have no room.
        let (syscall, number) =
            (address + 1 + RETURN_FROM_SIGNAL.len() - SYSCALL_LEN, Some(libc::SYS_rt_sigreturn));
        sites.push(Site { syscall, displaced: address + 1..syscall, keeps_frame: false, number });
        return Ok(());
    }
    let function = Function::decode(code, address);
    let all = &function.all;
    for index in (0..all.len()).filter(|&index| all[index].code() == Code::Syscall) {
        let number = function.number_at(index);
        let syscall = all[index].ip() as usize;
        let free_from = sites.last().map_or(0, |last| last.displaced.end.max(last.syscall + SYSCALL_LEN));
        let displaced = match function.room_at(index, free_from) {
            Some(displaced) => displaced,
            // The kernel will trap it.
            None if number.is_some_and(|number| !regrow_sys::table::is_watched(number)) => continue,
            None => return Err(syscall),
        };
        let mut moved = all.iter().filter(|it| displaced.contains(&(it.ip() as usize)));
        let keeps_frame = !moved.any(changes_frame);
        sites.push(Site { syscall, displaced, keeps_frame, number });
    }
    Ok(())
}

/// The instructions that make way for a jump, of which at least one is to be diverted.
pub struct Room {
    pub displaced: Range<usize>,
    pub instructions: Vec<Moved>,
}

pub struct Moved {
    pub bytes: Range<usize>,
    /// Where in those it has the distance to a variable.
    pub displacement: Option<usize>,
    /// If it is a conditional jump: the number of its condition, and its target.
    pub branch: Option<(u8, usize)>,
}

impl Moved {
    fn of(it: &Instruction, code: &[u8]) -> Moved {
        let mut decoder = Decoder::new(64, code, DecoderOptions::NONE);
        let again = decoder.decode();
        let displacement = decoder.get_constant_offsets(&again).displacement_offset();
        Moved {
            bytes: it.ip() as usize..it.next_ip() as usize,
            displacement: it.is_ip_rel_memory_operand().then_some(displacement),
            branch: it
                .is_jcc_short_or_near()
                .then(|| (it.condition_code() as u8 - 1, it.near_branch_target() as usize)),
        }
    }
}

/// Whether an opcode that follows these bytes may have the prefix `lock`.
pub fn ends_with_lock(bytes: &[u8]) -> bool {
    matches!(bytes, [.., 0xf0] | [.., 0xf0, 0x40..=0x4f])
}

/// Each `lock cmpxchg` that follows arithmetic on reals with no jump between, and has room.
pub fn find_sums(code: &[u8], address: usize) -> Vec<(Instruction, Room)> {
    let (function, mut sums) = (Function::decode(code, address), Vec::<(Instruction, Room)>::new());
    let all = &function.all[..];
    if all.iter().any(Instruction::is_invalid) {
        return sums;
    }
    let code_of = |it: &Instruction| &code[it.ip() as usize - address..];
    for (index, it) in all.iter().enumerate() {
        let is_plain = matches!(code_of(it), [0xf0, 0x0f, 0xb1, ..] | [0xf0, 0x40..=0x4f, 0x0f, 0xb1, ..]);
        let mut block =
            all[..index].iter().rev().take(16).take_while(|it| it.flow_control() == FlowControl::Next);
        if !is_plain || it.memory_base() == Register::RSP || !block.any(rounds) {
            continue;
        }
        let free_from = sums.last().map_or(0, |last| last.1.displaced.end);
        let room = function.runs_around(index, 2).find_map(|run| {
            let can_move =
                |it: &Instruction| is_straight(it) && !it.has_lock_prefix() || it.is_jcc_short_or_near();
            let displaced = function.room_in(run.clone(), index, free_from, can_move)?;
            Some(Room {
                displaced,
                instructions: all[run].iter().map(|it| Moved::of(it, code_of(it))).collect(),
            })
        });
        sums.extend(room.map(|room| (*it, room)));
    }
    sums
}

/// A maximum or a minimum is the same in any order.
fn rounds(instruction: &Instruction) -> bool {
    use Mnemonic::*;
    let mnemonic = instruction.mnemonic();
    let kinds = [Addpd..=Addsubps, Subpd..=Subss, Mulpd..=Mulss, Divpd..=Divss];
    let of_avx =
        [Vaddpd..=Vaddsubps, Vsubpd..=Vsubss, Vmulpd..=Vmulss, Vdivpd..=Vdivss, Vfmadd132pd..=Vfnmsubss];
    kinds.iter().chain(&of_avx).any(|it| it.contains(&mnemonic))
}

/// `None` if there is no room for one. A function that may have data in it has none.
pub fn find_counters(code: &[u8], address: usize) -> Option<Vec<Room>> {
    let (function, mut counters) = (Function::decode(code, address), Vec::<Room>::new());
    let all = &function.all[..];
    if all.iter().any(Instruction::is_invalid) {
        return Some(counters);
    }
    // A table of jumps may lead to the counter's instruction, but hardly between that and where its two halves are joined.
    let has_table = all.iter().any(|it| it.flow_control() == FlowControl::IndirectBranch);
    let most_before = if has_table { 0 } else { 2 };
    let joins_halves_from = |index: usize| {
        let mut rest =
            all[index..].iter().take(40).take_while(|it| !matches!(it.code(), Code::Rdtsc | Code::Rdtscp));
        rest.any(|it| it.code() == Code::Shl_rm64_imm8 && it.immediate8() == 32)
    };
    let moved = |it: &Instruction| Moved::of(it, &code[it.ip() as usize - address..]);
    for (index, it) in
        all.iter().enumerate().filter(|(_, it)| matches!(it.code(), Code::Rdtsc | Code::Rdtscp))
    {
        if code[it.next_ip() as usize - address..].starts_with(&crate::gate::PASS) {
            continue;
        }
        let free_from = counters.last().map_or(0, |last| last.displaced.end);
        counters.push(function.runs_around(index, most_before).find_map(|run| {
            let displaced = function.room_in(run.clone(), index, free_from, is_straight)?;
            (!has_table || joins_halves_from(run.end - 1)).then_some(())?;
            Some(Room { displaced, instructions: all[run].iter().map(moved).collect() })
        })?);
    }
    Some(counters)
}

struct Function {
    all: Vec<Instruction>,
    targets: Vec<u64>,
}

impl Function {
    fn decode(code: &[u8], address: usize) -> Function {
        let all = Vec::from_iter(Decoder::with_ip(64, code, address as u64, DecoderOptions::NONE));
        let targets = all.iter().map(Instruction::near_branch_target).filter(|&it| it != 0).collect();
        Function { all, targets }
    }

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

    fn room_at(&self, index: usize, free_from: usize) -> Option<Range<usize>> {
        let before = (1..=JUMP_LEN.min(index)).map(|count| index - count..index);
        before
            .chain(self.runs_around(index, 2))
            .find_map(|run| self.room_in(run, index, free_from, is_movable))
    }

    fn runs_around(&self, index: usize, most_before: usize) -> impl Iterator<Item = Range<usize>> {
        (0..=index.min(most_before))
            .flat_map(move |back| (1..=3).map(move |forward| index - back..index + forward))
            .filter(|run| run.end <= self.all.len())
    }

    /// The bytes of a run of instructions, if that is long enough, can run elsewhere, and is entered only at its start.
    fn room_in(
        &self,
        run: Range<usize>,
        index: usize,
        free_from: usize,
        can_move: fn(&Instruction) -> bool,
    ) -> Option<Range<usize>> {
        let bytes = self.all[run.start].ip() as usize..self.all[run.end - 1].next_ip() as usize;
        let can_move = run.clone().all(|at| at == index || can_move(&self.all[at]));
        // What follows a return is reached from somewhere.
        let is_entered = (run.start + 1..run.end.max(index + 1)).any(|at| {
            self.is_target(&self.all[at]) || self.all[at - 1].flow_control() == FlowControl::Return
        });
        (bytes.len() >= JUMP_LEN && bytes.start >= free_from && can_move && !is_entered).then_some(bytes)
    }
}

fn changes_frame(instruction: &Instruction) -> bool {
    instruction.is_stack_instruction()
        || instruction.op0_kind() == OpKind::Register
            && matches!(instruction.op0_register(), Register::RSP | Register::RBP)
}

fn is_movable(instruction: &Instruction) -> bool {
    is_straight(instruction) && !instruction.is_ip_rel_memory_operand()
}

fn is_straight(instruction: &Instruction) -> bool {
    matches!(instruction.flow_control(), FlowControl::Next | FlowControl::Return)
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
        assert_eq!(
            sites(&write),
            Ok(vec![Site { syscall: 105, displaced: 100..105, keeps_frame: true, number: Some(1) }])
        );
    }

    #[test]
    fn a_call_that_does_not_concern_us_is_diverted_to_spare_its_trap() {
        let sched_yield = [0xb8, 24, 0, 0, 0, 0x0f, 0x05, 0xc3];
        assert_eq!(
            sites(&sched_yield),
            Ok(vec![Site { syscall: 105, displaced: 100..105, keeps_frame: true, number: Some(24) }])
        );
    }

    #[test]
    fn a_call_that_a_loop_jumps_to_is_displaced_itself() {
        let retried = [0xb8, 24, 0, 0, 0, 0x0f, 0x05, 0x48, 0x85, 0xc0, 0x75, 0xf9, 0xc3];
        assert_eq!(
            sites(&retried),
            Ok(vec![Site { syscall: 105, displaced: 105..110, keeps_frame: true, number: None }])
        );
    }

    #[test]
    fn the_same_bytes_inside_another_instruction_are_no_call() {
        assert_eq!(sites(&[0xb8, 0x0f, 0x05, 0, 0, 0xc3]), Ok(vec![]));
    }

    fn counters(code: &[u8]) -> Option<Vec<(usize, usize)>> {
        Some(find_counters(code, 100)?.iter().map(|it| (it.displaced.start, it.displaced.end)).collect())
    }

    #[test]
    fn a_reading_of_the_counter_makes_way_with_what_follows_it_unless_a_jump_leads_there() {
        assert_eq!(counters(&[0x0f, 0x31, 0x48, 0xc1, 0xe2, 32, 0xc3]), Some(vec![(100, 106)]));
        assert_eq!(counters(&[0x0f, 0x31, 0x48, 0xc1, 0xe2, 32, 0xeb, 0xfa]), None);
    }

    #[test]
    fn the_counters_bytes_in_another_instruction_or_among_data_are_left_alone() {
        assert_eq!(counters(&[0xb8, 0x0f, 0x31, 0, 0, 0x48, 0xc1, 0xe2, 32, 0xc3]), Some(vec![]));
        assert_eq!(counters(&[0xc3, 0x06, 0x06, 0x0f, 0x31, 0x48, 0xc1, 0xe2, 32]), Some(vec![]));
    }

    #[test]
    fn an_exchange_is_a_sum_only_after_arithmetic_on_reals() {
        let sums = |before: &[u8]| {
            let code = [before, &[0xf0, 0x0f, 0xb1, 0x13, 0x75, 0xf6, 0xc3]].concat();
            Vec::from_iter(
                find_sums(&code, 100).into_iter().map(|it| (it.1.displaced, it.1.instructions[1].branch)),
            )
        };
        let (add, maximum) = ([0xf3, 0x0f, 0x58, 0xc8], [0xf3, 0x0f, 0x5f, 0xc8]);
        assert_eq!([sums(&add), sums(&maximum)], [vec![(104..110, Some((5, 100)))], vec![]]);
    }

    #[test]
    fn a_call_with_no_room_is_reported() {
        assert_eq!(sites(&[0x0f, 0x05, 0xeb, 0xfc]), Err(100));
    }
}
