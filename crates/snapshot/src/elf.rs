//! The headers of an ELF file that has only segments. Nothing here allocates.

use object::elf::{
    ELFCLASS64, ELFDATA2LSB, ELFMAG, EM_X86_64, EV_CURRENT, FileHeader64, PT_LOAD, ProgramHeader64,
};
use object::{LittleEndian as LE, pod};

use crate::sys::PAGE;

pub const HEADER_LEN: usize = size_of::<FileHeader64<LE>>();
pub const SEGMENT_LEN: usize = size_of::<ProgramHeader64<LE>>();

/// Fills in a header that begins as zeroes.
fn encode<T: pod::Pod, const LEN: usize>(fill: impl FnOnce(&mut T)) -> [u8; LEN] {
    let mut words = [0_u64; HEADER_LEN / 8];
    let bytes = pod::bytes_of_slice_mut(&mut words);
    fill(pod::from_bytes_mut(bytes).expect("the words are aligned and enough").0);
    *bytes.first_chunk().expect("likewise")
}

/// The headers of the segments follow this.
pub fn header(kind: u16, entry: u64, segments: u16) -> [u8; HEADER_LEN] {
    encode(|it: &mut FileHeader64<LE>| {
        let ident = &mut it.e_ident;
        (ident.magic, ident.class, ident.data, ident.version) = (ELFMAG, ELFCLASS64, ELFDATA2LSB, EV_CURRENT);
        it.e_type.set(LE, kind);
        it.e_machine.set(LE, EM_X86_64);
        it.e_version.set(LE, EV_CURRENT.into());
        it.e_entry.set(LE, entry);
        it.e_phoff.set(LE, HEADER_LEN as u64);
        it.e_ehsize.set(LE, HEADER_LEN as u16);
        it.e_phentsize.set(LE, SEGMENT_LEN as u16);
        it.e_phnum.set(LE, segments);
    })
}

pub struct Segment {
    pub kind: u32,
    pub flags: u32,
    pub offset: u64,
    pub address: u64,
    /// How many of its bytes are in the file.
    pub stored: u64,
    pub len: u64,
}

impl Segment {
    pub fn encode(&self) -> [u8; SEGMENT_LEN] {
        encode(|it: &mut ProgramHeader64<LE>| {
            it.p_type.set(LE, self.kind);
            it.p_flags.set(LE, self.flags);
            it.p_offset.set(LE, self.offset);
            it.p_vaddr.set(LE, self.address);
            it.p_filesz.set(LE, self.stored);
            it.p_memsz.set(LE, self.len);
            it.p_align.set(LE, if self.kind == PT_LOAD { PAGE } else { 4 });
        })
    }
}
