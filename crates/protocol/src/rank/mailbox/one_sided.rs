//! One-sided messages, which no receive takes. They lie among the unexpected ones until the rank serves them.

use super::{Hitch, Mailbox, OVERHEAD, peer};
use crate::Rank;
use crate::rank::{Buffer, OneSided};

impl<B: Buffer> Mailbox<B> {
    /// Whether any has arrived whole, and is still here.
    #[inline]
    pub fn has_one_sided(&self) -> bool {
        !self.one_sided.is_empty()
    }

    /// Up to `most` of their sources, each with the sequence number of its last. The one that has waited longest is first.
    pub fn list_one_sided(&self, most: usize) -> Vec<(Rank, u64)> {
        let mut all = Vec::from_iter(self.one_sided.iter().filter_map(|(&source, sequences)| {
            let unexpected = &self.peers[source as usize].as_ref()?.unexpected;
            let first = unexpected.binary_search_by_key(sequences.front()?, |it| it.sequence).ok()?;
            Some((unexpected[first].arrival, source, *sequences.back()?))
        }));
        all.sort_unstable();
        all.into_iter().take(most).map(|(_, source, last)| (source, last)).collect()
    }

    /// Whether this is one of them, or may yet be.
    pub fn find_one_sided(&self, source: Rank, sequence: u64) -> Result<(), Hitch> {
        let is_whole = self.one_sided.get(&source).is_some_and(|it| it.binary_search(&sequence).is_ok());
        match self.peers.get(source as usize) {
            _ if is_whole => Ok(()),
            None => Err(Hitch::Impossible),
            Some(_) if self.has_arrived(source, sequence.saturating_add(1)) => Err(Hitch::Impossible),
            Some(_) => Err(Hitch::Awaits(source)),
        }
    }

    /// Gives up those of each source, as far as the one that is listed.
    pub fn take_one_sided(&mut self, listed: &[(Rank, u64)]) -> Vec<OneSided> {
        let mut taken = Vec::new();
        for &(source, last) in listed {
            let Some(sequences) = self.one_sided.get_mut(&source) else { continue };
            let unexpected = &mut peer(&mut self.peers, source).unexpected;
            while let Some(sequence) = sequences.pop_front_if(|first| *first <= last) {
                let place = unexpected.binary_search_by_key(&sequence, |message| message.sequence);
                let message = place.ok().and_then(|it| unexpected.remove(it)).expect("no receive takes it");
                self.by_arrival.remove(&message.arrival);
                self.unexpected_bytes -= OVERHEAD + message.payload.len();
                self.reach.note_taken(source);
                taken.push(OneSided { source, payload: message.payload });
            }
            if sequences.is_empty() {
                self.one_sided.remove(&source);
            }
        }
        taken
    }
}
