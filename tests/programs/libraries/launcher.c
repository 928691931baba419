/* A library whose child of `vfork` stores in a variable. */
#include <sys/wait.h>
#include <unistd.h>

static volatile int variable;

int launch(void) {
    if (vfork() == 0) variable = 1, _exit(execlp("true", "true", NULL));
    wait(NULL);
    return variable;
}
