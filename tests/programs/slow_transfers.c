/* Threads wait for room in pipes and a socket, and on sockets with a timeout, while the main thread takes checkpoints.
 * It goes on until there is a file called `stop`. */
#include "testing.h"
#include <errno.h>
#include <pthread.h>
#include <stdatomic.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/un.h>

enum { WRITE, WRITEV, SENDMSG, WAYS };
static int ends[WAYS][2], sockets[2];
static unsigned char bytes[4 << 20], received[sizeof bytes + 1];
static atomic_long written[WAYS], timeouts, refusals, failures;
static const struct timeval TIMEOUT = {1, 500000};
static struct sockaddr_un address;
static socklen_t address_length = sizeof address;

static void *write_all(void *argument) {
    long way = (long)argument, half = sizeof bytes / 2;
    struct iovec pieces[] = {{bytes, 10}, {bytes + 10, half - 10}, {bytes, 0}, {bytes + half, half}};
    written[way] = way == WRITE    ? write(ends[way][1], bytes, sizeof bytes)
                   : way == WRITEV ? writev(ends[way][1], pieces, 4)
                                   : sendmsg(ends[way][1], &(struct msghdr){.msg_iov = pieces, .msg_iovlen = 4}, 0);
    close(ends[way][1]);
    return NULL;
}

/* Nobody accepts, so the listener's queue is soon full. */
static void *keep_connecting(void *unused) {
    for (;;) {
        int client = socket(AF_UNIX, SOCK_STREAM, 0);
        setsockopt(client, SOL_SOCKET, SO_SNDTIMEO, &TIMEOUT, sizeof TIMEOUT);
        if (connect(client, (struct sockaddr *)&address, address_length)) failures += errno != EAGAIN, refusals++;
        close(client);
    }
    return unused;
}

/* The timeout is longer than the time between checkpoints, so one that began afresh at each would never strike. */
static void *receive(void *unused) {
    for (char byte;; timeouts++)
        failures += (timeouts % 2 ? read(sockets[0], &byte, 1) : recv(sockets[0], &byte, 1, 0)) != -1 || errno != EAGAIN;
    return unused;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    REQUIRE(pipe(ends[WRITE]) == 0 && pipe(ends[WRITEV]) == 0 && socketpair(AF_UNIX, SOCK_STREAM, 0, ends[SENDMSG]) == 0 &&
                socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) == 0, "it has no descriptors");
    setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &TIMEOUT, sizeof TIMEOUT);
    int listener = socket(AF_UNIX, SOCK_STREAM, 0);
    REQUIRE(bind(listener, &(struct sockaddr){AF_UNIX}, sizeof(sa_family_t)) == 0 && listen(listener, 0) == 0, "it cannot listen");
    getsockname(listener, (struct sockaddr *)&address, &address_length);
    fill(bytes, sizeof bytes, 1);
    pthread_t writers[WAYS], other;
    for (long way = 0; way < WAYS; way++) pthread_create(&writers[way], NULL, write_all, (void *)way);
    pthread_create(&other, NULL, receive, NULL);
    pthread_create(&other, NULL, keep_connecting, NULL);
    while (!is_told("stop") || timeouts < 2 || refusals < 2) usleep(5000);
    for (int way = 0; way < WAYS; way++) {
        long got = 0;
        for (long piece; (piece = read(ends[way][0], received + got, sizeof received - got)) > 0;) got += piece;
        REQUIRE(written[way] == sizeof bytes, "write %d ended after %ld bytes", way, (long)written[way]);
        REQUIRE(got == sizeof bytes && !memcmp(bytes, received, got), "write %d moved other bytes", way);
    }
    REQUIRE(!failures, "a wait on a socket ended early");
    return pass("slow transfers");
}
