use super::*;
use regrow_job::binding::{Domain, Level, Share};
use std::fs;
use tempfile::TempDir;

/// Two sockets of four cores of two threads. As on many servers, even CPUs are in one socket, and `n + 8` is `n`'s sibling.
struct Computer(TempDir);

impl Computer {
    fn new() -> Computer {
        let sysfs = tempfile::tempdir().unwrap();
        for cpu in 0..16 {
            let topology = sysfs.path().join(format!("cpu{cpu}/topology"));
            fs::create_dir_all(&topology).unwrap();
            fs::create_dir(topology.with_file_name(format!("node{}", cpu % 2))).unwrap();
            fs::write(topology.join("thread_siblings_list"), format!("{},{}\n", cpu % 8, cpu % 8 + 8))
                .unwrap();
            let socket = Vec::from_iter((cpu % 2..16).step_by(2).map(|cpu| cpu.to_string()));
            fs::write(topology.join("core_siblings_list"), socket.join(",")).unwrap();
        }
        Computer(sysfs)
    }

    fn daemon(&self, cpus: impl IntoIterator<Item = Cpu>) -> Binder {
        let claims = Claims::new(File::create(self.0.path().join("claims")).unwrap());
        Binder {
            next_look: Default::default(),
            topology: Topology::read(self.0.path(), cpus.into_iter()),
            claims,
        }
    }
}

fn place(binding: &Binding, index: usize, ranks: usize) -> Place {
    let each = binding.share.count() as usize;
    Place { index, ranks, wanted_before: index * each, wanted: ranks * each, has_moved: false }
}

fn start(daemon: &mut Binder, binding: &Binding, ranks: usize) -> Vec<Vec<Cpu>> {
    (0..ranks).map(|index| daemon.claim(binding, place(binding, index, ranks), index as Rank)).collect()
}

fn alone(binding: Binding, ranks: usize) -> Vec<Vec<Cpu>> {
    start(&mut Computer::new().daemon(0..16), &binding, ranks)
}

#[test]
fn cores_come_with_their_threads_and_fill_one_socket_first() {
    assert_eq!(alone(Binding::of(Share::Cores(2)), 3), [[0, 2, 8, 10], [4, 6, 12, 14], [1, 3, 9, 11]]);
    assert_eq!(alone(Binding::of(Share::Threads(1)), 3), [[0], [8], [2]]);
    assert_eq!(alone(Binding::of(Share::Equal), 2)[1], [1, 3, 5, 7, 9, 11, 13, 15]);
}

#[test]
fn cpus_are_hardware_threads_only_if_there_are_too_few_cores() {
    assert_eq!(alone(Binding::of(Share::Cpus(2)), 4)[1], [4, 6, 12, 14]);
    assert_eq!(alone(Binding::of(Share::Cpus(2)), 8)[1], [2, 10]);
}

#[test]
fn ranks_go_round_the_domains_of_their_mapping() {
    let by =
        |share, level, in_a_row| Binding { round: Some((Domain(level, 1), in_a_row)), ..Binding::of(share) };
    assert_eq!(alone(by(Share::Cores(1), Level::Socket, 1), 3), [[0, 8], [1, 9], [2, 10]]);
    assert_eq!(alone(by(Share::Cores(1), Level::Numa, 2), 3), [[0, 8], [2, 10], [1, 9]]);
    assert_eq!(alone(by(Share::Threads(1), Level::Core, 1), 9).concat(), [0, 2, 4, 6, 1, 3, 5, 7, 8]);
    let sockets =
        alone(Binding { within: Domain(Level::Socket, 1), ..by(Share::Cores(1), Level::Socket, 1) }, 3);
    assert_eq!(Vec::from_iter(sockets.iter().map(|it| (it[0], it.len()))), [(0, 8), (1, 8), (0, 8)]);
}

