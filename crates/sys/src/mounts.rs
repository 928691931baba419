//! The kernel's table of mounts.

use crate::procfs::read_at;

pub struct Mount {
    pub device: u64,
    pub point: Vec<u8>,
    /// The kind of file system, such as `nfs4`.
    pub kind: Vec<u8>,
}

/// Of several at one point, the uppermost comes last.
pub fn read() -> Vec<Mount> {
    parse(&read_at(b"/proc/thread-self/mountinfo"))
}

pub fn parse(table: &[u8]) -> Vec<Mount> {
    let mount = |line: &[u8]| {
        let mut fields = line.split(|&byte| byte == b' ');
        let (major, minor) = str::from_utf8(fields.nth(2)?).ok()?.split_once(':')?;
        let (device, point) =
            (libc::makedev(major.parse().ok()?, minor.parse().ok()?), unescape(fields.nth(1)?));
        Some(Mount { device, point, kind: fields.skip_while(|&it| it != b"-").nth(1)?.into() })
    };
    table.split(|&byte| byte == b'\n').filter_map(mount).collect()
}

/// The kernel writes a space or a backslash as three octal digits.
fn unescape(path: &[u8]) -> Vec<u8> {
    let mut parts = path.split(|&byte| byte == b'\\');
    let mut plain = parts.next().unwrap_or_default().to_vec();
    for (digits, rest) in parts.filter_map(|part| part.split_at_checked(3)) {
        plain.push(digits.iter().fold(0, |sum: u8, digit| sum << 3 | digit & 7));
        plain.extend_from_slice(rest);
    }
    plain
}

#[test]
fn a_mount_may_have_optional_fields_and_any_name() {
    let [mount] = &parse(br"9 1 0:7 / /a\040b\134 rw shared:1 - nfs server:/ rw")[..] else { panic!() };
    assert_eq!((mount.device, &mount.point[..], &mount.kind[..]), (7, &br"/a b\"[..], &b"nfs"[..]));
}
