/* What a libfabric endpoint brings into a rank, and what a frozen peer does to it. See journal/libfabric.md.
 *
 *   mpicc.mpich -O2 endpoint_in_rank.c -ldl; FI_PROVIDER=shm mpiexec -n 3 ./a.out [FREEZES]
 *
 * Rank 0 counts what opening the endpoint adds, and times a ping-pong of 1 KiB with rank 1. Then rank 2 floods it, and is
 * frozen again and again. A freeze counts if rank 0's next call into the provider has not returned after half a second. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <glob.h>
#include <malloc.h>
#include <mpi.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_domain.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define REQUIRE(call) if (call) fprintf(stderr, "%s failed\n", #call), exit(1)

static struct fid_ep *endpoint;
static struct fid_av *peers;
static struct fid_cq *queue;
static char in[1024], out[1024];
static int pids[3];
static volatile sig_atomic_t blocked;

static size_t count(const char *pattern) {
    glob_t found;
    return glob(pattern, 0, 0, &found) ? 0 : found.gl_pathc;
}

static void take_stock(const char *when) {
    int handlers = 0;
    struct sigaction action;
    for (int number = 1; number < 32; number++) handlers += !sigaction(number, 0, &action) && (size_t)action.sa_handler > 1;
    printf("%s: %zu mappings of files, %zu descriptors, %zu threads, %d signal handlers, %zu KiB from malloc\n", when,
           count("/proc/self/map_files/*"), count("/proc/self/fd/*"), count("/proc/self/task/*"), handlers,
           (mallinfo2().uordblks + mallinfo2().hblkhd) >> 10);
}

static void open_endpoint(void) {
    void *library = dlopen("libfabric.so.1", RTLD_NOW);
    REQUIRE(!library);
#define LOADED(name) ((typeof(&name))dlsym(library, #name))
    struct fi_info *hints = LOADED(fi_dupinfo)(0), *info;
    struct fid_fabric *fabric;
    struct fid_domain *domain;
    hints->caps = FI_MSG, hints->ep_attr->type = FI_EP_RDM;
    REQUIRE(LOADED(fi_getinfo)(FI_VERSION(1, 9), 0, 0, 0, hints, &info));
    REQUIRE(LOADED(fi_fabric)(info->fabric_attr, &fabric, 0) || fi_domain(fabric, info, &domain, 0));
    REQUIRE(fi_av_open(domain, &(struct fi_av_attr){.type = FI_AV_TABLE}, &peers, 0));
    REQUIRE(fi_cq_open(domain, &(struct fi_cq_attr){.format = FI_CQ_FORMAT_CONTEXT}, &queue, 0));
    REQUIRE(fi_endpoint(domain, info, &endpoint, 0) || fi_ep_bind(endpoint, &peers->fid, 0));
    REQUIRE(fi_ep_bind(endpoint, &queue->fid, FI_SEND | FI_RECV) || fi_enable(endpoint));
    REQUIRE(fi_recv(endpoint, in, sizeof in, 0, FI_ADDR_UNSPEC, in));
}

static int has_received(void) {
    void *context;
    if (fi_cq_read(queue, &context, 1) != 1 || context != in) return 0;
    return !fi_recv(endpoint, in, sizeof in, 0, FI_ADDR_UNSPEC, in);
}

static void send_to(int rank) {
    while (fi_send(endpoint, out, sizeof out, 0, rank, out)) has_received();
}

static void thaw(int number) {
    blocked += number == SIGALRM;
    kill(pids[2], SIGCONT);
}

int main(int argc, char **argv) {
    enum { TRIPS = 20000 };
    int rank, freezes = argc > 1 ? atoi(argv[1]) : 0;
    char name[256] = "", names[3][256];
    setlinebuf(stdout);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (!rank) take_stock("before");
    open_endpoint();
    REQUIRE(fi_getname(&endpoint->fid, name, &(size_t){sizeof name}));
    MPI_Allgather(name, sizeof name, MPI_CHAR, names, sizeof name, MPI_CHAR, MPI_COMM_WORLD);
    MPI_Allgather(&(int){getpid()}, 1, MPI_INT, pids, 1, MPI_INT, MPI_COMM_WORLD);
    for (int peer = 0; peer < 3; peer++) REQUIRE(fi_av_insert(peers, names[peer], 1, &(fi_addr_t){0}, 0, 0) != 1);

    double least = 1;
    for (int trip = 0; rank < 2 && trip < TRIPS; trip += 100) {
        double began = MPI_Wtime();
        for (int half = 0; half < 200; half++)
            if (half % 2 == rank) send_to(!rank);
            else while (!has_received()) {}
        double took = (MPI_Wtime() - began) / 200;
        if (took < least) least = took;
    }
    if (!rank) take_stock("after"), printf("one way, best hundred: %.1f us\n", least * 1e6);
    MPI_Barrier(MPI_COMM_WORLD);
    if (!freezes) return MPI_Finalize();

    while (rank == 1) pause();
    while (rank == 2) send_to(0), has_received();
    signal(SIGALRM, thaw);
    for (int freeze = 0; freeze < freezes; freeze++) {
        for (int received = 0; received < 5000;) received += has_received();
        ualarm(500000, 0);
        kill(pids[2], SIGSTOP);
        for (double until = MPI_Wtime() + 0.02; MPI_Wtime() < until;) has_received();
        ualarm(0, 0);
        thaw(0);
    }
    printf("%d of %d freezes of a peer blocked this rank\n", blocked, freezes);
    MPI_Abort(MPI_COMM_WORLD, 0);
}
