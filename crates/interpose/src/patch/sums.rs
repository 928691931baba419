//! Diverts the instructions by which OpenMP's threads add up reals, so that [their order](regrow_threads::order::sums) is kept.
//! GCC compiles a lone `reduction` to such an instruction with no call, and so do all compilers an `atomic`.
//!
//! ```text
//!   the program              a stub near it
//!   jmp stub  ------------>  has it been let go?  --->  lock cmpxchg
//!                            call exchange                   |
//!                            the instructions that the jump displaced
//!   ...       <------------  jmp back
//! ```

use super::moving::entered;
use super::sites::{self, Moved, Room};
use super::{Assembler, SKIP_RED_ZONE, UNSKIP_RED_ZONE, map_near, redirect};
use iced_x86::{Instruction, Register};
use libc::Elf64_Phdr;
use regrow_sys::loaded::Library;
use regrow_sys::{Returned, Syscall};
use regrow_threads::order::sums::Site;
use rustix::mm::{MprotectFlags, mprotect};
use std::arch::naked_asm;

const CMPXCHG: &[u8] = &[0x0f, 0xb1];
const OPENMP: [&[u8]; 2] = [b"GOMP_", b"__kmpc_"];
const STUB_LEN: usize = 192;
/// The exchange comes to Regrow as a call of `clock_gettime` for this clock, which no kernel has.
const CLOCK: i32 = i32::from_le_bytes(*b"rgsm");

/// An instruction that cannot be diverted is left alone, and the digests judge its replay.
pub fn divert(library: &Library, segments: &[Elf64_Phdr]) -> Option<()> {
    let functions = library.find_all(&[CMPXCHG], sites::ends_with_lock, Library::code_around);
    (!functions.is_empty() && library.mentions(segments, &OPENMP)).then_some(())?;
    let found = functions.into_iter().flat_map(|it| sites::find_sums(library.code(it.clone()), it.start));
    let (exchanges, rooms): (Vec<_>, Vec<_>) = found.unzip();
    let data_len = (rooms.len() * size_of::<Site>()).next_multiple_of(4096);
    let data = map_near(rooms.first()?.displaced.start, data_len + rooms.len() * STUB_LEN).ok()?;
    // SAFETY: it has just been mapped.
    unsafe { mprotect(data as _, data_len, MprotectFlags::READ | MprotectFlags::WRITE) }.ok()?;
    let may_be_entered = rooms.iter().any(|it| it.instructions.len() > 1);
    let unsafe_places = if may_be_entered { entered(library, &rooms) } else { Vec::new() };
    let (mut stubs, mut jumps) = (Assembler { bytes: Vec::new(), origin: data + data_len }, Vec::new());
    for place in (0..rooms.len()).filter(|place| !unsafe_places.contains(place)) {
        let (exchange, room, site) = (&exchanges[place], &rooms[place], data + place * size_of::<Site>());
        // SAFETY: that is within the part for data, and aligned.
        unsafe {
            (site as *mut Site)
                .write(Site::new(exchange.ip() as usize, exchange.op1_register() >= Register::RAX))
        };
        jumps.extend(stubs.sum_stub(exchange, room, site, library).map(|it| (room.displaced.clone(), it)));
    }
    assert!(stubs.bytes.len() <= rooms.len() * STUB_LEN);
    stubs.install().and_then(|()| redirect(jumps)).ok()
}

impl Assembler {
    /// Returns the address at which it is entered.
    fn sum_stub(
        &mut self,
        exchange: &Instruction,
        room: &Room,
        site: usize,
        library: &Library,
    ) -> Option<usize> {
        let entrance = self.here();
        for instruction in &room.instructions {
            match instruction.bytes.start == exchange.ip() as usize {
                true => self.exchange(exchange, instruction, site, library)?,
                false => self.repeat(instruction, library)?,
            }
        }
        self.jump(room.displaced.end);
        Some(entrance)
    }

