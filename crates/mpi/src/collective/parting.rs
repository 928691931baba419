//! The barrier of `MPI_Finalize`, which a rank may skip by exiting.
//!
//! Such a rank sends all its messages at once as it exits, and waits for none, so it cannot vouch for the others of its part.
//! Its messages are empty, which spoils the channel of every rank that stays. Those then meet again, at rank 0.

use regrow_rank::Address;

use super::Link;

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
    if link.rank() > 0 {
        link.send(0, &[]);
        return link.receive(0, &mut []).await;
    }
    for member in 1..link.size() {
        link.receive(member, &mut []).await;
    }
    (1..link.size()).for_each(|member| link.send(member, &[]));
}

/// Where a member that skips the barrier must send empty messages, in this order.
pub fn parting_addresses(link: Link<'_>) -> Vec<Address> {
    let targets = link.hierarchy().levels.iter().flat_map(|level| &level.targets).map(|&(target, _)| target);
    let again = if link.rank() > 0 { 0..1 } else { 1..link.size() };
    targets.chain(again).map(|target| link.address(target)).collect()
}
