use super::*;
use crate::args::programs;

/// `line` has variables, and then flags of mpiexec.
fn binding(line: &str) -> Result<Option<Binding>> {
    let words = Vec::from_iter(line.split_whitespace().chain(["--", "model"]).map(String::from));
    let (variables, flags) = words.split_at(words.iter().position(|word| word.starts_with('-')).unwrap());
    let variable = |name: &str| variables.iter().find_map(|it| it.strip_prefix(name)?.strip_prefix('='));
    programs::parse(flags)?.binding.binding(Variables(&variable))
}

#[track_caller]
fn assert_all_mean(lines: &[&str], expected: Option<Binding>) {
    lines.iter().for_each(|line| assert_eq!(binding(line).unwrap(), expected, "{line}"));
}

#[test]
fn every_launchers_way_to_ask_for_four_cpus_is_understood() {
    let lines = [
        "--cpus-per-rank 4",
        "--cpus-per-task=4",
        "--cpus-per-proc 4",
        "--map-by slot:PE=4",
        "--map-by ppr:8:node:pe=4:OVERSUBSCRIBE",
        "SLURM_CPUS_PER_TASK=4",
        "SLURM_CPUS_PER_TASK=4 SLURM_CPU_BIND=verbose",
        "SLURM_CPUS_PER_TASK=8 SRUN_CPUS_PER_TASK=4",
        "SLURM_CPUS_PER_TASK=8 --cpus-per-rank 4",
        "I_MPI_PIN_DOMAIN=4:compact",
        "I_MPI_PIN=1 I_MPI_PIN_DOMAIN=omp OMP_NUM_THREADS=4",
        "OMP_PLACES=cores OMP_NUM_THREADS=2,2",
    ];
    assert_all_mean(&lines, Some(Binding::of(Share::Cpus(4))));
    let lines = [
        "-bind-to core:4",
        "HYDRA_BINDING=core:4",
        "--bind-to core:overload-allowed --map-by :PE=4",
        "SLURM_CPUS_PER_TASK=8 -bind-to core:4",
    ];
    assert_all_mean(&lines, Some(Binding::of(Share::Cores(4))));
}

#[test]
fn every_launchers_list_of_cpus_is_understood() {
    let lines = ["-bind-to user:0+1,4,4", "--cpu-bind=v,mask_cpu:0x3,10*2", "I_MPI_PIN_DOMAIN=[3,10,10]"];
    let listed = vec![vec![0, 1], vec![4], vec![4]];
    assert_all_mean(&lines, Some(Binding { listed, ..Binding::of(Share::Threads(1)) }));
    assert_all_mean(&["I_MPI_PIN_PROCESSOR_LIST=5,1-2"], binding("SLURM_CPU_BIND=map_cpu:5,1,2").unwrap());
}

#[test]
fn ranks_that_are_bound_to_sockets_go_round_them() {
    let socket = Domain(Level::Socket, 1);
    let lines = [
        "-bind-to socket",
        "--map-by package",
        "SLURM_CPU_BIND=sockets",
        "--mca hwloc_base_binding_policy socket",
    ];
    assert_all_mean(
        &lines,
        Some(Binding { within: socket, round: Some((socket, 1)), ..Binding::of(Share::Cpus(1)) }),
    );
}

#[test]
fn ranks_are_not_bound_unless_something_asks_for_it() {
    let lines = [
        "OMP_NUM_THREADS=4",
        "OMP_NUM_THREADS=4 OMP_PLACES=cores OMP_PROC_BIND=FALSE",
        "OMP_NUM_THREADS=2 OMP_PLACES={0},{1}",
        "SLURM_CPUS_PER_TASK=4 --bind-to none",
        "SLURM_CPUS_PER_TASK=4 SLURM_CPU_BIND=none",
        "SLURM_CPU_BIND=quiet,mask_cpu:0xF SLURM_CPU_BIND_TYPE=mask_cpu:",
        "I_MPI_PIN=off I_MPI_PIN_DOMAIN=core",
        "--map-by :OVERSUBSCRIBE",
    ];
    assert_all_mean(&lines, None);
}

#[test]
fn a_binding_that_is_unknown_or_contradicts_itself_is_refused() {
    let values = ["gpu", "core:0", "core:x", "core:", "user:", "user:2-1", "user:5000", "mask_cpu:0"];
    let others = [
        "--map-by seq",
        "--map-by ppr:2",
        "--map-by core:PE=0",
        "HYDRA_BINDING=x",
        "-bind-to core:2 --cpus-per-rank 3",
    ];
    for line in values.map(|value| format!("-bind-to {value}")).iter().map(String::as_str).chain(others) {
        assert!(binding(line).is_err(), "{line}");
    }
}