    fn exchange(
        &mut self,
        exchange: &Instruction,
        moved: &Moved,
        site: usize,
        library: &Library,
    ) -> Option<()> {
        let (rex, operands) = match *library.code(moved.bytes.clone()) {
            [_, rex @ 0x40..=0x4f, _, _, ref operands @ ..] => (rex, operands),
            [_, _, _, ref operands @ ..] => (0x40, operands),
            _ => return None,
        };
        // `cmp byte [site], 0`. The instruction would change the flags anyway.
        self.bytes.extend([0x80, 0x3d]);
        self.distance_to(site, 1)?;
        // `je`, over the instruction and a short jump.
        self.bytes.extend([0, 0x74, moved.bytes.len() as u8 + 2]);
        self.repeat(moved, library)?;
        self.bytes.extend([0xeb, 0]);
        let ordered = self.bytes.len();
        self.bytes.extend(SKIP_RED_ZONE);
        // Pushes rsi, rdx and r10, and then the register with the new value.
        self.bytes.extend([0x56, 0x52, 0x41, 0x52, 0x40 | rex >> 2 & 1, 0x50 | operands[0] >> 3 & 7]);
        // `lea rsi`, with the instruction's own operand.
        self.bytes.extend([0x48 | rex & 3, 0x8d, operands[0] & 0xc7 | 6 << 3]);
        match exchange.is_ip_rel_memory_operand() {
            true => self.distance_to(exchange.ip_rel_memory_address() as usize, 0)?,
            false => self.bytes.extend(&operands[1..]),
        }
        // `pop rdx` and `lea r10, [site]`.
        self.bytes.extend([0x5a, 0x4c, 0x8d, 0x15]);
        self.distance_to(site, 0)?;
        self.call_keeping_registers(exchange_in_order as *const () as usize);
        self.bytes.extend([0x41, 0x5a, 0x5a, 0x5e]);
        self.bytes.extend(UNSKIP_RED_ZONE);
        self.bytes[ordered - 1] = (self.bytes.len() - ordered) as u8;
        Some(())
    }
}

/// Like `lock cmpxchg [rsi], rdx`, for the [`Site`] in r10. It changes only rax and the flags.
#[unsafe(naked)]
unsafe extern "C" fn exchange_in_order() {
    naked_asm!(
        "push rdi",
        "mov rdi, [rip + __libc_single_threaded@GOTPCREL]",
        "cmp byte ptr [rdi], 0",
        "jne 2f",
        "cmp byte ptr [rip + {is_open}], 0",
        "je 2f",
        "push rcx", "push r11", "push r8",
        "mov r8, rax",
        "mov eax, {number}",
        "mov edi, {clock}",
        "call {entry}",
        "mov rdi, r8",
        "test ecx, ecx",
        "pop r8", "pop r11", "pop rcx",
        "jnz 3f",
        "cmp rdi, rax",
        "pop rdi",
        "ret",
        "3:",
        "mov rax, rdi",
        "2:",
        "pop rdi",
        "cmp byte ptr [r10 + 1], 0",
        "je 4f",
        "lock cmpxchg [rsi], rdx",
        "ret",
        "4:",
        "lock cmpxchg [rsi], edx",
        "ret",
        is_open = sym regrow_sys::role::IS_OPEN,
        number = const libc::SYS_clock_gettime,
        clock = const CLOCK,
        entry = sym super::entry_keeping_flags,
    )
}

pub fn is_exchange(call: Syscall) -> bool {
    call.number == libc::SYS_clock_gettime && call.int(0) == CLOCK
}

pub fn answer(call: Syscall) -> Option<Returned> {
    let [_, variable, new, site, expected, _] = call.args;
    // SAFETY: only `exchange_in_order` asks for that clock.
    is_exchange(call)
        .then(|| unsafe { (*(site as *const Site)).exchange(variable, expected as u64, new as u64) }
            as Returned)
}
