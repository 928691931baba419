//! Names for what can make a rank late. They are only counted, and nothing is decided by them.

/// Defines a list of causes, each with the name under which commands and metrics give it.
macro_rules! causes {
    ($(#[$about:meta])* $list:ident { $($(#[$doc:meta])* $cause:ident $name:literal,)* }) => {
        $(#[$about])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
        pub enum $list { $($(#[$doc])* $cause,)* }

        impl $list {
            pub const COUNT: usize = [$($name),*].len();
            pub const ALL: [$list; Self::COUNT] = [$($list::$cause),*];

            pub fn name(self) -> &'static str {
                match self { $($list::$cause => $name,)* }
            }
        }
    };
}

causes! {
    /// What a rank knows itself to be waiting for.
    Awaited {
        Message "messages",
        /// A message, by asking again and again. The program may be working in between.
        Poll "polls",
        /// The outcome that was forecast for a choice, when it could have had another.
        Choice "choice",
        /// Its loggers, which it is far ahead of.
        Receipts "receipts",
        /// Its loggers, before it changes a file.
        Lease "files",
        Page "log",
        Capture "checkpoints",
        /// The end of its predecessor's lease, before its first change to a file.
        Predecessor "predecessor",
    }
}

causes! {
    /// The outcomes that can be forecast.
    Foreseeable {
        Named "named_receive",
        Wildcard "wildcard_receive",
        /// What `Waitany` or `Waitsome` returns.
        Choice "choice",
    }
}

causes! {
    /// Why a send is held. After receipts for several reasons it is the one that comes first here. So a clock is blamed
    /// only for sends that would have left at once without it.
    Reason {
        /// A capture, which may be for an archive's cut or a drain.
        Checkpoint "checkpoint",
        /// A synchronous send, at either end.
        Synchronous "synchronous",
        /// A test, a probe or a cancellation.
        Poll "poll",
        Choice "choice",
        /// A delivery that was not as forecast, or had no forecast.
        Delivery "delivery",
        /// Whatever is read from outside the process, other than a clock.
        File "file",
        Clock "clock",
        Output "output",
        /// A forecast that was right, but is not saved yet.
        Forecast "forecast",
        /// The start of an incarnation.
        Start "start",
        /// Any of these, while some machine is suspect or some rank is recovering. It counts only time.
        Recovery "recovery",
    }
}

/// Why a rank makes a receipt that holds sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occasion {
    /// An outcome did not fit its forecast, or else had none.
    Unforeseen {
        outcome: Foreseeable,
        was_forecast: bool,
    },
    Other(Reason),
}

impl Occasion {
    pub fn reason(self) -> Reason {
        match self {
            Occasion::Unforeseen { outcome: Foreseeable::Choice, .. } => Reason::Choice,
            Occasion::Unforeseen { .. } => Reason::Delivery,
            Occasion::Other(reason) => reason,
        }
    }
}
