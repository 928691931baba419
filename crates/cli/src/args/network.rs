//! The options that choose what lanes go over.

use crate::words::{Result, refusal};
use clap::{Args, ValueEnum};
use regrow_job::Network;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Kind {
    Tcp,
    Verbs,
}

#[derive(Debug, Args)]
pub struct NetworkOptions {
    // Spares each message between machines its system calls and the kernel's TCP. Off, since it has run only on software RoCE and
    // a mock. Turn it on once `tests/try-verbs` has passed on the cluster's own adapters. See journal/verbs.md.
    /// What ranks send over. `verbs` is InfiniBand or RoCE, and no real adapter has been tried [default: tcp, or as before]
    #[arg(long, value_name = "KIND")]
    network: Option<Kind>,
    /// The adapter for that, such as mlx5_0 or mlx5_0:1 [default: the first that is active, or as before]
    #[arg(long, value_name = "NAME")]
    adapter: Option<String>,
}

impl NetworkOptions {
    pub fn or(&self, before: &Network) -> Result<Network> {
        match (self.network, self.adapter.clone(), before) {
            (Some(Kind::Tcp), Some(_), _) | (None, Some(_), Network::Tcp) => {
                Err(refusal!("--adapter needs --network verbs."))
            }
            (Some(Kind::Tcp), None, _) => Ok(Network::Tcp),
            (None, None, _) | (_, None, Network::Verbs { .. }) => Ok(before.clone()),
            (_, adapter, _) => Ok(Network::Verbs { adapter }),
        }
    }
}
