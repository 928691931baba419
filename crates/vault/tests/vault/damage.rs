use crate::*;
use proptest::prelude::*;

pub const SIZE: usize = 3 * MIB + 17;

#[derive(Clone, Debug)]
pub enum Damage {
    Flip { at: usize, bit: u8 },
    Resize(usize),
    SwapBlocks,
    Delete,
}

#[derive(Clone, Debug)]
enum Reader {
    FetchHere,
    FetchThere,
    Forward,
}

fn damage() -> impl Strategy<Value = Damage> {
    prop_oneof![
        3 => (prop_oneof![0..SIZE, Just(0), Just(SIZE - 1)], 0..8u8).prop_map(|(at, bit)| Damage::Flip { at, bit }),
        2 => prop_oneof![0..SIZE, Just(0), Just(SIZE + 1)].prop_map(Damage::Resize),
        1 => Just(Damage::SwapBlocks),
        1 => Just(Damage::Delete),
    ]
}

pub fn inflict(damage: Damage, path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    match damage {
        Damage::Flip { at, bit } => bytes[at] ^= 1 << bit,
        Damage::Resize(size) => bytes.resize(size, 0),
        Damage::SwapBlocks => bytes[..2 * MIB].rotate_left(MIB),
        Damage::Delete => return fs::remove_file(path).unwrap(),
    }
    fs::write(path, bytes).unwrap();
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn a_damaged_copy_is_reported_and_deleted_and_never_passed_on(
        damage in damage(),
        reader in prop_oneof![Just(Reader::FetchHere), Just(Reader::FetchThere), Just(Reader::Forward)],
    ) {
        let blob = blob(SIZE);
        let (holder, other) = (Machine::holding(&blob), Machine::new());
        inflict(damage, &holder.files()[0]);

        match reader {
            Reader::FetchHere => holder.vault.fetch(ID, vec![Place::Here.into()]),
            Reader::FetchThere => other.vault.fetch(ID, vec![holder.place.into()]),
            Reader::Forward => holder.vault.forward(ID, other.place),
        }
        assert!(matches!(holder.event(), Event::Damaged { id: WHOLE, .. }));
        match if let Reader::FetchThere = reader { other.event() } else { holder.event() } {
            Event::FetchFailed { reason, .. } | Event::DepositFailed { reason, .. } => {
                assert!(reason.contains("damaged"), "{reason}");
            }
            other => panic!("expected a failure, not {other:?}"),
        }
        eventually(|| holder.files().is_empty() && other.files().is_empty());
        assert!(other.events.try_recv().is_err());

        other.vault.deposit(ID, blob.clone(), holder.place);
        assert_eq!(holder.arrival(), ID);
        other.assert_fetches(ID, holder.place, &blob);

        holder.vault.remove(ID);
        holder.vault.fetch(ID, vec![Place::Here.into()]);
        assert!(matches!(holder.event(), Event::FetchFailed { reason, .. } if !reason.contains("damaged")));
    }
}
