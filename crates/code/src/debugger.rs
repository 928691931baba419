//! Shows a debugger the kept libraries. It knows only the names by which they were loaded, and those may lead elsewhere by now.

use crate::{Form, Name, Store};
use object::LittleEndian as LE;
use object::elf::{DT_SONAME, FileHeader64};
use object::read::elf::{Dyn, FileHeader};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// The name by which programs ask for it.
fn own_name(library: &Path) -> Option<PathBuf> {
    let file = &fs::read(library).ok()?[..];
    let sections = FileHeader64::<LE>::parse(file).ok()?.sections(LE, file).ok()?;
    let (entries, names) = sections.dynamic(LE, file).ok()??;
    let entry = entries.iter().find(|it| it.tag(LE) == DT_SONAME)?;
    Some(OsStr::from_bytes(entry.string(LE, sections.strings(LE, file, names).ok()?).ok()?).into())
}

fn files_in(directory: &Path, files: &mut Vec<PathBuf>) -> io::Result<()> {
    fs::read_dir(directory)?.try_for_each(|entry| match entry? {
        entry if entry.file_type()?.is_dir() => files_in(&entry.path(), files),
        entry => {
            files.push(entry.path());
            Ok(())
        }
    })
}

/// Fills `root` with links to the files in `store`: at their original paths, and by their names alone. Of two builds with
/// one name, that wins which is `mapped` already.
pub fn lay_out_for_debugger<'a>(
    mapped: impl Iterator<Item = &'a Path>,
    store: &Path,
    root: &Path,
) -> io::Result<()> {
    let mut files = Vec::from_iter(mapped.map(PathBuf::from));
    files_in(store, &mut files)?;
    for file in files {
        let Some(name) = Name::in_path(file.as_os_str().as_bytes()) else { continue };
        let origin = name.origin().strip_prefix("/").unwrap_or(name.origin());
        // A debugger warns of what has been done to the kept loader.
        let is_unchanged = || {
            let present = fs::File::open(name.origin()).and_then(|it| Store::name_of(&it, Form::Loader));
            present.is_ok_and(|it| it.is_same_build(&name))
        };
        let file = if name.form() == Form::Loader && is_unchanged() { name.origin().into() } else { file };
        fs::create_dir_all(root.join(origin).with_file_name(""))?;
        for link in [Some(origin.into()), origin.file_name().map(PathBuf::from), own_name(&file)]
            .into_iter()
            .flatten()
        {
            let _ = symlink(&file, root.join(link));
        }
    }
    Ok(())
}
