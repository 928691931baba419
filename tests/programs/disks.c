/* Takes one step for each argument, which is RANK:VERB:PATH. A `*` stands for every rank. */
#define _GNU_SOURCE
#include "testing.h"
#include <fcntl.h>
#include <glob.h>
#include <linux/openat2.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

int main(int argc, char **argv) {
    start(&argc, &argv, argc - 1, "");
    int has_finalized = 0, held = -1;
    for (int at = 1; at < argc; at++) {
        char *who = strsep(&argv[at], ":"), *verb = strsep(&argv[at], ":"), *path = argv[at], line[99];
        FILE *file;
        glob_t found;
        /* Such a file is too large to follow its rank. */
        int is_large = !strncmp(verb, "large-", 6);
        verb += 6 * is_large;
        if (*who != '*' && atoi(who) != rank) {
        } else if (!strcmp(verb, "write") || !strcmp(verb, "append") || !strcmp(verb, "update")) {
            file = fopen(path, *verb == 'w' ? "w" : *verb == 'a' ? "a" : "r+");
            int is_written = file && fprintf(file, "%d\n", rank) && !fflush(file);
            if (is_written && is_large) is_written = !ftruncate(fileno(file), 40 << 20);
            printf(is_written && !fclose(file) ? "wrote\n" : "missing\n");
        } else if (!strcmp(verb, "store")) {
            int fd = open(path, O_RDWR);
            char *bytes = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
            *bytes = '0' + rank, munmap(bytes, 1), close(fd);
        } else if (!strcmp(verb, "read")) {
            file = fopen(path, "r");
            printf("read %s", file && fgets(line, sizeof line, file) && !fclose(file) ? line : "missing\n");
        } else if (!strcmp(verb, "absent")) {
            printf(fopen(path, "r") ? "its absence is missing\n" : "absent\n");
        } else if (!strcmp(verb, "open")) {
            held = open(path, O_RDONLY);
        } else if (!strcmp(verb, "hold")) {
            held = open(path, O_RDWR);
        } else if (!strcmp(verb, "rewrite")) {
            printf(pwrite(held, "0", 1, 0) == 1 ? "wrote\n" : "missing\n");
        } else if (!strcmp(verb, "reread")) {
            printf("read %.2s", read(held, line, 2) == 2 ? line : "?\n");
        } else if (!strcmp(verb, "mark")) {
            /* It changes the open file's times or mode, by the call that `path` names. */
            struct timespec times[2] = {{7, 0}, {7, 0}};
            int failed = !strcmp(path, "futimens") ? futimens(held, times) : !strcmp(path, "fchmod") ? fchmod(held, 0700)
                         : utimensat(held, "", times, AT_EMPTY_PATH);
            printf(failed ? "missing\n" : "done\n");
        } else if (!strcmp(verb, "marked")) {
            struct stat it;
            int failed = *path ? stat(path, &it) : fstat(held, &it);
            printf(!failed && (it.st_mtime == 7 || (it.st_mode & 0777) == 0700) ? "marked\n" : "its mark is missing\n");
        } else if (!strcmp(verb, "close")) {
            close(held);
        } else if (!strcmp(verb, "list")) {
            printf(glob(path, 0, NULL, &found) ? "missing\n" : "listed\n");
        } else if (!strcmp(verb, "mkdir") || !strcmp(verb, "unlink") || !strcmp(verb, "run")) {
            printf((*verb == 'm' ? mkdir(path, 0777) : *verb == 'u' ? unlink(path) : system(path)) ? "missing\n" : "done\n");
        } else if (!strcmp(verb, "mknod") || !strcmp(verb, "openat2")) {
            /* A child makes an empty file. */
            struct open_how how = {.flags = O_WRONLY | O_CREAT, .mode = 0666, .resolve = RESOLVE_NO_MAGICLINKS};
            if (fork() == 0) _exit((*verb == 'm' ? mknod(path, 0666, 0) : syscall(SYS_openat2, AT_FDCWD, path, &how, sizeof how)) < 0);
            int status = 1;
            wait(&status), printf(status ? "missing\n" : "done\n");
        } else if (!strcmp(verb, "wait")) {
            if (rank == 0) printf("waiting for %s\n", path), fflush(stdout);
            while (access(path, F_OK) != 0) usleep(20000);
        } else if (!strcmp(verb, "finalize")) {
            has_finalized = MPI_Finalize() == MPI_SUCCESS;
        } else if (!strcmp(verb, "abort")) {
            MPI_Abort(MPI_COMM_WORLD, 0);
        } else if (!strcmp(verb, "exit")) {
            return 0;
        }
        fflush(stdout);
        if (!has_finalized) MPI_Barrier(MPI_COMM_WORLD);
    }
    if (!has_finalized) MPI_Finalize();
}
