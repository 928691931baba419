/* Does what its argument says, prints `waiting`, and calls `MPI_Init` once there is a file called `go`. It then prints `joined`,
 * and ends once there is one called `stop`. Its last line has what it read, and the variable `GIVEN`. */
#include "testing.h"
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/shm.h>
#include <sys/syscall.h>
#include <sys/wait.h>

static atomic_int is_over;

static void await(const char *line, const char *name) {
    puts(line);
    fflush(stdout);
    while (access(name, F_OK) != 0) usleep(2000);
}

static long unseen(long number, const char *path, long mode) {
    __asm__ volatile(UNSEEN : "+a"(number) : "D"(path), "S"(mode) : "rcx", "r11", "memory");
    return number;
}

static void append(const char *name, long number) {
    int file = open(name, O_WRONLY | O_CREAT | O_APPEND, 0644);
    REQUIRE(dprintf(file, "%ld\n", number) > 0 && close(file) == 0, "%s cannot be written", name);
}

static void *count(void *unused) {
    for (long number = 0; !is_over; number++) append("numbers", number);
    return unused;
}

int main(int argc, char **argv) {
    char heard[8] = "";
    const char *mapped = NULL;
    pthread_t counter;
    if (argc != 2) return 2;
    const char *how = argv[1];
    if (!strcmp(how, "appending")) append("log", 1);
    if (!strcmp(how, "reading")) REQUIRE(read(0, heard, 4) == 4, "stdin is empty");
    if (!strcmp(how, "mapping")) mapped = mmap(NULL, 4, PROT_READ, MAP_SHARED, open("input", O_RDONLY), 0);
    if (!strcmp(how, "boasting")) printf("process %d\n", getpid());
    if (!strcmp(how, "commanding")) REQUIRE(system("echo 1 >>log") == 0, "the command has failed");
    if (!strcmp(how, "turning")) append("log", 1), execl(argv[0], argv[0], "turned", NULL);
    if (!strcmp(how, "asking")) append("log", 1);
    if (!strncmp(how, "asking", 6)) REQUIRE(system("uname -p >/dev/null") == 0, "the command has failed");
    if (!strcmp(how, "asking-first")) append("log", 1);
    if (!strcmp(how, "asking") || !strcmp(how, "turned")) prctl(PR_SET_NAME, "waiting");
    if (!strcmp(how, "probing") || !strcmp(how, "disclosing")) {
        int id = shmget(IPC_PRIVATE, 4096, 0600);
        char *memory = strcpy(shmat(id, NULL, 0), "own");
        if (!strcmp(how, "disclosing")) append("id", id);
        strcpy(heard, shmat(id, memory, SHM_REMAP)), shmctl(id, IPC_RMID, NULL), shmdt(memory);
    }
    if (!strcmp(how, "forking") && fork()) return wait(NULL) < 0;
    if (!strcmp(how, "counting")) pthread_create(&counter, NULL, count, NULL);
    await("waiting", "go");
    start(&argc, &argv, 1, "HOW");
    if (!strcmp(how, "counting")) usleep(50000), is_over = 1, pthread_join(counter, NULL);
    /* Only a second incarnation finds `slow`, which nothing records, and waits until that has gone. */
    while (mapped && unseen(SYS_access, "slow", F_OK) == 0) unseen(SYS_mkdir, "restored", 0755), usleep(2000);
    if (mapped) memcpy(heard, mapped, 4);
    await("joined", "stop");
    if (!strcmp(how, "late")) REQUIRE(read(0, heard, 4) == 4, "stdin is empty");
    printf("heard %s given %s\n", strtok(heard, "\n") ?: "nothing", getenv("GIVEN") ?: "nothing");
    MPI_Finalize();
}
