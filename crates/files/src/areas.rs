//! The mappings of a process, as the kernel has them.

use regrow_snapshot::Area;
use regrow_sys::procfs;

/// What `pick` makes of each. `process` is an id or `self`. One that has gone, or may not be inspected, has none.
pub fn select<T, All: FromIterator<T>>(
    process: impl std::fmt::Display,
    pick: impl FnMut(Area) -> Option<T>,
) -> All {
    let maps = procfs::read_at(format!("/proc/{process}/maps").as_bytes());
    maps.split(|&byte| byte == b'\n').flat_map(Area::parse).filter_map(pick).collect()
}

pub fn any(process: impl std::fmt::Display, test: impl Fn(Area) -> bool) -> bool {
    !select::<_, Vec<()>>(process, |area| test(area).then_some(())).is_empty()
}

/// The main thread's stack, as far as it has ever grown.
pub fn main_stack() -> Option<std::ops::Range<usize>> {
    select::<_, Vec<_>>("self", |it| (it.name == b"[stack]").then_some(it.start as usize..it.end as usize))
        .pop()
}
