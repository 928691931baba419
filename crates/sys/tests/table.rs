//! Every call has a line in the table, or a reason for having none.

use regrow_sys::table::is_watched;
use std::collections::BTreeMap;

/// The calls that go straight to the kernel, each after the reason.
const UNWATCHED: [(&str, &str); 9] = [
    (
        "it concerns only the process's own memory",
        "brk mincore munlock munlockall mbind set_mempolicy get_mempolicy set_mempolicy_home_node membarrier \
         pkey_alloc pkey_free map_shadow_stack mseal process_madvise",
    ),
    (
        "it concerns only the state of the process or a thread",
        "rt_sigreturn sched_yield exit restart_syscall alarm setitimer timer_getoverrun timer_delete umask \
         personality prctl arch_prctl modify_ldt set_thread_area get_thread_area set_tid_address set_robust_list rseq \
         futex_waitv futex_wake futex_wait futex_requeue sched_get_priority_max sched_get_priority_min seccomp \
         landlock_create_ruleset landlock_add_rule landlock_restrict_self lsm_get_self_attr lsm_set_self_attr \
         lsm_list_modules uretprobe uprobe",
    ),
    (
        "every machine has the same user",
        "getuid geteuid getgid getegid getresuid getresgid getgroups capget capset setuid setgid setreuid setregid \
         setresuid setresgid setfsuid setfsgid setgroups add_key request_key keyctl",
    ),
    ("it changes no file's contents", "sync syncfs msync cachestat name_to_handle_at"),
    (
        "it needs or makes a descriptor that no checkpoint brings back",
        "socket listen shutdown getsockname getpeername getsockopt epoll_create epoll_create1 timerfd_create inotify_init \
         inotify_init1 inotify_add_watch inotify_rm_watch fanotify_init fanotify_mark userfaultfd memfd_secret bpf \
         pidfd_getfd process_mrelease",
    ),
    (
        "nothing passes without a call that is watched or refused",
        "shmctl shmdt semget msgget msgctl mq_unlink mq_timedsend mq_timedreceive mq_notify mq_getsetattr \
         io_destroy io_getevents io_pgetevents io_submit io_cancel io_uring_enter io_uring_register",
    ),
    ("it describes the present machine, as `/sys` does", "getcpu ustat sysfs syslog statmount listmount"),
    (
        "it is for administrators and container runtimes",
        "ptrace vhangup pivot_root chroot acct settimeofday clock_settime mount umount2 swapon swapoff reboot sethostname \
         setdomainname iopl ioperm init_module finit_module delete_module quotactl quotactl_fd kexec_load kexec_file_load \
         unshare setns open_tree move_mount fsopen fsconfig fsmount fspick mount_setattr",
    ),
    (
        "the kernel no longer has it",
        "uselib _sysctl create_module get_kernel_syms query_module nfsservctl getpmsg putpmsg afs_syscall tuxcall security \
         lookup_dcookie epoll_ctl_old epoll_wait_old vserver",
    ),
];

#[test]
fn every_call_in_the_kernels_table_is_watched_or_has_a_reason_not_to_be() {
    let header = ["/usr/include/x86_64-linux-gnu/asm/unistd_64.h", "/usr/include/asm/unistd_64.h"];
    let header =
        header.iter().find_map(|path| std::fs::read_to_string(path).ok()).expect("the kernel's headers");
    let calls = header.lines().filter_map(|line| line.strip_prefix("#define __NR_")?.split_once(' '));
    let calls = BTreeMap::from_iter(calls.map(|(name, number)| (name, number.parse().unwrap())));
    assert!(calls.len() > 350, "only {} calls were found", calls.len());
    let has_reason = |name| UNWATCHED.iter().any(|(_, names)| names.split_whitespace().any(|it| it == name));
    let undecided =
        Vec::from_iter(calls.iter().filter(|&(&name, &number)| is_watched(number) == has_reason(name)));
    assert!(undecided.is_empty(), "these are neither watched nor exempt, or both: {undecided:?}");
}
