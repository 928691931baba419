//! Making or removing a name exactly once, though other ranks may race for it.

use super::claims::{self, Change, Claim, Key, Stage};
use super::naming::Name;
use super::table::{Birth, examine};
use super::{parent, show};
use crate::Session;
use crate::syscall::{Returned, Syscall};
use rustix::fs::{CWD, Mode, OFlags};
use std::os::fd::AsFd;

/// What a call does to names. Whether it has been made shows in `removed`, or else in `made`.
#[derive(Clone, Copy)]
pub struct Names<'a> {
    pub removed: Option<&'a Name>,
    pub made: Option<&'a Name>,
}

/// How a name looks now, compared with when the change was announced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Look {
    Unchanged,
    Changed,
    /// It was to be removed, and is the name of a newer file.
    Replaced,
}

impl Session<'_> {
    /// Live. `make` is told whether an earlier incarnation has made the change already.
    pub(super) fn change_names(
        &mut self,
        call: Syscall,
        names: Names,
        in_doubt: bool,
        make: impl FnOnce(bool) -> Returned,
    ) -> Returned {
        let [removed, made] = [names.removed, names.made].map(|name| name.map(|it| claims::key(&it.path)));
        let is_made = in_doubt && self.was_made(names);
        // This may take long, and others who are in doubt wait only briefly for a claim's outcome.
        self.await_lease_for(call);
        self.claim(Change::Name { removed, made }, Stage::Begun);
        self.recorder.await_lease();
        let result = make(is_made);
        self.claim(Change::Name { removed, made }, if result < 0 { Stage::Failed } else { Stage::Made });
        result
    }

    fn was_made(&mut self, names: Names) -> bool {
        let removes = names.removed.is_some();
        let name = names.removed.or(names.made).expect("a change has a name");
        let look = |_: &mut Self| match examine(CWD, &name.path).map(|status| Birth::of(&status).time) {
            Ok((seconds, nanos))
                if removes && (seconds as u64, nanos) > (name.seen.as_secs(), name.seen.subsec_nanos()) =>
            {
                Look::Replaced
            }
            found if found.is_ok() == removes => Look::Unchanged,
            _ => Look::Changed,
        };
        let could = name.inode.is_some() == removes;
        let judge = |look, others: &[Claim]| judge(look, claims::key(&name.path), removes, could, others);
        let directory = rustix::fs::open(parent(&name.path), OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        let is_shared = directory.is_ok_and(|it| super::attaching::own_host(it.as_fd()).is_none());
        self.weigh_claims(name.seen, is_shared, look, judge).unwrap_or_else(|| {
            self.recorder.halt(format!(
                "it failed while {} {}, and another rank may have changed that name too, so whether it \
                 succeeded cannot be known. Let one rank look after each name, and keep the job directory \
                 on a file system that every machine shares",
                if removes { "removing or renaming" } else { "creating" },
                show(&name.path)
            ))
        })
    }
}

/// Whether this rank made the change. `could` says whether it would have succeeded when it was announced.
fn judge(look: Look, key: Key, removes: bool, could: bool, others: &[Claim]) -> Option<bool> {
    let stages = |of_removals: bool| {
        others.iter().filter_map(move |claim| match claim.change {
            Change::Name { removed, made } => {
                (if of_removals { removed } else { made } == Some(key)).then_some(claim.stage)
            }
            Change::Append { .. } => None,
        })
    };
    let (undone, alike) = (stages(!removes).count(), stages(removes).collect::<Vec<_>>());
    match look {
        // Each time that the way was cleared, and no other rank took it, this one may have.
        _ if undone > 0 => None,
        _ if !could || alike.contains(&Stage::Made) => Some(false),
        Look::Unchanged => Some(false),
        Look::Changed if alike.is_empty() => Some(true),
        Look::Changed | Look::Replaced => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOCK: Key = 1;

    fn created(look: Look, others: &[(Stage, bool)]) -> Option<bool> {
        let claim = |&(stage, removes): &(Stage, bool)| {
            let change = Change::Name { removed: removes.then_some(LOCK), made: (!removes).then_some(LOCK) };
            Claim::new(change, stage)
        };
        judge(look, LOCK, false, true, &others.iter().map(claim).collect::<Vec<_>>())
    }

    #[test]
    fn a_name_that_nobody_else_claims_is_the_ranks_own() {
        assert_eq!(created(Look::Changed, &[]), Some(true));
        assert_eq!(created(Look::Unchanged, &[]), Some(false));
    }

    #[test]
    fn a_race_that_another_rank_won_is_lost() {
        assert_eq!(created(Look::Changed, &[(Stage::Made, false)]), Some(false));
    }

    #[test]
    fn two_ranks_that_failed_in_the_race_cannot_tell_who_won() {
        assert_eq!(created(Look::Changed, &[(Stage::Begun, false)]), None);
        assert_eq!(created(Look::Unchanged, &[(Stage::Begun, false)]), Some(false));
    }

    #[test]
    fn a_name_that_another_rank_has_removed_may_have_been_made() {
        assert_eq!(created(Look::Unchanged, &[(Stage::Made, true)]), None);
    }
}
