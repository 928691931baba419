/* Stands for a static utility. Each argument is one deed, and a thread of its own does each.
 *
 *   print    prints its version          append   adds a line to `log`      move   renames `log` to `moved`
 *   wait     waits for a file `go`       shell    runs `echo child >>log`   lock   locks the working directory
 *   abort    ends by that signal */
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <unistd.h>

static void *act(void *deed) {
    FILE *log;
    if (!strcmp(deed, "print")) puts("tool 1.0");
    if (!strcmp(deed, "append") && (!(log = fopen("log", "a")) || fputs("line\n", log) < 0 || fclose(log))) exit(3);
    if (!strcmp(deed, "move") && rename("log", "moved")) exit(4);
    if (!strcmp(deed, "shell") && system("echo child >>log")) exit(5);
    if (!strcmp(deed, "lock") && flock(open(".", O_RDONLY), LOCK_SH)) exit(6);
    if (!strcmp(deed, "abort")) abort();
    while (!strcmp(deed, "wait") && access("go", F_OK) && !access("tool", F_OK)) usleep(20000);
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t thread;
    for (int index = 1; index < argc; index++) pthread_create(&thread, NULL, act, argv[index]), pthread_join(thread, NULL);
}
