/* A wrapper, to be linked statically. It runs its arguments, and waits for them. */
#include <sys/wait.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int status;
    if (argc < 2) return 2;
    if (fork() == 0) _exit(execv(argv[1], argv + 1));
    return wait(&status) < 0 || status != 0;
}
