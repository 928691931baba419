use crate::*;
use regrow_vault::Stretch;
use rustix::fs::{MemfdFlags, memfd_create};
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};

const IMAGE: Range<usize> = 4096..4096 + 5 * MIB + 9;

fn staging() -> File {
    memfd_create("staging", MemfdFlags::CLOEXEC).unwrap().into()
}

/// A checkpoint with a head and a tail, whose image is also in a file.
struct Staged(Arc<Blob>, File);

impl Staged {
    fn new() -> Arc<Staged> {
        let (blob, file) = (blob(6 * MIB), staging());
        file.write_all_at(&blob.0[IMAGE], 0).unwrap();
        Arc::new(Staged(blob, file))
    }
}

impl Source for Staged {
    fn len(&self) -> u64 {
        self.0.len()
    }

    fn read_at(&self, buf: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_at(buf, offset)
    }

    fn stretch(&self) -> Option<Stretch> {
        Some(Stretch { range: IMAGE.start as u64..IMAGE.end as u64, file: self.1.try_clone().ok()? })
    }
}

#[test]
fn a_checkpoint_is_sent_from_its_file_to_several_vaults_at_once() {
    let (machines, source) = ([Machine::new(), Machine::new(), Machine::new()], Staged::new());
    let places = [Place::Here, machines[1].place, machines[2].place];
    places.iter().for_each(|&place| machines[0].vault.deposit(ID, source.clone(), place));
    machines.iter().for_each(|machine| assert_eq!(machine.arrival(), ID));
    places.iter().for_each(|&place| machines[0].assert_fetches(ID, place, &source.0));
}

#[test]
fn a_file_that_changes_before_the_kernel_has_sent_it_makes_no_copy() {
    let (a, b, source) = (Machine::new(), Machine::new(), Staged::new());
    source.1.write_all_at(b"the next image", 3 * MIB as u64).unwrap();
    a.vault.deposit(ID, source, b.place);
    assert!(a.deposit_failure(b.place).contains("damaged"));
    eventually(|| b.files().is_empty());
    assert!(b.events.try_recv().is_err());
}

#[test]
fn warming_gives_staging_its_pages_and_changes_nothing_that_a_capture_writes() {
    let (machine, image) = (Machine::new(), blob(12 * MIB));
    let raced: Vec<File> = (0..8).map(|_| staging()).collect();
    for (lead, file) in (0..).zip(&raced) {
        machine.vault.warm(file.try_clone().unwrap(), 16 * MIB as u64);
        thread::sleep(Duration::from_millis(lead));
        file.write_all_at(&image.0, 0).unwrap();
    }
    // Files are warmed in turn, so this one is the last.
    let unused = staging();
    machine.vault.warm(unused.try_clone().unwrap(), 5 * MIB as u64);
    eventually(|| unused.metadata().unwrap().blocks() * 512 >= 5 * MIB as u64);
    assert!(raced.into_iter().all(|file| contents(file).starts_with(&image.0)));
}
