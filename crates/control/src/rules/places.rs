//! Choosing machines that are far apart in [the job's list](regrow_protocol::roster::Places).

/// The list in another order, whose first `wanted` items are evenly spaced along it.
pub(crate) fn evenly_spaced_first<T>(list: &[T], wanted: usize) -> impl Iterator<Item = &T> {
    // In a short list the sets cannot do without a stretch either.
    let stride = if list.len() < 3 * wanted { 1 } else { list.len() / wanted };
    (0..stride).flat_map(move |first| list.iter().skip(first).step_by(stride))
}
