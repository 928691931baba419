//! The likely causes of a replay that has diverged, by what the rank's process really has.

/// Parts of libraries' names, whether they matter only with threads, and the advice.
const SUSPECTS: [(&[&str], bool, &str); 4] = [
    (
        &["libgomp", "libomp", "libiomp"],
        true,
        "OpenMP's threads may have added reals in an order that is not recorded, as in tasks, under locks, or by \
         `atomic` in a long loop. Use a reduction with a static schedule, or set OMP_NUM_THREADS=1",
    ),
    (&["libfftw3"], false, "FFTW chooses its plans by timing them. Plan with FFTW_ESTIMATE, or load wisdom"),
    (
        &["libmkl"],
        false,
        "MKL's results depend on alignment and threads. Set MKL_CBWR=AUTO and MKL_DYNAMIC=false",
    ),
    (&["libopenblas"], true, "OpenBLAS has threads of its own. Set OPENBLAS_NUM_THREADS=1"),
];

/// Sentences to follow the reason for the halt. There are none for a process that has gone.
#[expect(clippy::disallowed_methods, reason = "the files are in memory, and the job is halting")]
pub fn likely_causes(pid: u32) -> String {
    let maps = std::fs::read(format!("/proc/{pid}/maps")).unwrap_or_default();
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).map_or(0, Iterator::count);
    causes(&String::from_utf8_lossy(&maps), threads)
}

fn causes(maps: &str, threads: usize) -> String {
    let has = |library: &&str| {
        maps.lines().any(|line| line.rsplit('/').next().is_some_and(|it| it.contains(library)))
    };
    let found = SUSPECTS
        .iter()
        .filter(|(names, needs_threads, _)| names.iter().any(has) && (threads > 1 || !needs_threads));
    found.map(|(_, _, advice)| format!(".\nA likely cause in this rank: {advice}")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn openmp_is_blamed_only_in_a_process_with_threads() {
        let maps =
            "7f00-7f01 r-xp 0 0:1 2 /usr/lib/libgomp.so.1\n7f02-7f03 r-xp 0 0:1 3 /libmkl/libfftw3f.so.3\n";
        let named =
            |threads| ["reduction", "FFTW_ESTIMATE", "MKL"].map(|it| causes(maps, threads).contains(it));
        assert_eq!([named(1), named(4)], [[false, true, false], [true, true, false]]);
    }
}
