/* Makes files under `out`, and says `ready`. Once there is a file called `go` it changes them in every way, itself
 * and through children, and says `changed`. It ends once there is a file called `stop`, but rank 0's neighbour ends
 * early. With a file called `unseen` it runs a program that cannot be watched.
 * Most changes fail, or give other bytes, if they meet a file from their future. */
#include "testing.h"
#include <errno.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>

#define DO(call) REQUIRE((call) >= 0, "%s: %s", #call, strerror(errno))
#define RUN(command) REQUIRE(system(command) == 0, "%s failed", command)
#define LARGE (3 << 20)

static unsigned char bytes[LARGE];

static int make(const char *name, size_t size) {
    int file = open(name, O_RDWR | O_CREAT | O_EXCL, 0666);
    fill(bytes, size, size + rank);
    DO(file);
    DO(write(file, bytes, size));
    return file;
}

static void increment(int file, off_t at) {
    uint64_t value;
    DO(pread(file, &value, sizeof value, at));
    value = mix(value, rank);
    DO(pwrite(file, &value, sizeof value, at));
}

static void await(const char *word, const char *name) {
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts(word), fflush(stdout);
    while (access(name, F_OK) != 0) usleep(5000);
}

/* Each rank in turn works on the same bytes. */
static void take_turns(const char *name) {
    for (int turn = 0; turn < size; turn++) {
        if (turn == rank) {
            int file = open(name, O_RDWR);
            increment(file, 0);
            DO(close(file));
        }
        MPI_Barrier(MPI_COMM_WORLD);
    }
}

static void change_through_a_mapping(void) {
    int file = open("mapped", O_RDWR);
    uint64_t *words = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    words[7]++;
    DO(munmap(words, 4096));
    DO(close(file));
}

static void change_through_children(void) {
    RUN("mv moved moved.old && cp copied moved && echo again >>moved.old && sed -i s/a/aa/ edited && "
        "mv packed packing && gzip -n packing && rm -r tree && mkdir tree");
    FILE *to = popen("cat >>piped", "w");
    REQUIRE(fputs("again\n", to) >= 0 && pclose(to) == 0, "nothing went to a child");
    if (rank == 0) RUN("python3 -c 'import subprocess; subprocess.run([\"truncate\", \"-s-1\", \"copied\"], check=True)'");
    RUN("test ! -e ../../unseen || env -u LD_PRELOAD true");
    int status;
    if (fork() == 0) _exit(unlink("forked"));
    REQUIRE(wait(&status) > 0 && status == 0, "a child could not delete a file");
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    char top[4096], own[16], go[4200], stop[4200];
    REQUIRE(getcwd(top, sizeof top), "no working directory");
    sprintf(own, "out/%d", rank), sprintf(go, "%s/go", top), sprintf(stop, "%s/stop", top);
    mkdir("out", 0777);
    MPI_File together;
    MPI_File_open(MPI_COMM_WORLD, "out/together", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &together);
    MPI_File_write_at_all(together, 4 * rank, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
    if (rank == 0) DO(close(make("out/turns", 8)));
    DO(mkdir(own, 0777));
    DO(chdir(own));
    DO(mkdir("restart", 0777));
    int history = make("history", LARGE), rotated = make("log", 100), scratch = make("scratch", 100);
    int inside = make("restart/state", 100);
    const char *closed[] = {"input", "latest", "finished", "mapped", "moved", "copied", "packed", "forked"};
    for (size_t index = 0; index < sizeof closed / sizeof *closed; index++) DO(close(make(closed[index], 5000)));
    RUN("echo a >edited && echo a >piped && mkdir -p tree/deep && echo a >tree/deep/leaf");
    await("ready", go);

    increment(history, 0), increment(history, LARGE - 8);
    DO(write(history, "more", 4));
    DO(rename("log", "log.1"));
    DO(write(rotated, "rotated", 7));
    increment(rotated, 0);
    DO(close(make("log", 10)));
    DO(unlink("scratch"));
    increment(scratch, 0);
    DO(pread(scratch, bytes, 100, 0));
    DO(write(history, bytes, 100));
    DO(rename("restart", "restart.old"));
    DO(mkdir("restart", 0777));
    DO(close(make("restart/state", 200)));
    increment(inside, 8);
    int input = open("input", O_RDONLY), latest = open("latest", O_RDONLY);
    DO(read(input, bytes, 50) + read(latest, bytes + 50, 50) - 100);
    DO(close(input) | close(latest) | unlink("input"));
    latest = open("latest", O_WRONLY | O_TRUNC);
    DO(write(latest, bytes, 100));
    DO(chmod("finished", 0444));
    change_through_a_mapping();
    change_through_children();
    take_turns("../turns");
    int value;
    MPI_File_read_at_all(together, 4 * along(1), &value, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    value += 100;
    MPI_File_write_at_all(together, 4 * rank, &value, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_close(&together);
    /* This waits for all ranks, so one can end early only after it. */
    MPI_Finalize();
    if (rank == 0) puts("changed"), fflush(stdout);
    while (access(rank == 1 ? go : stop, F_OK) != 0) usleep(5000);
}
