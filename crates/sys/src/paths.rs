//! Paths as bytes. Nothing here asks the kernel.

/// The kernel's limit on a chain of symbolic links.
pub const MOST_LINKS: usize = 40;

pub fn show(path: &[u8]) -> std::borrow::Cow<'_, str> {
    String::from_utf8_lossy(path)
}

pub fn parent(path: &[u8]) -> &[u8] {
    &path[..path.iter().rposition(|&byte| byte == b'/').unwrap_or(0).max(1).min(path.len())]
}

pub fn join(directory: &[u8], name: &[u8]) -> Vec<u8> {
    [directory.strip_suffix(b"/").unwrap_or(directory), b"/", name].concat()
}

/// What `path` is called once `from` has been renamed to `to`, if that changes it.
pub fn moved(path: &[u8], from: &[u8], to: &[u8]) -> Option<Vec<u8>> {
    let rest = path.strip_prefix(from).filter(|rest| matches!(rest, [] | [b'/', ..]))?;
    Some([to, rest].concat())
}

pub fn components(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    path.split(|&byte| byte == b'/').filter(|part| !matches!(*part, [] | b"."))
}

/// Whether `path` is one of `places`, or lies in one, however it is spelt.
pub fn is_within(path: &[u8], places: &[&[u8]]) -> bool {
    let is_in = |place: &&[u8]| {
        let mut parts = components(path);
        components(place).all(|part| parts.next() == Some(part))
    };
    path.starts_with(b"/") && places.iter().any(is_in)
}

/// Where the last part of a path starts. Slashes at the end belong to it.
pub fn start_of_last(path: &[u8]) -> usize {
    let len = path.iter().rposition(|&byte| byte != b'/').unwrap_or(0);
    path[..len].iter().rposition(|&byte| byte == b'/').map_or(0, |at| at + 1)
}

/// What follows the last slash.
pub fn file_name(path: &[u8]) -> &[u8] {
    path.rsplit(|&byte| byte == b'/').next().unwrap_or_default()
}
