//! Long broadcasts and allgathers, which bring each byte to each machine only once.
//!
//! First every member gets an equal share of the bytes. Then, from the top level down, each part of a group
//! divides all of them among its own members. No member sends or logs much more than twice the whole.

use std::ops::Range;

use super::Link;
use super::hierarchy::Owners;

/// Some owners have the bytes between them, and give others their shares.
struct Transfer<'a> {
    from: &'a Owners,
    to: &'a Owners,
}

impl Transfer<'_> {
    /// A `root` has all the bytes already.
    fn send(&self, link: Link<'_>, root: Option<usize>, bytes: &[u8]) {
        if self.from.has_own_share() {
            send_run(link, self.from.share(bytes.len()), self.to, root, bytes);
        }
    }

    async fn receive(&self, link: Link<'_>, bytes: &mut [u8]) {
        if self.to.has_own_share() {
            let share = self.to.share(bytes.len());
            receive_runs(link, self.from.of(share.clone(), bytes.len()), &mut bytes[share]).await;
        }
    }
}

fn send_run(link: Link<'_>, run: Range<usize>, to: &Owners, root: Option<usize>, bytes: &[u8]) {
    let runs = to.of(run, bytes.len()).filter(|&(member, _)| member != link.rank() && Some(member) != root);
    runs.for_each(|(member, run)| link.send(member, &bytes[run]));
}

/// The `runs` fill `room`, in order. This member's own is in place.
async fn receive_runs(
    link: Link<'_>,
    runs: impl Iterator<Item = (usize, Range<usize>)>,
    mut room: &mut [u8],
) {
    let rooms = runs.map(|(member, run)| (member, room.split_off_mut(..run.len()).expect("the runs add up")));
    link.receive_all(rooms.filter(|(member, room)| *member != link.rank() && !room.is_empty())).await;
}

/// This member's rounds. The groups that have the root come by their shares on the way up, and the others on the way down.
fn rounds(link: Link<'_>, root: Option<usize>) -> impl Iterator<Item = Vec<Transfer<'_>>> {
    let levels = &link.hierarchy().levels;
    let has_root = move |members: &Range<usize>| root.is_some_and(|root| members.contains(&root));
    let up = levels.iter().map(move |level| {
        let parts = level.parts.iter().filter(|part| has_root(&part.members));
        parts.map(|part| Transfer { from: &part.owners, to: &level.whole }).collect()
    });
    let down = levels.iter().rev().map(move |level| {
        // Each part begins with its successor, or all would send to the same one at once.
        let parts = level.parts.iter().cycle().skip(level.own + 1).take(level.parts.len());
        let parts = parts.filter(|part| !has_root(&part.members));
        parts.map(|part| Transfer { from: &level.whole, to: &part.owners }).collect()
    });
    up.chain(down)
}

/// The root hears nothing, since its buffer may be a constant in read-only memory.
pub fn broadcast_from_root(link: Link<'_>, bytes: &[u8]) {
    let root = Some(link.rank());
    rounds(link, root).flatten().for_each(|transfer| transfer.send(link, root, bytes));
}

/// Fills `bytes` from `root`, which is another member. With no root, every member must have its share of the top level.
pub async fn spread(link: Link<'_>, root: Option<usize>, bytes: &mut [u8]) {
    for round in rounds(link, root) {
        round.iter().for_each(|transfer| transfer.send(link, root, bytes));
        for transfer in round {
            transfer.receive(link, bytes).await;
        }
    }
}

/// Member `m` has the bytes from `boundary(m)` to `boundary(m + 1)`.
pub async fn allgather(link: Link<'_>, bytes: &mut [u8], boundary: impl Fn(usize) -> usize) {
    let owners = &link.hierarchy().levels.last().expect("there is more than one member").whole;
    send_run(link, boundary(link.rank())..boundary(link.rank() + 1), owners, None, bytes);
    let share = owners.share(bytes.len());
    let within = |member| boundary(member).clamp(share.start, share.end);
    let runs = (0..link.size()).map(|member| (member, within(member)..within(member + 1)));
    receive_runs(link, runs, &mut bytes[share.clone()]).await;
    spread(link, None, bytes).await;
}
