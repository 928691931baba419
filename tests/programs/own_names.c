/* Uses a name of its own in the way that its argument says. */
#define _GNU_SOURCE
#include "testing.h"
#include <arpa/inet.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <ifaddrs.h>
#include <netdb.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/wait.h>

static void await_go(void) {
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("waiting for go"), fflush(stdout);
    while (access("go", F_OK)) usleep(20000);
}

/* In a child. The kernel is told to give out the rank's first id next. */
static int starts_child_and_watches(int first) {
    char path[99], before[999] = "", after[999] = "";
    FILE *last = fopen("/proc/sys/kernel/ns_last_pid", "w");
    if (fprintf(last, "%d", first - 1) < 0 || fclose(last)) return 1;
    int child = fork();
    if (child == 0) _exit(0);
    if (waitpid(child, NULL, 0) == first) return 2;
    sprintf(path, "/proc/%d/status", first);
    int status = open(path, O_RDONLY);
    pread(status, before, 998, 0), kill(first, SIGWINCH), pread(status, after, 998, 0);
    return strcmp(before, after) ? 0 : 3;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "HOW");
    if (!strcmp(argv[1], "exe")) {
        static char shown[1 << 20], own[1 << 20];
        struct stat status;
        long len = read(open(argv[0], O_RDONLY), own, sizeof own);
        REQUIRE(read(open("/proc/self/exe", O_RDONLY), shown, sizeof shown) == len && !memcmp(shown, own, len), "/proc/self/exe has other bytes");
        REQUIRE(!stat("/proc/self/exe", &status) && status.st_size == len, "/proc/self/exe has another length");
        struct stat of_open;
        REQUIRE(!fstat(open("/proc/self/exe", O_RDONLY), &of_open) && of_open.st_ino == status.st_ino && of_open.st_size == len
                && !memcmp(&of_open.st_mtim, &status.st_mtim, sizeof status.st_mtim), "/proc/self/exe is another file when open");
        REQUIRE(realpath("/proc/self/exe", shown) && !strcmp(shown, realpath(argv[0], own)), "/proc/self/exe leads elsewhere");
    } else if (!strcmp(argv[1], "interfaces")) {
        struct ifaddrs *all;
        REQUIRE(!getifaddrs(&all), "it has no interfaces");
        for (struct ifaddrs *it = all; it; it = it->ifa_next)
            if (it->ifa_addr && it->ifa_addr->sa_family == AF_INET)
                printf("%s %s\n", it->ifa_name, inet_ntoa(((struct sockaddr_in *)it->ifa_addr)->sin_addr));
        freeifaddrs(all), fflush(stdout), await_go();
    } else if (!strcmp(argv[1], "cpu")) {
        cpu_set_t cpus;
        await_go();
        sched_getaffinity(0, sizeof cpus, &cpus);
        REQUIRE(CPU_ISSET(sched_getcpu(), &cpus), "it is on a CPU that it may not use");
    } else if (!strcmp(argv[1], "links")) {
        REQUIRE(!system("cc -shared -x c /dev/null -o one.so && ln one.so two.so"), "it has no library");
        REQUIRE(dlopen("./one.so", RTLD_NOW) == dlopen("./two.so", RTLD_NOW), "a library with two names was loaded twice");
    } else if (!strcmp(argv[1], "bind")) {
        char host[99];
        struct addrinfo *own;
        await_go();
        REQUIRE(!gethostname(host, 99) && !getaddrinfo(host, NULL, &(struct addrinfo){.ai_family = AF_INET}, &own), "no address");
        int server = socket(AF_INET, SOCK_STREAM, 0);
        struct sockaddr_in bound, foreign = {AF_INET, 0, {htonl(0xc0000263)}};
        REQUIRE(bind(server, (void *)&foreign, sizeof foreign), "it can bind to any computer's address");
        REQUIRE(!bind(server, own->ai_addr, own->ai_addrlen), "it cannot bind to its own name");
        listen(server, 1), getsockname(server, (void *)&bound, &(socklen_t){sizeof bound});
        ((struct sockaddr_in *)own->ai_addr)->sin_port = bound.sin_port;
        REQUIRE(!connect(socket(AF_INET, SOCK_STREAM, 0), own->ai_addr, own->ai_addrlen), "it cannot reach itself by name");
    } else {
        int first = getpid(), status = 0;
        sigset_t held;
        sigemptyset(&held), sigaddset(&held, SIGWINCH), sigprocmask(SIG_BLOCK, &held, NULL);
        await_go();
        if (rank == 2 && fork() == 0) _exit(starts_child_and_watches(first));
        REQUIRE(rank != 2 || (wait(&status) > 0 && status == 0), "its child has ended with %d", status >> 8);
    }
    MPI_Finalize();
}
