/* Has the kernel kill a process inside the very call in which it next changes a directory. So the change
 * is made, and the process never learns of it. Random kills seldom hit that moment.
 *
 * usage: ambush PID DIRECTORY create|write|rename|delete    It returns once the process has gone. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(int argc, char **argv) {
    if (argc != 4) return 2;
    int pid = atoi(argv[1]), directory = open(argv[2], O_RDONLY), kind = argv[3][0];
    int event = kind == 'c' ? DN_CREATE : kind == 'w' ? DN_MODIFY : kind == 'r' ? DN_RENAME : DN_DELETE;
    struct pollfd ended = {.fd = syscall(SYS_pidfd_open, pid, 0), .events = POLLIN};
    if (ended.fd < 0 || fcntl(directory, F_SETOWN, pid) || fcntl(directory, F_SETSIG, SIGKILL) ||
        fcntl(directory, F_NOTIFY, event)) {
        perror("ambush");
        return 1;
    }
    return poll(&ended, 1, -1) != 1;
}
