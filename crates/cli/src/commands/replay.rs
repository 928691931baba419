//! `regrow replay`: runs one rank alone, from its bundle.

use crate::args::bundles::ReplayArgs;
use crate::words::{Result, answer, refusal, say};
use regrow_node::bundle::Bundle;
use regrow_node::replay::{self, Debugging};
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

pub fn replay(args: &ReplayArgs) -> Result<i32> {
    run(args).map_err(|cause| refusal!("{cause}."))
}

fn run(args: &ReplayArgs) -> io::Result<i32> {
    // This comes first, since a kept file that is damaged would be mended as it is looked for.
    let path = replay::confine(&args.bundle)?;
    let unfit = |cause| io::Error::other(format!("the bundle {} is damaged: {cause}", path.display()));
    if let Some(command) = replay::other_command(&path).map_err(unfit)? {
        let cause = Command::new(&command).arg0("regrow").args(std::env::args_os().skip(1)).exec();
        return Err(io::Error::other(format!("the bundle's own build of Regrow cannot be run: {cause}")));
    }
    let bundle = Bundle::open(&path)?;
    if let Some(number) = args.find {
        let senders = bundle.check(|_| {}).and_then(|()| replay::senders_of(&bundle, Some(number)))?;
        senders.iter().for_each(answer);
        senders.is_empty().then(|| say(format_args!("no message of the bundle holds {number:?}.")));
        return Ok(senders.is_empty().into());
    }
    let debugging = (args.gdb || args.trap_nan).then(|| Debugging {
        is_interactive: args.gdb,
        traps_nan: args.trap_nan,
        arguments: args.gdb_arguments.clone(),
    });
    replay::replay(&bundle, debugging.as_ref(), |text| say(text))
}
