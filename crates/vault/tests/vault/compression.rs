use crate::damage::{Damage, inflict};
use crate::peers::{Fault, faulty_route};
use crate::*;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Doubles that vary smoothly.
pub fn field(size: usize) -> Vec<u8> {
    (0..).flat_map(|at| (15.0 + (f64::from(at) / 9e3).sin()).to_le_bytes()).take(size).collect()
}

/// A field, zeroes, noise and zeroes again, each of about a quarter of `size`.
pub fn model(size: usize) -> Arc<Blob> {
    let part = size / 4;
    Arc::new(Blob([field(part), vec![0; part], blob(part).0.clone(), vec![0; size - 3 * part]].concat()))
}

fn stored(machine: &Machine) -> u64 {
    machine.files().iter().map(|path| path.metadata().unwrap().len()).sum()
}

#[test]
fn a_checkpoint_stays_compressed_until_it_is_fetched_and_is_counted_so() {
    let (a, b, c) = (Machine::new(), Machine::on("/dev/shm", ENDLESS), Machine::new());
    let model = model(20 * MIB + 5);
    a.vault.deposit(ID, model.clone(), Place::Here);
    a.vault.deposit(ID, model.clone(), b.place);
    assert_eq!((a.arrival(), b.arrival()), (ID, ID));
    b.vault.forward(ID, c.place);
    assert_eq!(c.arrival(), ID);

    let size = stored(&a);
    assert!(size < model.len() / 2);
    for (machine, sent) in [(&a, size), (&b, size), (&c, 0)] {
        let traffic = machine.vault.traffic();
        assert_eq!((stored(machine), traffic.stored, traffic.images_sent), (size, size, sent));
        assert_eq!(traffic.stored_uncompressed, model.len());
        machine.assert_fetches(ID, Place::Here, &model);
        a.assert_fetches(ID, machine.place, &model);
    }
}

#[test]
fn zeroes_take_almost_no_room() {
    let zeroes = Arc::new(Blob(vec![0; 32 * MIB]));
    let machine = Machine::holding(&zeroes);
    assert!(stored(&machine) < zeroes.len() / 1000);
    machine.assert_fetches(ID, Place::Here, &zeroes);
}

#[test]
fn compressed_and_plain_copies_are_written_over_each_other() {
    for machine in [Machine::new(), Machine::on("/dev/shm", ENDLESS)] {
        let sources =
            [blob(7 * MIB), model(9 * MIB), model(12 * MIB + 1), blob(9 * MIB), blob(MIB), model(5 * MIB)];
        for (number, source) in (1..).zip(sources) {
            machine.vault.deposit(id(3, number), source.clone(), Place::Here);
            assert_eq!(machine.arrival(), id(3, number));
            machine.vault.remove(id(3, number - 1));
            machine.assert_fetches(id(3, number), machine.place, &source);
        }
    }
}

/// It is first read only when all of its deposits have been asked for.
pub struct Counted(Vec<u8>, std::sync::Once, AtomicUsize);

impl Counted {
    pub fn of(bytes: Vec<u8>) -> Counted {
        Counted(bytes, std::sync::Once::new(), 0.into())
    }

    pub fn open(&self) {
        self.1.call_once(|| ());
    }

    pub fn bytes_read(&self) -> usize {
        self.2.load(Relaxed)
    }
}

impl Source for Counted {
    fn len(&self) -> u64 {
        self.0.len() as u64
    }

    fn read_at(&self, buf: &mut [u8], offset: u64) -> io::Result<()> {
        self.1.wait();
        self.2.fetch_add(buf.len(), Relaxed);
        buf.copy_from_slice(&self.0[offset as usize..][..buf.len()]);
        Ok(())
    }
}

#[test]
fn three_deposits_read_and_compress_their_source_once() {
    let machines = [Machine::new(), Machine::new(), Machine::new()];
    let source = Arc::new(Counted::of(field(12 * MIB)));
    for place in [Place::Here, machines[1].place, machines[2].place] {
        machines[0].vault.deposit(ID, source.clone(), place);
    }
    source.open();
    machines.iter().for_each(|machine| assert_eq!(machine.arrival(), ID));
    // The rest is for samples.
    assert!(source.bytes_read() < 13 * MIB);
}

#[test]
fn a_peer_that_hangs_holds_up_no_other_deposit_of_the_same_source() {
    let (a, hung, healthy) = (Machine::new(), Machine::new(), Machine::new());
    let source = Arc::new(Blob(field(64 * MIB)));
    for place in [faulty_route(&hung, Fault::Hang), healthy.place, Place::Here] {
        a.vault.deposit(ID, source.clone(), place);
    }
    assert_eq!((a.arrival(), healthy.arrival()), (ID, ID));
    a.assert_fetches(ID, healthy.place, &source);
}

#[test]
fn damage_to_a_compressed_copy_is_found_unasked_and_a_sound_one_is_left_alone() {
    let model = model(8 * MIB + 17);
    let sound = Machine::holding(&model);
    let size = stored(&sound) as usize;
    let flips = [0, size / 3, size - 1].map(|at| Damage::Flip { at, bit: 3 });
    let damage = |damage| {
        let holder = Machine::holding(&model);
        inflict(damage, &holder.files()[0]);
        holder
    };
    let others = [Damage::Resize(size - 1), Damage::Resize(model.0.len()), Damage::SwapBlocks];
    for holder in flips.into_iter().chain(others).map(damage).collect::<Vec<_>>() {
        assert!(matches!(holder.event(), Event::Damaged { id: WHOLE, .. }));
    }
    sound.assert_fetches(ID, Place::Here, &model);
}
