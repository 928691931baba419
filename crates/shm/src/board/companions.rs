//! The part of the board through which a rank collects the processes beside it, and by which restored ones know each other.

use super::{Board, LONGEST_COMPLAINT, Layout};
use rustix::fs::OFlags;
use std::mem::offset_of;
use std::os::fd::AsFd;

pub const MOST_MEMBERS: usize = 64;
const WORDS: usize = 6;

#[repr(C)]
pub(super) struct Part {
    request: u32,
    epoch: u32,
    fenced_epoch: u32,
    opened_epoch: u32,
    is_capture_late: u32,
    has_looked_late: u32,
    is_watched: u32,
    keeper: u32,
    count: u32,
    members: [[u32; WORDS]; MOST_MEMBERS],
    unconfirmed: [u8; LONGEST_COMPLAINT],
}

macro_rules! within {
    ($field:ident) => {
        (offset_of!(Layout, companions) + offset_of!(Part, $field)) as u64
    };
}

/// A process of the script, or the rank, as the checkpoint had it from which this incarnation was restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    /// The id by which the others know it.
    pub first: u32,
    /// Likewise. Zero if nothing will wait for it.
    pub parent: u32,
    /// Zero for the rank's process group.
    pub group: u32,
    pub life: Life,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Life {
    /// It waits for the rank, and is restored only when that ends.
    Absent,
    Starting,
    /// With its present id.
    Running(u32),
    /// With the status that its parent has yet to take.
    Ended(i32),
    Gone,
}

impl Life {
    fn words(self) -> [u32; 3] {
        match self {
            Life::Absent => [0, 0, 0],
            Life::Starting => [1, 0, 0],
            Life::Running(pid) => [2, pid, 0],
            Life::Ended(status) => [3, 0, status as u32],
            Life::Gone => [4, 0, 0],
        }
    }
}

/// The doubt for one of [`Board::unconfirmed_files`] that nothing will write any more.
pub fn doubt_of_leftover(path: &str) -> String {
    format!(
        "has a restored filter that has written less to {path} than before its failure, so that file's end is left over"
    )
}

/// Whether a companion may write on at the end of a file that has these flags, with no fence: it was opened as by `>`.
pub fn is_plain_output(flags: OFlags) -> bool {
    flags & (OFlags::RWMODE | OFlags::APPEND) == OFlags::WRONLY
}

fn word_of(member: usize, word: usize) -> u64 {
    within!(members) + 4 * (member * WORDS + word) as u64
}

impl<F: AsFd> Board<F> {
    /// Numbers the rank's wish for images. Zero while it has none.
    pub fn image_request(&self) -> u32 {
        self.word(within!(request))
    }

    pub fn set_image_request(&self, number: u32) {
        self.set_word(within!(request), number);
    }

    /// The number of the request for the rank's latest capture. Zero until one has held a companion.
    pub fn companions_epoch(&self) -> u32 {
        self.word(within!(epoch))
    }

    pub fn set_companions_epoch(&self, epoch: u32) {
        self.set_word(within!(epoch), epoch);
    }

    /// The latest epoch whose fence is saved.
    pub fn fenced_epoch(&self) -> u32 {
        self.word(within!(fenced_epoch))
    }

    pub fn set_fenced_epoch(&self, epoch: u32) {
        self.set_word(within!(fenced_epoch), epoch);
    }

    /// The rank has told its daemon of the capture that began this epoch, or has given that up.
    pub fn set_captured_epoch(&self, epoch: u32) {
        self.set_word(offset_of!(Layout, captured_epoch) as u64, epoch);
    }

    /// The latest epoch in which changes may be made, since [`Board::cut`] counts its capture.
    pub fn opened_epoch(&self) -> u32 {
        self.word(within!(opened_epoch))
    }

    pub fn set_opened_epoch(&self, epoch: u32) {
        self.set_word(within!(opened_epoch), epoch);
    }

    /// Whether the other ranks may have gone on from an archive's cut, for which this one has yet to be captured.
    pub fn is_capture_late(&self) -> bool {
        self.word(within!(is_capture_late)) != 0
    }

    pub fn set_capture_late(&self, is_late: bool) {
        self.set_word(within!(has_looked_late), 0);
        self.set_word(within!(is_capture_late), is_late.into());
    }

    /// Whether a companion has looked at a file meanwhile.
    pub fn has_looked_late(&self) -> bool {
        self.word(within!(has_looked_late)) != 0
    }

    pub fn note_late_look(&self) {
        self.set_word(within!(has_looked_late), 1);
    }

    /// Whether a process of another rank has used a companion's id.
    pub fn is_companion_watched(&self) -> bool {
        self.word(within!(is_watched)) != 0
    }

    pub fn note_companion_watched(&self) {
        self.set_word(within!(is_watched), 1);
    }

    /// Like [`Board::hand_in_passing_fence`], without the wait, for a process that could outlive this board's daemon.
    pub fn ask_for_passing_fence(&self) {
        self.set_word(offset_of!(Layout, has_passing_fence) as u64, 1);
    }

    /// The parent of the restored companions, as far as the kernel knows.
    pub fn keeper(&self) -> Option<u32> {
        Some(self.word(within!(keeper))).filter(|&pid| pid != 0)
    }

    pub fn set_keeper(&self, pid: Option<u32>) {
        self.set_word(within!(keeper), pid.unwrap_or(0));
    }

    /// The paths of the files whose ends only a lost incarnation's companions may have written. The last may be cut short.
    pub fn unconfirmed_files(&self) -> Vec<String> {
        self.text(within!(unconfirmed)).iter().flat_map(|text| text.lines()).map(Into::into).collect()
    }

    pub fn set_unconfirmed_files<'a>(&self, paths: impl Iterator<Item = &'a str>) {
        self.set_text(within!(unconfirmed), &Vec::from_iter(paths).join("\n"));
    }

    /// It allocates nothing.
    pub fn members(&self) -> impl Iterator<Item = Member> {
        (0..MOST_MEMBERS.min(self.word(within!(count)) as usize)).map(|index| {
            let word = |word| self.word(word_of(index, word));
            let life = match word(3) {
                0 => Life::Absent,
                1 => Life::Starting,
                2 => Life::Running(word(4)),
                3 => Life::Ended(word(5) as i32),
                _ => Life::Gone,
            };
            Member { first: word(0), parent: word(1), group: word(2), life }
        })
    }

    /// Call once, before any of them runs.
    pub fn set_members(&self, members: &[Member]) {
        for (index, member) in members.iter().enumerate().take(MOST_MEMBERS) {
            for (word, value) in [member.first, member.parent, member.group].into_iter().enumerate() {
                self.set_word(word_of(index, word), value);
            }
            self.set_life(index, member.life);
        }
        self.set_word(within!(count), members.len() as u32);
    }

    /// The kind is written last, and what another kind had is left, so a reader needs no lock.
    pub fn set_life(&self, member: usize, life: Life) {
        for (word, value) in life.words().into_iter().enumerate().rev().filter(|&(_, value)| value != 0) {
            self.set_word(word_of(member, 3 + word), value);
        }
    }
}