#[test]
fn too_many_ranks_share_the_given_cpus_evenly_and_get_no_others() {
    let bound = start(&mut Computer::new().daemon([3, 4, 11]), &Binding::of(Share::Cores(1)), 12);
    assert_eq!(bound, Vec::from_iter([vec![4], vec![3, 11]].into_iter().cycle().take(12)));
}

#[test]
fn a_second_job_takes_the_cores_that_the_first_leaves_or_gives_back() {
    let (computer, binding) = (Computer::new(), Binding::of(Share::Cores(1)));
    let [mut first, mut second, mut third] = [(); 3].map(|()| computer.daemon(0..4));
    assert_eq!(start(&mut first, &binding, 2), [[0], [2]]);
    assert_eq!(start(&mut second, &binding, 2), [[1], [3]]);
    first.release(1);
    assert_eq!(start(&mut third, &binding, 1), [[2]]);
}

#[test]
fn ranks_share_a_core_with_another_job_sooner_than_with_each_other() {
    let (computer, binding) = (Computer::new(), Binding::of(Share::Cores(1)));
    let [mut first, mut second] = [(); 2].map(|()| computer.daemon(0..2));
    assert_eq!(start(&mut first, &binding, 1), [[0]]);
    assert_eq!(start(&mut second, &binding, 2), [[1], [0]]);
}

#[test]
fn daemons_that_choose_at_once_get_different_cores() {
    let (computer, binding) = (Computer::new(), Binding::of(Share::Cores(1)));
    let mut daemons = [(); 8].map(|()| computer.daemon(0..16));
    let mut cpus = std::thread::scope(|scope| {
        let threads = daemons.each_mut().map(|daemon| scope.spawn(|| start(daemon, &binding, 1).concat()));
        threads.map(|thread| thread.join().unwrap()).concat()
    });
    cpus.sort();
    assert_eq!(cpus, Vec::from_iter(0..16));
}

#[test]
fn a_moved_rank_leaves_its_listed_cpus_to_the_rank_that_has_them() {
    let binding = Binding { listed: vec![vec![0, 1], vec![1]], ..Binding::of(Share::Threads(1)) };
    let mut daemon = Computer::new().daemon(0..4);
    assert_eq!(start(&mut daemon, &binding, 2), binding.listed);
    assert_eq!(daemon.claim(&binding, Place { has_moved: true, ..place(&binding, 0, 2) }, 7), [2, 3]);
}

#[test]
fn two_jobs_see_each_others_claims_on_the_default_device() {
    let [mut first, mut second] =
        [(); 2].map(|()| Claims::new(std::fs::File::options().write(true).open(claims::DEVICE).unwrap()));
    // No real job has this one.
    let cpu = 100_000 + std::process::id();
    assert!(first.add(cpu, 0, 0));
    assert!(second.count(cpu) == 1 && !second.add(cpu, 0, 0));
    first.release(0);
    assert_eq!(second.count(cpu), 0);
}

#[test]
fn deposits_get_free_cores_in_every_socket_or_else_the_ranks_siblings_and_leave_a_cpu_to_the_event_loop() {
    let computer = Computer::new();
    let spare = |cpus, taken: &[Cpu], ranks| {
        spare(&Topology::read(computer.0.path(), 0..cpus), |cpu| taken.contains(&cpu), ranks, 1)
    };
    assert_eq!(spare(16, &[], 6), [14, 7, 15]);
    assert_eq!(spare(16, &[], 8), [10, 12, 14, 9, 11, 13, 15]);
    assert_eq!(spare(16, &[], 14), [15]);
    assert_eq!(spare(8, &[], 7), [7]);
    assert_eq!(spare(8, &[0, 1, 3, 5, 6, 7], 6), [4]);
    assert_eq!(spare(16, &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13], 14), [15]);
    for (cpus, ranks) in [(8, 8), (8, 9), (16, 16), (16, 40), (1, 1)] {
        assert_eq!(spare(cpus, &[], ranks), [0; 0]);
    }
    assert_eq!(spare(16, &Vec::from_iter(0..16), 2), [0; 0]);
}
