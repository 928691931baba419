//! What to tell the user of a directory that is no longer where the job knows it.

use crate::words::{Result, refusal, say};
use regrow_undo::OnDoubt;
use regrow_undo::copies::moved::Displaced;
use std::path::Path;

/// The old path may be one that nobody can make any more, so the user may vouch that the program does not use it.
pub fn refuse(displaced: &Displaced, on_doubt: OnDoubt) -> Result<()> {
    let finding = finding(displaced);
    if on_doubt == OnDoubt::Refuse {
        return Err(refusal!(
            "{finding}. A resumed job would use whatever is there, so nothing was changed. If the program uses that path \
             no more, give --accept-wrong-files.\n{}",
            remedy(displaced)
        ));
    }
    say(format_args!("warning: {finding}"));
    Ok(())
}

fn finding(Displaced { old, new }: &Displaced) -> String {
    match new {
        Some(new) => format!(
            "the job knows its directory {} as {}, and that path no longer leads there",
            new.display(),
            old.display()
        ),
        None => format!("the job had the directory {}, which is gone", old.display()),
    }
}

/// What to do, to end with the command.
fn remedy(Displaced { old, new }: &Displaced) -> String {
    let link = format!("ln -sT {} {}", new.as_deref().map_or("NEW_PLACE".into(), quote), quote(old));
    let missing_parent = old.parent().filter(|it| !regrow_nfs::exists(it));
    match new {
        None => format!("Put it back. If it has been moved, leave a symbolic link to it: {link}"),
        Some(new) if new.starts_with(old) || old.starts_with(new) && regrow_nfs::exists(old) => {
            "One lies within the other, so no link can stand there. Move the directory back".into()
        }
        Some(_) if regrow_nfs::read_link(old).is_ok() => {
            format!(
                "Point the link there at it, unless another run needs that: {}",
                link.replacen("-sT", "-sfT", 1)
            )
        }
        Some(_) if regrow_nfs::exists(old) => {
            format!("Move away what is there now, once nothing uses that, and leave a symbolic link: {link}")
        }
        Some(_) => {
            let make = missing_parent.map(|it| format!("mkdir -p {} && ", quote(it))).unwrap_or_default();
            format!("Leave a symbolic link there: {make}{link}")
        }
    }
}

fn quote(path: &Path) -> String {
    shlex::try_quote(&path.to_string_lossy()).expect("no path has a zero in it").into()
}
