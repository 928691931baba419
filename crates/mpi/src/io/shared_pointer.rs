//! The file pointer that ranks share.
//!
//! Each rank keeps the furthest position that it knows of. Between two collective calls the pointer only advances, so
//! the furthest of all ranks' is the true one, and collective calls need nothing but messages. Ranks that move or read it
//! by themselves take turns at a small locked file beside the data, as in MPICH. That file is recorded like the
//! program's own, and its lock outlives a rank, so a failure in a rank's turn needs no code here.

use std::cell::{Cell, OnceCell};
use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf, absolute};

use super::{Disk, highest, together};
use crate::collective;
use crate::comm::Comm;
use crate::constants::{ERR_ACCESS, ERR_IO, ERR_READ_ONLY, MODE_CREATE, MODE_RDWR};
use crate::error::{Error, Result};

pub struct SharedPointer {
    /// How many collective calls have set it, and the furthest position since, in elementary types of the view.
    /// The side file holds the same pair, and the greater of the two counts.
    known: Cell<(u64, u64)>,
    /// Of the side file, which is made when it is first needed.
    path: PathBuf,
    side: OnceCell<Disk>,
}

impl SharedPointer {
    /// Collective. The first member names the side file, since others may know the data by other names.
    pub fn new(comm: &Comm, data: &Disk, position: u64) -> Result<Self> {
        let is_naming = comm.rank == 0 && comm.group.len() > 1;
        let path = together(comm, is_naming.then(|| name_beside(data.path())).transpose())?;
        let mut path = path.unwrap_or_default().into_os_string().into_vec();
        path.resize(highest(comm, path.len() as u64)? as usize, 0);
        collective::run(comm, async |link| collective::broadcast(link, &mut path).await)?;
        let path = OsString::from_vec(path).into();
        Ok(Self { known: Cell::new((0, position)), path, side: OnceCell::new() })
    }

    /// The furthest position that this rank knows of.
    pub fn known(&self) -> u64 {
        self.known.get().1
    }

    /// Collective: where the pointer is once all members have come.
    pub fn agree(&self, comm: &Comm) -> Result<u64> {
        highest(comm, self.known())
    }

    /// All members must give the same position, within a collective call that all have entered.
    pub fn set(&self, position: u64) {
        self.known.update(|(settings, _)| (settings + 1, position));
    }

    /// Moves it on by `items` with no help from other ranks, and returns where it was.
    pub fn advance(&self, comm: &Comm, items: u64) -> Result<u64> {
        let turn = |(settings, position): (u64, u64)| {
            self.known.set((settings, position.saturating_add(items)));
            position
        };
        if comm.group.len() == 1 {
            return Ok(turn(self.known.get()));
        }
        let side = match self.side() {
            // Where no side file can be made, nobody has moved the pointer through one.
            Err(error) if items == 0 && [ERR_ACCESS, ERR_READ_ONLY].contains(&error.class()) => {
                return Ok(self.known());
            }
            side => side?,
        };
        let mut pair = [[0; 8]; 2];
        side.locked(libc::F_WRLCK, 0..size_of_val(&pair) as u64, || {
            side.read(pair.as_flattened_mut(), 0)?;
            let position = turn(self.known.get().max(pair.map(u64::from_le_bytes).into()));
            if items > 0 {
                side.write(<[u64; 2]>::from(self.known.get()).map(u64::to_le_bytes).as_flattened(), 0)?;
            }
            Ok(position)
        })
    }

    /// Collective: deletes the side file, if there is one.
    pub fn close(&self, comm: &Comm) -> Result<()> {
        let user = self.side.get().map_or(0, |_| comm.rank as u64 + 1);
        self.side.get().inspect(|side| side.close());
        match highest(comm, user)? {
            0 => Ok(()),
            last => together(comm, if last == user { Disk::delete(&self.path) } else { Ok(()) }),
        }
    }

    fn side(&self) -> Result<&Disk> {
        if let Some(side) = self.side.get() {
            return Ok(side);
        }
        let side = Disk::open(&self.path, MODE_RDWR | MODE_CREATE)?;
        Ok(self.side.get_or_init(|| side))
    }
}

/// A name that no other opening of any file has, in this job or another. The random number is recorded like any other.
fn name_beside(data: &Path) -> Result<PathBuf> {
    let mut number = 0u64;
    // SAFETY: this fills the bytes of `number`, for which any value is valid.
    if unsafe { libc::getrandom((&raw mut number).cast(), size_of_val(&number), 0) } < 0 {
        return Err(Error::new(ERR_IO, "There is no random number to name the shared file pointer by."));
    }
    let path = data.with_file_name(format!(".shared-pointer.{number:016x}"));
    // The program may change its directory before the file is made.
    Ok(absolute(&path).unwrap_or(path))
}
