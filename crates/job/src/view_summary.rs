//! A view is as large as the job, and all machines have much the same one. So a daemon tells a client
//! only the summary, and the client asks one of them for the view if that is news.

use regrow_control::{Standing, View};
use regrow_protocol::roster::End;
use serde::{Deserialize, Serialize};
use std::hash::{DefaultHasher, Hash, Hasher};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewSummary {
    /// The roster's.
    pub version: u64,
    pub has_quorum: bool,
    /// The number of the latest event.
    events: u64,
    /// A hash of what may change while all of the above stay the same.
    rest: u64,
    /// These two are here in full, because the daemon may be gone before it can be asked.
    pub end: Option<End>,
    pub standing: Standing,
}

impl ViewSummary {
    pub fn of(view: &View) -> ViewSummary {
        let mut rest = DefaultHasher::new();
        (&view.suspects, view.can_lose, view.state).hash(&mut rest);
        ViewSummary {
            version: view.roster.version,
            has_quorum: view.has_quorum,
            events: view.events.last().map_or(0, |event| event.number),
            rest: rest.finish(),
            end: view.roster.end.clone(),
            standing: view.standing.clone(),
        }
    }

    /// Greater for a view that is to be believed before another.
    pub fn freshness(&self) -> impl Ord + use<> {
        (self.version, self.has_quorum, self.events)
    }

    /// Whether its view is worth having, for one who has the view of `known`.
    pub fn is_news_to(&self, known: &ViewSummary) -> bool {
        self.freshness() > known.freshness()
            || (self.freshness() == known.freshness() && self.rest != known.rest)
    }
}
