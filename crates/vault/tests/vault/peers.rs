use crate::*;
use std::io::Write;
use std::net::{Shutdown, TcpListener, TcpStream};

#[derive(Clone, Copy, PartialEq)]
pub enum Fault {
    Cut,
    Hang,
    Garble,
    /// Less than a byte a millisecond.
    Crawl,
}

/// A way to `machine` on which `fault` strikes in the middle of the third block, either way.
pub fn faulty_route(machine: &Machine, fault: Fault) -> Place {
    let Place::There(id, target) = machine.place else { unreachable!() };
    let listener = TcpListener::bind(any_port()).unwrap();
    let place = Place::There(id, listener.local_addr().unwrap());
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(target) else { return };
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (from, to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                thread::spawn(move || relay(&from, &to, fault));
            }
        }
    });
    place
}

fn relay(mut from: &TcpStream, mut to: &TcpStream, fault: Fault) {
    let before = 5 * MIB as u64 / 2;
    let reached = io::copy(&mut from.take(before), &mut to).is_ok_and(|count| count == before);
    if reached && fault == Fault::Hang {
        thread::sleep(ENDLESS);
    } else if reached && fault == Fault::Crawl {
        while io::copy(&mut from.take(100), &mut to).is_ok_and(|count| count > 0) {
            thread::sleep(Duration::from_millis(100));
        }
    } else if reached && fault == Fault::Garble {
        let mut byte = [0];
        let _ = from.read_exact(&mut byte).and_then(|()| to.write_all(&[!byte[0]]));
        let _ = io::copy(&mut from, &mut to);
    }
    let _ = [from, to].map(|end| end.shutdown(Shutdown::Both));
}

#[test]
fn a_transfer_that_is_cut_or_garbled_fails_and_can_be_repeated() {
    for fault in [Fault::Cut, Fault::Garble] {
        let (a, b, blob) = (Machine::new(), Machine::new(), blob(6 * MIB));
        let route = faulty_route(&b, fault);
        a.vault.deposit(ID, blob.clone(), route);
        a.deposit_failure(route);
        eventually(|| b.files().is_empty());
        assert!(b.events.try_recv().is_err());

        a.vault.deposit(ID, blob.clone(), b.place);
        assert_eq!(b.arrival(), ID);
        assert!(a.fetch(ID, route).is_err());
        a.assert_fetches(ID, b.place, &blob);
        assert!(a.files().is_empty() && b.events.try_recv().is_err());
    }
}

#[test]
fn both_ends_give_up_on_a_transfer_that_makes_no_progress() {
    let impatient = || Machine::on(env!("CARGO_TARGET_TMPDIR"), Duration::from_millis(500));
    let (a, b, blob) = (impatient(), impatient(), blob(6 * MIB));
    let route = faulty_route(&b, Fault::Hang);
    a.vault.deposit(ID, blob.clone(), route);
    a.deposit_failure(route);
    eventually(|| b.files().is_empty());
    let holder = Machine::holding(&blob);
    assert!(a.fetch(ID, faulty_route(&holder, Fault::Hang)).unwrap_err().contains("in time"));
}

#[test]
fn a_hung_peer_holds_up_no_other_and_keeps_no_cancelled_source() {
    let (a, hung, healthy) = (Machine::new(), Machine::new(), Machine::new());
    let (route, stuck, other) = (faulty_route(&hung, Fault::Hang), blob(64 * MIB), blob(MIB));
    (1..=200).for_each(|number| a.vault.deposit(id(3, number), stuck.clone(), route));
    a.vault.deposit(id(4, 1), other.clone(), route);
    eventually(|| !hung.files().is_empty());

    for (place, receiver) in [(healthy.place, &healthy), (Place::Here, &a)] {
        a.vault.deposit(id(5, 1), blob(MIB), place);
        assert_eq!(receiver.arrival(), id(5, 1));
    }
    healthy.vault.deposit(id(5, 1), blob(MIB), hung.place);
    assert_eq!(hung.arrival(), id(5, 1));

    a.vault.cancel(3);
    eventually(|| Arc::strong_count(&stuck) == 1);
    assert_eq!(Arc::strong_count(&other), 2);
    assert!(a.events.try_recv().is_err());
}

#[test]
fn hanging_up_on_a_lost_machine_ends_its_transfers_at_once() {
    let patient = || Machine::on(env!("CARGO_TARGET_TMPDIR"), ENDLESS);
    let (a, b) = (patient(), patient());
    let route = faulty_route(&b, Fault::Hang);
    a.vault.deposit(ID, blob(6 * MIB), route);
    eventually(|| !b.files().is_empty());

    b.vault.hang_up(|_| true);
    eventually(|| b.files().is_empty());
    a.vault.hang_up(|_| true);
    a.deposit_failure(route);
}

#[test]
fn a_deposit_under_way_is_not_started_twice() {
    let (a, b) = (Machine::new(), Machine::new());
    let (route, first, second) = (faulty_route(&b, Fault::Hang), blob(4 * MIB), blob(4 * MIB));
    a.vault.deposit(ID, first, route);
    a.vault.deposit(ID, second.clone(), route);
    assert_eq!(Arc::strong_count(&second), 1);

    a.vault.cancel(ID.rank);
    a.vault.deposit(ID, second, b.place);
    assert_eq!(b.arrival(), ID);
}

#[test]
fn a_restarted_machine_takes_nothing_meant_for_its_predecessor() {
    let (a, b) = (Machine::new(), Machine::new());
    let Place::There(_, address) = b.place else { unreachable!() };
    let predecessor = Place::There(credentials(false).me, address);
    a.vault.deposit(ID, blob(10), predecessor);
    assert!(a.deposit_failure(predecessor).contains("is gone"));
    assert!(b.files().is_empty());
}
