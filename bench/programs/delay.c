/* Lets each packet in a netfilter queue go on after a fixed time. `bench/delayed` runs it.
 *
 * It never sleeps, since being woken would add a delay of its own. Its child goes on in the background, and is named on stdout.
 */
#include <arpa/inet.h>
#include <libnetfilter_queue/libnetfilter_queue.h>
#include <linux/netfilter.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { MOST_PACKETS = 1 << 16 };

static struct {
    uint32_t id;
    double due;
} packets[MOST_PACKETS];
static unsigned arrived, released;
static double delay;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static int hold(struct nfq_q_handle *queue, struct nfgenmsg *message, struct nfq_data *packet, void *unused) {
    packets[arrived % MOST_PACKETS].id = ntohl(nfq_get_msg_packet_hdr(packet)->packet_id);
    packets[arrived++ % MOST_PACKETS].due = now() + delay;
    return 0;
}

int main(int argc, char **argv) {
    if (argc != 3) return fputs("usage: delay QUEUE MICROSECONDS\n", stderr), 2;
    delay = atof(argv[2]) / 1e6;
    struct nfq_handle *handle = nfq_open();
    struct nfq_q_handle *queue = handle ? nfq_create_queue(handle, atoi(argv[1]), hold, NULL) : NULL;
    if (!queue || nfq_set_mode(queue, NFQNL_COPY_META, 0) < 0 || nfq_set_queue_maxlen(queue, MOST_PACKETS) < 0 ||
        nfq_set_queue_flags(queue, NFQA_CFG_F_GSO, NFQA_CFG_F_GSO) < 0)
        return perror("delay: no netfilter queue"), 1;
    nfnl_rcvbufsiz(nfq_nfnlh(handle), 16 << 20);
    pid_t child = fork();
    if (child) return child < 0 || printf("%d\n", child) < 0;
    fclose(stdout);

    for (char message[4096];;) {
        for (int len; (len = recv(nfq_fd(handle), message, sizeof message, MSG_DONTWAIT)) > 0;)
            nfq_handle_packet(handle, message, len);
        if (released != arrived && packets[released % MOST_PACKETS].due <= now())
            nfq_set_verdict(queue, packets[released++ % MOST_PACKETS].id, NF_ACCEPT, 0, NULL);
    }
}
