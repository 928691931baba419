/* One thread waits for room in a pipe, and another on a socket with a timeout, while the main thread takes checkpoints.
 * It goes on until there is a file called `stop`. */
#include "testing.h"
#include <errno.h>
#include <pthread.h>
#include <stdatomic.h>
#include <sys/socket.h>

static int ends[2], sockets[2];
static char bytes[1 << 20];
static atomic_long written, timeouts, failures;

static void *write_all(void *unused) {
    written = write(ends[1], bytes, sizeof bytes);
    close(ends[1]);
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
    REQUIRE(pipe(ends) == 0 && socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) == 0, "it has no descriptors");
    setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){1, 500000}, sizeof(struct timeval));
    pthread_t writer, receiver;
    pthread_create(&writer, NULL, write_all, NULL);
    pthread_create(&receiver, NULL, receive, NULL);
    while (!is_told("stop") || timeouts < 2) usleep(5000);
    for (char piece[4096]; read(ends[0], piece, sizeof piece) > 0;) {}
    REQUIRE(written == sizeof bytes, "a write ended after %ld bytes", (long)written);
    REQUIRE(!failures, "a wait on a socket ended early");
    return pass("slow transfers");
}
