/* Stands in for the kernel's mlx5 driver and for the adapter, so that the real libibverbs and libmlx5 run with neither.
 * It is fitted to rdma-core 44. `make-mock` builds it, in the directory HOME.
 *
 * A request is carried out as it is posted, on the poster's core, with no system call. In the environment:
 *   MOCK_TEARS=1       the ends of a write land first, and the rest backwards
 *   MOCK_UNPLUGGED=F   there is no adapter while the file F exists, which must be given by its whole path */
#define _GNU_SOURCE
#include "fabric.h"
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <infiniband/mlx5dv.h>
#include <rdma/ib_user_verbs.h>
#include <rdma/mlx5-abi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

enum { ENDS = 2048, LONG_WRITE = 4096 };

/* A protection domain, with its one region, queue of completions and queue pair. Its place is the handle of each. */
static struct end {
    int is_used, has_failed;
    uint64_t address, length, access;
    struct mlx5_cqe64 *completions;
    uint32_t completions_size, completed;
    char *queue;
    uint32_t blocks, *doorbell, number;
    uint16_t done;
    struct shared_pair *peer;
    char *remote;
} ends[ENDS];
static struct end *latest;
static struct fabric *fabric;
static ino_t device;
static int tears;
static struct ibv_context *(*real_open_device)(struct ibv_device *);
static int (*real_post_send)(struct ibv_qp *, struct ibv_send_wr *, struct ibv_send_wr **);

__attribute__((constructor)) static void start(void) { real_open_device = dlvsym(RTLD_NEXT, "ibv_open_device", "IBVERBS_1.1"); }

char *getenv(const char *name) { return strcmp(name, "SYSFS_PATH") ? secure_getenv(name) : HOME "/sysfs"; }

static int is_adapter(const char *path) { return !strncmp(path, "/dev/infiniband/", 16); }

static int is_device(int file) {
    struct stat status;
    return !syscall(SYS_fstat, file, &status) && status.st_ino == device;
}

static void *map(const char *path, size_t length, off_t offset) {
    int file = syscall(SYS_open, path, O_RDWR | O_CLOEXEC);
    void *start = file < 0 ? MAP_FAILED : mmap(NULL, length, PROT_READ | PROT_WRITE, MAP_SHARED, file, offset);
    close(file);
    return start == MAP_FAILED ? NULL : start;
}

int open(const char *path, int flags, ...) {
    if (!is_adapter(path)) return syscall(SYS_open, path, flags, 0600);
    struct stat status;
    int file = memfd_create("mock-uverbs", MFD_CLOEXEC);
    if (ftruncate(file, 64 << 20) || syscall(SYS_fstat, file, &status)) return -1;
    device = status.st_ino, tears = !!getenv("MOCK_TEARS");
    return fabric || (fabric = map(HOME "/fabric", sizeof *fabric, 0)) ? file : -1;
}

int stat(const char *path, struct stat *status) {
    if (is_adapter(path) && getenv("MOCK_UNPLUGGED") && !access(getenv("MOCK_UNPLUGGED"), F_OK)) return errno = ENOENT, -1;
    return syscall(SYS_stat, is_adapter(path) ? "/dev/null" : path, status);
}

int fstat(int file, struct stat *status) {
    int result = syscall(SYS_fstat, file, status);
    if (!result && status->st_ino == device) status->st_mode = S_IFCHR, status->st_rdev = makedev(231, 192);
    return result;
}

/* Without netlink and ioctl, the library falls back to sysfs and to the commands that it writes. */
int socket(int family, int type, int protocol) {
    return family == AF_NETLINK ? (errno = EPROTONOSUPPORT, -1) : syscall(SYS_socket, family, type, protocol);
}

int ioctl(int file, unsigned long request, ...) { return errno = ENOTTY, -1; }

/* Finds the file behind the memory, by which another process can map it. */
static void find_file(struct shared_pair *it) {
    FILE *maps = fopen("/proc/self/maps", "re");
    unsigned long start, end, offset, inode = 0;
    for (char line[PATH_MAX]; fgets(line, sizeof line, maps); inode = 0)
        if (sscanf(line, "%lx-%lx %*s %lx %*s %lu", &start, &end, &offset, &inode) == 4 && it->address < end) break;
    fclose(maps);
    it->descriptor = -1, it->offset = offset + it->address - start;
    struct stat status;
    for (int file = 0; inode && it->descriptor < 0 && file < sysconf(_SC_OPEN_MAX); file++)
        if (!syscall(SYS_fstat, file, &status) && status.st_ino == inode && S_ISREG(status.st_mode)) it->descriptor = file;
}

