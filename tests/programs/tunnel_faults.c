/* Does what lane_faults.c does, with the same arguments, to a rank whose lanes have tunnels in place of sockets.
 *
 * Those take no system call, so the rank is caught by a hardware watchpoint on a tunnel's position. */
#define _GNU_SOURCE
#include <signal.h>
#include <stdatomic.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

enum { FIRST_LANE = 960, LANES = 38, CAPACITY = 256 << 10, CLOSED = 2, SQUEEZED = 1000 };

typedef struct {
    _Alignas(128) atomic_ulong written, read;
} Positions;

/* As in crates/shm/src/lane/tunnel. */
typedef struct {
    Positions outward, inward;
    atomic_ulong state;
    _Alignas(4096) char doorbells[8192], outward_bytes[CAPACITY], inward_bytes[CAPACITY];
} Tunnel;

static Tunnel *const IN_RANK = (Tunnel *)(0x2380ul << 32);

static int pid;
static Tunnel *tunnels[LANES];

#define REQUIRE(condition) if (!(condition)) perror(#condition), exit(1)

static void borrow_tunnels(void) {
    int process = syscall(SYS_pidfd_open, pid, 0);
    for (int slot = 0; slot < LANES; slot++) {
        if (tunnels[slot]) munmap(tunnels[slot], sizeof(Tunnel));
        int copy = syscall(SYS_pidfd_getfd, process, FIRST_LANE + slot, 0);
        REQUIRE(copy >= 0);
        tunnels[slot] = mmap(0, sizeof(Tunnel), PROT_READ | PROT_WRITE, MAP_SHARED, copy, 0);
        if (tunnels[slot] == MAP_FAILED) tunnels[slot] = 0;
        close(copy);
    }
    close(process);
}

static void watch(atomic_ulong *word) {
    enum { WRITES_OF_8_BYTES = 0x90001 };
    REQUIRE(!word || !ptrace(PTRACE_POKEUSER, pid, offsetof(struct user, u_debugreg[0]), word));
    REQUIRE(!ptrace(PTRACE_POKEUSER, pid, offsetof(struct user, u_debugreg[7]), word ? WRITES_OF_8_BYTES : 0));
}

static void interrupt(int number) {
    (void)number;
    ptrace(PTRACE_INTERRUPT, pid, 0, 0);
}

/* Waits until it stops, and says whether the watchpoint has stopped it. */
static int is_caught(void) {
    for (int status;; ptrace(PTRACE_CONT, pid, 0, WSTOPSIG(status))) {
        REQUIRE(waitpid(pid, &status, __WALL) == pid && WIFSTOPPED(status));
        if (WSTOPSIG(status) == SIGTRAP) return status >> 16 == 0;
    }
}

/* Lets it run until it has used that tunnel, or for a moment. Says whether it is now where it was to be caught. */
static int catch_at(int slot, int is_write) {
    Tunnel *tunnel = tunnels[slot];
    if (!tunnel || tunnel->state & CLOSED) return 0;
    unsigned long written = tunnel->outward.written, taken = tunnel->inward.read, drained = written;
    if (is_write ? written <= taken : taken <= written) return 0;
    unsigned long nearly_full = written - CAPACITY + SQUEEZED;
    if (is_write && !atomic_compare_exchange_strong(&tunnel->outward.read, &drained, nearly_full)) return 0;
    watch(is_write ? &IN_RANK[slot].outward.written : &IN_RANK[slot].inward.read);
    ptrace(PTRACE_CONT, pid, 0, 0);
    int has_hit = is_caught();
    if (!is_write) return has_hit && tunnel->inward.read != taken;
    atomic_compare_exchange_strong(&tunnel->outward.read, &nearly_full, written);
    return has_hit && tunnel->outward.written == written + SQUEEZED;
}

static void catch_in(int is_write) {
    REQUIRE(!ptrace(PTRACE_SEIZE, pid, 0, 0));
    signal(SIGALRM, interrupt);
    for (ualarm(1, 100000);; ptrace(PTRACE_CONT, pid, 0, 0)) {
        is_caught();
        borrow_tunnels();
        int slot = 0;
        while (slot < LANES && !catch_at(slot, is_write)) slot++;
        watch(0);
        if (slot < LANES) return;
    }
}

/* Returns once the proxy has sent bytes that are no frame. The rank may write over them first. */
static void damage(Tunnel *tunnel) {
    const char garbage[24] = {[8] = 8};
    while (!(tunnel->state & CLOSED)) {
        unsigned long start = tunnel->outward.written, end = start + sizeof garbage;
        char *place = tunnel->outward_bytes + start % CAPACITY;
        memcpy(place, garbage, sizeof garbage);
        if (!atomic_compare_exchange_strong(&tunnel->outward.written, &start, end)) continue;
        while (tunnel->outward.read < end && !(tunnel->state & CLOSED)) usleep(100);
        if (!memcmp(place, garbage, sizeof garbage)) return;
    }
}

int main(int argc, char **argv) {
    REQUIRE(argc >= 3 && (pid = atoi(argv[1])));
    if (argc == 4) {
        catch_in(!strcmp(argv[2], "write"));
        REQUIRE(!kill(pid, atoi(argv[3])));
        ptrace(PTRACE_DETACH, pid, 0, 0);
        return 0;
    }
    int struck = 0;
    borrow_tunnels();
    for (int slot = 0; slot < LANES; slot++) {
        if (!tunnels[slot]) continue;
        if (strcmp(argv[2], "reset")) damage(tunnels[slot]);
        else tunnels[slot]->state |= CLOSED;
        struck++;
    }
    REQUIRE(struck);
}
