//! How to have the loader preload files. It splits `LD_PRELOAD` at spaces too, but not `LD_LIBRARY_PATH`.

/// What must begin each of those variables.
#[derive(Default)]
pub struct Preload {
    pub entries: Vec<Vec<u8>>,
    pub directories: Vec<Vec<u8>>,
}

impl Preload {
    /// Both lists are split at colons, and that of directories at semicolons too.
    pub fn can_name(path: &[u8]) -> bool {
        !(path.contains(&b':') || path.contains(&b' ') && path.contains(&b';'))
    }

    /// A path that has a space is given by its last part, and the loader is told where to search.
    pub fn of(paths: impl IntoIterator<Item = Vec<u8>>) -> Preload {
        let mut preload = Preload::default();
        for path in paths {
            let slash = path.iter().rposition(|&byte| byte == b'/').filter(|_| path.contains(&b' '));
            preload.directories.extend(slash.map(|at| path[..at].to_vec()));
            preload.entries.push(path[slash.map_or(0, |at| at + 1)..].to_vec());
        }
        preload
    }
}
