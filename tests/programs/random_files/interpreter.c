/* Runs a script of file calls and messages, and prints what each call returned. tests/src/random_files writes the scripts.
 *
 * usage: interpreter SCRIPT DIRECTORY          as a rank of an MPI job
 *        interpreter SCRIPT DIRECTORY RANKS    without MPI: one process for each rank, and one line at a time
 *
 * A line is NUMBER RANK PROGRAM MUST_SUCCEED CALL ARGUMENTS..., divided by tabs. Each program has a directory, descriptors,
 * a working directory and a umask of its own, so that many can be under way in one job. Program -1 orders the ranks. */
#define _GNU_SOURCE
#include "../testing.h"

#include "arguments.h"
#include "calls.h"
#include "gate.h"
#include "ordering.h"

#include <sys/wait.h>

enum { MOST_RANKS = 16 };

static char top[PATH_MAX];
/* The word before the call, if a child is to make that. */
static const char *maker;
static int batons[MOST_RANKS][2];

static char *read_script(const char *path) {
    FILE *file = fopen(path, "r");
    char *text = NULL;
    REQUIRE(file && getdelim(&text, &(size_t){0}, 0, file) > 0, "cannot read %s", path);
    fclose(file);
    return text;
}

/* A process has one working directory, so a program that has left its root keeps a descriptor for where it is. */
static void enter(int number) {
    static struct program *programs[MOST_PROGRAMS];
    REQUIRE(number < MOST_PROGRAMS, "there are too many programs");
    if (current && current == programs[number]) return;
    if (current && current->has_moved) {
        if (current->directory) close(current->directory);
        current->directory = open(".", O_PATH);
        current->has_moved = 0;
    }
    if (!programs[number]) {
        programs[number] = calloc(1, sizeof *current);
        programs[number]->umask = 022;
        REQUIRE(asprintf(&programs[number]->root, "%s/p%d", top, number) > 0, "no memory");
    }
    current = programs[number];
    umask(current->umask);
    if (current->directory ? fchdir(current->directory) : chdir(current->root)) {
        note(" cannot enter its directory: %m;");
        current->is_lost = 1;
    }
}

/* Its exit status is the call's error, so a count is given as 0. */
static long make_call_in_child(int line) {
    int status;
    if (!fork()) {
        char path[32];
        if (!strcmp(maker, "child_by_path")) {
            sprintf(path, "/proc/self/fd/%d", fd(0));
            int own = open(path, fcntl(fd(0), F_GETFL) & (O_ACCMODE | O_APPEND | O_PATH));
            if (own >= 0) slot(0)->fd = own;
        }
        _exit(make_call(line) < 0 ? errno : 0);
    }
    REQUIRE(wait(&status) > 0 && WIFEXITED(status), "a child failed");
    return (errno = WEXITSTATUS(status)) ? -1 : 0;
}

/* A program that is not where its script thinks could climb out of its directory by "..", and change what it finds. */
static long make_call_unless_lost(int line, int must_succeed) {
    if (current->is_lost && !is("close")) return errno = ECANCELED, -1;
    long result = maker ? make_call_in_child(line) : make_call(line);
    current->is_lost |= result < 0 && must_succeed;
    return result;
}

/* Returns in each child, as one rank. */
static void fork_ranks(void) {
    for (int i = 0; i < size; i++) REQUIRE(!pipe(batons[i]), "no pipe");
    for (rank = 0; rank < size; rank++)
        if (!fork()) return (void)prctl(PR_SET_PDEATHSIG, SIGKILL);
    for (int status; wait(&status) > 0;)
        if (status) exit(1);
    exit(0);
}

static void pass_baton(int from, int to) {
    if (from == to) return;
    if (rank == from) REQUIRE(write(batons[to][1], "", 1) == 1, "cannot pass the baton");
    if (rank == to) REQUIRE(read(batons[to][0], &(char){0}, 1) == 1, "cannot take the baton");
}

int main(int argc, char **argv) {
    int is_job = argc != 4, previous = 0;
    if (is_job) start(&argc, &argv, 2, "SCRIPT DIRECTORY [RANKS]");
    else size = atoi(argv[3]);
    char *script = read_script(argv[1]), *results;
    REQUIRE(realpath(argv[2], top), "there is no %s", argv[2]);
    if (is_job) find_gate();
    else fork_ranks();
    /* Results stay in memory until the end, since printing one would make the rank settle its writes. */
    notes = open_memstream(&results, &(size_t){0});

    for (char *line; (line = strsep(&script, "\n")) && *line;) {
        int number = atoi(strsep(&line, "\t")), owner = atoi(strsep(&line, "\t"));
        int program = atoi(strsep(&line, "\t")), must_succeed = atoi(strsep(&line, "\t"));
        if (!is_job) pass_baton(previous, owner);
        previous = owner;
        if (owner != rank) continue;
        maker = strncmp(line, "child", 5) ? NULL : strsep(&line, "\t");
        call = strsep(&line, "\t");
        for (int i = 0; i < MOST_ARGUMENTS; i++) words[i] = strsep(&line, "\t");
        if (is_job) wait_at_gate(number, is("report"));

        if (is("report")) {
            fclose(notes);
            fputs(results, stdout);
            fflush(stdout);
        } else if (program < 0) {
            if (!order_by_files(top) && is_job) order_by_messages(number);
        } else {
            note("%d", number);
            enter(program);
            long result = make_call_unless_lost(number, must_succeed);
            if (result < 0) note(" = -1 %s\n", strerrorname_np(errno));
            else note(" = %ld\n", result);
        }
    }
    if (is_job) MPI_Finalize();
    return 0;
}
