/* Strikes a rank at a moment of its use of a lane that random faults seldom hit, or breaks its lanes' connections.
 *
 * usage: lane_faults PID read SIGNAL    signals it when it has read from a lane's socket, and still holds the lock
 *        lane_faults PID write SIGNAL   signals it when a lane's socket has taken only part of a write
 *        lane_faults PID reset          resets the connections of its lanes
 *        lane_faults PID damage         writes bytes into them that are no frame
 *        lane_faults PID fail           makes their queue pairs fail
 *
 * For a job over the mock of an adapter, FABRIC names the mock's file. `read` then strikes when it has just taken the lock, `write`
 * when half of a write has landed, and `damage` changes a bit of one write on each lane. */
#define _GNU_SOURCE
#include "verbs/fabric.h"
#include <fcntl.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

/* The descriptors that a rank keeps for lanes, and a length that reads of credit stay below. */
enum { FIRST_LANE = 960, LAST_LANE = 997, LONG_READ = 4096 };

static int pid;

static void require(int condition, const char *what) {
    if (!condition) perror(what), exit(1);
}

/* A copy of one of its descriptors if that is a socket, or else -1. */
static int borrow_socket(int number) {
    static int process;
    if (!process) process = syscall(SYS_pidfd_open, pid, 0);
    int copy = syscall(SYS_pidfd_getfd, process, number, 0), type;
    require(copy >= 0, "pidfd_getfd");
    if (!getsockopt(copy, SOL_SOCKET, SO_TYPE, &type, &(socklen_t){sizeof type})) return copy;
    close(copy);
    return -1;
}

static void peek(void *into, void *address, size_t bytes) {
    require(process_vm_readv(pid, &(struct iovec){into, bytes}, 1, &(struct iovec){address, bytes}, 1, 0) >= 0, "peek");
}

/* Makes the socket's buffer too small for a long write, and gives the length of this one. */
static long squeeze(int number, void *address) {
    int socket = borrow_socket(number);
    setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &(int){4096}, sizeof(int));
    close(socket);
    struct msghdr message;
    peek(&message, address, sizeof message);
    struct iovec slices[message.msg_iovlen];
    peek(slices, message.msg_iov, sizeof slices);
    long length = 0;
    for (size_t at = 0; at < message.msg_iovlen; at++) length += slices[at].iov_len;
    return length;
}

/* Leaves it at the end of the first such call that moves some bytes, but fewer than it was asked to. */
static void catch_in(unsigned long call) {
    require(!ptrace(PTRACE_SEIZE, pid, 0, PTRACE_O_TRACESYSGOOD) && !ptrace(PTRACE_INTERRUPT, pid, 0, 0), "ptrace");
    for (long asked = 0;;) {
        int status;
        require(waitpid(pid, &status, __WALL) == pid && WIFSTOPPED(status), "the rank has gone");
        struct __ptrace_syscall_info info;
        require(ptrace(PTRACE_GET_SYSCALL_INFO, pid, sizeof info, &info) > 0, "ptrace");
        if (info.op == PTRACE_SYSCALL_INFO_EXIT && info.exit.rval > 0 && info.exit.rval < asked) return;
        asked = 0;
        if (info.op == PTRACE_SYSCALL_INFO_ENTRY && info.entry.nr == call && info.entry.args[0] >= FIRST_LANE &&
            info.entry.args[0] <= LAST_LANE) {
            if (call == SYS_sendmsg) asked = squeeze(info.entry.args[0], (void *)info.entry.args[1]);
            else if (info.entry.args[2] > LONG_READ) asked = info.entry.args[2];
        }
        int is_signal = status >> 16 == 0 && WSTOPSIG(status) != (SIGTRAP | 0x80);
        ptrace(PTRACE_SYSCALL, pid, 0, is_signal ? WSTOPSIG(status) : 0);
    }
}

/* Leaves it just after it has taken the lock of a lane that it receives on. Behind the pages that it can only read, each line
 * begins with a flag, until the one that counts the turns at the lock. */
