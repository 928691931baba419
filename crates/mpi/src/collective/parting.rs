//! The barrier of `MPI_Finalize`, which a rank may skip by exiting.
//!
//! Such a rank sends all its messages at once as it exits, and waits for none, so it cannot vouch for the others of its part.
//! Its messages are empty, which spoils the channel of every rank that stays. Those then meet again, at the first that stays.

use regrow_rank::Address;

use super::Link;

/// How many ranks may be that first one. A rank that leaves writes to each of them, and each of them that leaves to all.
const HOSTS: usize = 32;

pub async fn part(link: Link<'_>) {
    for level in &link.hierarchy().levels {
        level.targets.iter().for_each(|&(target, _)| link.send(target, &[0]));
        for part in level.others() {
            link.receive(part.source, &mut [0]).await;
        }
    }
    if !link.is_spoiled() {
        return;
    }
    for host in 0..link.rank().min(HOSTS) {
        link.send(host, &[]);
        if link.receive_up_to(host, &mut [0]).await > 0 {
            return;
        }
    }
    if link.rank() >= HOSTS {
        // Nothing more comes, and the job fails for the ranks that have left. To return could be too early.
        return link.receive(0, &mut []).await;
    }
    let guests = link.rank() + 1..link.size();
    for guest in guests.clone() {
        link.receive(guest, &mut []).await;
    }
    // A spoiled link would send nothing but empty messages.
    guests.for_each(|guest| regrow_rank::send(link.address(guest), &[0]));
}

/// Where a member that skips the barrier must send empty messages, in this order.
pub fn parting_addresses(link: Link<'_>) -> Vec<Address> {
    let targets = link.hierarchy().levels.iter().flat_map(|level| &level.targets).map(|&(target, _)| target);
    let guests = if link.rank() < HOSTS { link.rank() + 1..link.size() } else { 0..0 };
    let again = (0..link.rank().min(HOSTS)).chain(guests);
    targets.chain(again).map(|target| link.address(target)).collect()
}