static void create_pair(struct end *it) {
    it->number = fabric->made++ % (PAIRS - 1) + 1;
    struct shared_pair *shared = &fabric->pairs[it->number];
    *shared = (struct shared_pair){.pid = getpid(), .address = it->address, .length = it->length};
    if (it->access & IBV_ACCESS_REMOTE_WRITE) find_file(shared), shared->is_open = 1;
}

static void connect_pair(struct end *it, uint32_t number) {
    char path[64];
    struct shared_pair *peer = it->peer = &fabric->pairs[number % PAIRS];
    if (!peer->is_open) return;
    snprintf(path, sizeof path, "/proc/%d/fd/%d", peer->pid, peer->descriptor);
    it->remote = peer->descriptor < 0 ? (char *)peer->address : map(path, peer->length, peer->offset);
    peer->sender = getpid();
}

static void destroy_pair(struct end *it) {
    fabric->pairs[it->number].is_open = 0;
    if (it->remote && it->peer->descriptor >= 0) munmap(it->remote, it->length);
    it->queue = NULL;
}

ssize_t write(int file, const void *bytes, size_t size) {
    if (!is_device(file)) return syscall(SYS_write, file, bytes, size);
    const struct ib_uverbs_cmd_hdr *header = bytes;
    const void *body = header + 1;
    if (header->command & IB_USER_VERBS_CMD_FLAG_EXTENDED) return errno = EOPNOTSUPP, -1;
    void *reply = header->out_words ? memset(*(void **)body, 0, 4 * header->out_words) : NULL;
    switch (header->command) {
    case IB_USER_VERBS_CMD_GET_CONTEXT: {
        struct ib_uverbs_get_context_resp *core = reply;
        *core = (struct ib_uverbs_get_context_resp){.async_fd = fcntl(file, F_DUPFD_CLOEXEC, 0), .num_comp_vectors = 1};
        *(struct mlx5_ib_alloc_ucontext_resp *)(core + 1) = (struct mlx5_ib_alloc_ucontext_resp){
            .qp_tab_size = 1 << 16, .bf_reg_size = 512, .tot_bfregs = 16, .cache_line_size = 64, .max_sq_desc_sz = 512,
            .max_rq_desc_sz = 512, .max_send_wqebb = 1 << 15, .max_recv_wr = 1 << 15, .num_ports = 1};
        break;
    }
    case IB_USER_VERBS_CMD_QUERY_PORT:
        if (((struct ib_uverbs_query_port *)body)->port_num != 1) return errno = EINVAL, -1;
        *(struct ib_uverbs_query_port_resp *)reply = (struct ib_uverbs_query_port_resp){
            .state = IBV_PORT_ACTIVE, .lid = 1, .active_mtu = IBV_MTU_4096, .link_layer = IBV_LINK_LAYER_INFINIBAND};
        break;
    case IB_USER_VERBS_CMD_ALLOC_PD:
        for (latest = ends; latest->is_used;)
            if (++latest == ends + ENDS) return errno = ENOMEM, -1;
        *latest = (struct end){.is_used = 1};
        ((struct ib_uverbs_alloc_pd_resp *)reply)->pd_handle = latest - ends;
        break;
    case IB_USER_VERBS_CMD_REG_MR: {
        const struct ib_uverbs_reg_mr *core = body;
        latest->address = core->start, latest->length = core->length, latest->access = core->access_flags;
        break;
    }
    case IB_USER_VERBS_CMD_CREATE_CQ: {
        const struct ib_uverbs_create_cq *core = body;
        latest->completions = (void *)((struct mlx5_ib_create_cq *)(core + 1))->buf_addr;
        latest->completions_size = core->cqe + 1;
        *(struct ib_uverbs_create_cq_resp *)reply = (struct ib_uverbs_create_cq_resp){latest - ends, core->cqe};
        break;
    }
    case IB_USER_VERBS_CMD_CREATE_QP: {
        const struct ib_uverbs_create_qp *core = body;
        const struct mlx5_ib_create_qp *own = (void *)(core + 1);
        struct ib_uverbs_create_qp_resp *answer = reply;
        latest->queue = (char *)own->buf_addr, latest->blocks = own->sq_wqe_count, latest->doorbell = (void *)own->db_addr;
        create_pair(latest);
        *answer = (struct ib_uverbs_create_qp_resp){.qp_handle = latest - ends, .qpn = latest->number, .max_send_wr = core->max_send_wr,
                                                    .max_send_sge = 1, .max_inline_data = core->max_inline_data};
        /* A register for low latency, to which the library copies a short request whole. */
        ((struct mlx5_ib_create_qp_resp *)(answer + 1))->bfreg_index = 25;
        break;
    }
    case IB_USER_VERBS_CMD_MODIFY_QP: {
        const struct ib_uverbs_modify_qp *core = body;
        if (core->attr_mask & IBV_QP_DEST_QPN) connect_pair(&ends[core->qp_handle], core->dest_qp_num);
        break;
    }
    case IB_USER_VERBS_CMD_DESTROY_QP:
        destroy_pair(&ends[((struct ib_uverbs_destroy_qp *)body)->qp_handle]);
        break;
    case IB_USER_VERBS_CMD_DEALLOC_PD:
        ends[((struct ib_uverbs_dealloc_pd *)body)->pd_handle].is_used = 0;
    }
    return size;
}