static void catch_with_lock(void) {
    enum { LINE = 128, WATCHES = 4, ON_WRITE_OF_8_BYTES = 9 };
    char line[512], access[8];
    snprintf(line, sizeof line, "/proc/%d/maps", pid);
    FILE *maps = fopen(line, "r");
    require(!ptrace(PTRACE_SEIZE, pid, 0, 0) && !ptrace(PTRACE_INTERRUPT, pid, 0, 0) && waitpid(pid, 0, __WALL) == pid, "ptrace");
    unsigned long locks[WATCHES], count = 0, control = 0, end, lock;
    while (count < WATCHES && fgets(line, sizeof line, maps)) {
        if (!strstr(line, "regrow-lane") || sscanf(line, "%*x-%lx %s", &end, access) != 2 || access[1] == 'w') continue;
        do peek(&lock, (void *)(end += LINE), sizeof lock); while (lock < 2 && end % 1024);
        require(!ptrace(PTRACE_POKEUSER, pid, offsetof(struct user, u_debugreg[count]), locks[count] = end), "a watch");
        control |= 1 << 2 * count | ON_WRITE_OF_8_BYTES << (16 + 4 * count);
        count++;
    }
    require(count && !ptrace(PTRACE_POKEUSER, pid, offsetof(struct user, u_debugreg[7]), control), "the watches");
    for (int status, signal = 0;;) {
        ptrace(PTRACE_CONT, pid, 0, signal);
        require(waitpid(pid, &status, __WALL) == pid && WIFSTOPPED(status), "the rank has gone");
        signal = status >> 16 || WSTOPSIG(status) == SIGTRAP ? 0 : WSTOPSIG(status);
        long hit = ptrace(PTRACE_PEEKUSER, pid, offsetof(struct user, u_debugreg[6]), 0) & 15;
        if (signal || status >> 16 || !hit) continue;
        /* An exchange that succeeds sets the zero flag, and leaves the even count that it found in rax. */
        struct user_regs_struct registers;
        ptrace(PTRACE_GETREGS, pid, 0, &registers);
        peek(&lock, (void *)locks[__builtin_ctz(hit)], sizeof lock);
        if (lock % 2 && lock == registers.rax + 1 && registers.eflags & 0x40) break;
    }
    ptrace(PTRACE_POKEUSER, pid, offsetof(struct user, u_debugreg[7]), 0);
}

/* Gives an order for each queue pair that it writes to. Unless that is to raise a signal, also for those of its machine. */
static int order(struct fabric *fabric, size_t field, int value) {
    static int daemon;
    char path[64];
    int given = 0;
    snprintf(path, sizeof path, "/proc/%d/stat", pid);
    require(daemon || fscanf(fopen(path, "r"), "%*d %*s %*c %d", &daemon) == 1, path);
    for (struct shared_pair *it = fabric->pairs; it < fabric->pairs + PAIRS && it <= fabric->pairs + fabric->made; it++)
        if (it->is_open && (it->sender == pid || (it->pid == daemon && field != offsetof(struct shared_pair, raises))))
            *(_Atomic int *)((char *)it + field) = value, given++;
    return given;
}

/* Gives -1 for a fault that is the same as over TCP. */
static int strike_over_verbs(char **argv) {
    struct fabric *fabric = mmap(NULL, sizeof *fabric, PROT_READ | PROT_WRITE, MAP_SHARED, open(getenv("FABRIC"), O_RDWR), 0);
    require(fabric != MAP_FAILED, "the fabric");
    if (!strcmp(argv[2], "damage")) return !order(fabric, offsetof(struct shared_pair, damages), 1);
    if (!strcmp(argv[2], "fail")) return !order(fabric, offsetof(struct shared_pair, fails), 1);
    if (strcmp(argv[2], "write")) return -1;
    for (fabric->raised_by[pid % RAISERS] = 0; fabric->raised_by[pid % RAISERS] != pid; usleep(1000))
        order(fabric, offsetof(struct shared_pair, raises), atoi(argv[3]));
    order(fabric, offsetof(struct shared_pair, raises), 0);
    return 0;
}

int main(int argc, char **argv) {
    if (argc < 3) return 2;
    pid = atoi(argv[1]);
    int code = getenv("FABRIC") ? strike_over_verbs(argv) : -1;
    if (code >= 0) return code;
    if (argc == 4) {
        if (getenv("FABRIC")) catch_with_lock();
        else catch_in(strcmp(argv[2], "read") ? SYS_sendmsg : SYS_recvfrom);
        /* It takes the signal before it runs another instruction of its own. */
        kill(pid, atoi(argv[3]));
        ptrace(PTRACE_DETACH, pid, 0, 0);
        return 0;
    }
    /* A header that promises 8 bytes for the first stream, and has the wrong checksum. */
    const char garbage[24] = {[8] = 8};
    int struck = 0;
    for (int number = FIRST_LANE, socket; number <= LAST_LANE; number++) {
        if ((socket = borrow_socket(number)) < 0) continue;
        if (strcmp(argv[2], "reset")) struck += send(socket, garbage, sizeof garbage, MSG_NOSIGNAL) > 0;
        else struck += !connect(socket, &(struct sockaddr){AF_UNSPEC}, sizeof(struct sockaddr));
    }
    require(struck, "no lane had a connection");
}
