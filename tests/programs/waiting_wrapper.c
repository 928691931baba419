/* A wrapper, to be linked statically. It runs its arguments, and waits for them. */
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int status;
    if (argc < 2) return 2;
    int child = fork();
    if (child == 0) _exit(execv(argv[1], argv + 1));
    /* It may have an older child, from before its `exec`. */
    return waitpid(child, &status, 0) < 0 || status != 0;
}