static void place(char *to, const char *from, size_t size, struct shared_pair *peer) {
    int signal = size > LONG_WRITE && peer->raises ? atomic_exchange(&peer->raises, 0) : 0;
    int damages = size > 32 && peer->damages && atomic_exchange(&peer->damages, 0);
    if (!tears && !signal && !damages) return (void)memcpy(to, from, size);
    size_t edge = size < 32 ? 0 : 16;
    memcpy(to, from, edge), memcpy(to + size - edge, from + size - edge, edge);
    for (size_t at = size - edge; at-- > edge;) {
        ((volatile char *)to)[at] = from[at] ^ (damages && at == edge);
        if (!signal || at != size / 2) continue;
        fabric->raised_by[getpid() % RAISERS] = getpid();
        syscall(SYS_kill, getpid(), signal);
    }
}

/* Carries out the next request, and gives the syndrome of its failure, if any. */
static int carry_out(struct end *it, const char *request, int opcode) {
    const struct mlx5_wqe_data_seg *data = (void *)(request + 32);
    uint64_t offset = be64toh(((struct mlx5_wqe_raddr_seg *)(request + 16))->raddr) - it->peer->address;
    uint32_t size = be32toh(data->byte_count) & ~MLX5_INLINE_SEG;
    char *local = be32toh(data->byte_count) & MLX5_INLINE_SEG ? (char *)request + 36 : (char *)be64toh(data->addr);
    if (it->has_failed) return MLX5_CQE_SYNDROME_WR_FLUSH_ERR;
    if (!it->remote || !it->peer->is_open || it->peer->fails) return MLX5_CQE_SYNDROME_TRANSPORT_RETRY_EXC_ERR;
    if (offset > it->peer->length || size > it->peer->length - offset) return MLX5_CQE_SYNDROME_REMOTE_ACCESS_ERR;
    if (opcode == MLX5_OPCODE_RDMA_READ) memcpy(local, it->remote + offset, size);
    else place(it->remote + offset, local, size, it->peer);
    return 0;
}

static int post_send(struct ibv_qp *pair, struct ibv_send_wr *wanted, struct ibv_send_wr **refused) {
    int error = real_post_send(pair, wanted, refused);
    for (struct end *it = &ends[pair->handle]; it->done != (uint16_t)be32toh(it->doorbell[MLX5_SND_DBR]);) {
        _Alignas(64) char request[512];
        const struct mlx5_wqe_ctrl_seg *control = (void *)(it->queue + 64 * (it->done & (it->blocks - 1)));
        int blocks = ((be32toh(control->qpn_ds) & 63) + 3) / 4, opcode = be32toh(control->opmod_idx_opcode) & 255;
        for (int n = 0; n < blocks; n++) memcpy(request + 64 * n, it->queue + 64 * ((it->done + n) & (it->blocks - 1)), 64);
        int syndrome = carry_out(it, request, opcode);
        if (syndrome || control->fm_ce_se & MLX5_WQE_CTRL_CQ_UPDATE) {
            struct mlx5_cqe64 *entry = &it->completions[it->completed % it->completions_size];
            if (syndrome) ((struct mlx5_err_cqe *)entry)->syndrome = syndrome, it->has_failed = 1;
            entry->wqe_counter = htobe16(it->done);
            entry->sop_drop_qpn = htobe32(opcode << 24 | it->number);
            entry->op_own = (syndrome ? MLX5_CQE_REQ_ERR : MLX5_CQE_REQ) << 4 | (it->completed++ / it->completions_size & 1);
        }
        it->done += blocks;
    }
    return error;
}

struct ibv_context *ibv_open_device(struct ibv_device *which) {
    struct ibv_context *context = real_open_device(which);
    if (context) real_post_send = context->ops.post_send, context->ops.post_send = post_send;
    return context;
}
