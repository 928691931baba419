/* Once there is a file called `go`, it opens `count` and writes to it. Meanwhile a second thread plays the kernel, and
 * fails the first look at a file with EIO, as a file server may. It then makes `ready`, and waits for `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <stddef.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

static _Atomic int listener = -1, failures = 1;

static void *play_kernel(void *unused) {
    while (listener < 0) usleep(1000);
    for (;;) {
        struct seccomp_notif call = {0};
        if (ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) < 0) continue;
        struct seccomp_notif_resp answer = {.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
        if (failures > 0) failures--, answer.flags = 0, answer.error = -EIO;
        ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &answer);
    }
    return unused;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "truncate|replace|update");
    int updates = !strcmp(argv[1], "update");
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, updates ? SYS_statx : SYS_newfstatat, 1, 0),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
    };
    while (access("go", F_OK) != 0) usleep(2000);
    pthread_t thread;
    pthread_create(&thread, NULL, play_kernel, NULL);
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    listener = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &(struct sock_fprog){4, rules});
    REQUIRE(listener >= 0, "there is no filter: %s", strerror(errno));
    int file = open("count", O_WRONLY | (updates ? 0 : O_TRUNC) | (strcmp(argv[1], "replace") ? 0 : O_CREAT), 0666);
    REQUIRE(write(file, "new", 3) == 3 && close(file) == 0 && failures == 0, "the file cannot be written");
    close(open("ready", O_WRONLY | O_CREAT, 0666));
    while (access("stop", F_OK) != 0) usleep(2000);
    MPI_Finalize();
}
