/* Starts its arguments with a small stack, waits for them, and then needs a large one itself. */
#include <stdio.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

static __attribute__((noinline)) int use_stack(void) {
    volatile char array[200 << 20];
    for (long at = sizeof array; at > 0; at -= 1 << 16) array[at - 1] = 1;
    return array[sizeof array - 1];
}

int main(int argc, char **argv) {
    struct rlimit stack;
    int status;
    if (fork() == 0) {
        getrlimit(RLIMIT_STACK, &stack);
        stack.rlim_cur = 8 << 20;
        setrlimit(RLIMIT_STACK, &stack);
        _exit(execv(argv[1], argv + 1));
    }
    if (wait(&status) < 0 || status) return 1;
    /* It must not be put in the stack's way. */
    char *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return page == MAP_FAILED || !use_stack();
}
