/* Says `ready`, and waits for a file `go`. It then counts the bytes of its `stdin`, or becomes `echo` after MPI_Finalize (`exec`).
 * With `descriptors` it first opens two files, and lists its own as psutil's `open_files` does. */
#include "testing.h"
#include <dirent.h>
#include <sys/stat.h>

static void list_descriptors(void) {
    char path[512], target[4096];
    fopen("script", "r"), fopen("out", "w");
    sprintf(path, "/proc/%d/fd", getpid());
    DIR *directory = opendir(path);
    for (struct dirent *entry; (entry = readdir(directory));) {
        sprintf(path, "/proc/%d/fd/%s", getpid(), entry->d_name);
        ssize_t len = readlink(path, target, sizeof target - 1);
        struct stat status;
        target[len > 0 ? len : 0] = 0;
        if (*target != '/' || stat(target, &status) != 0 || !S_ISREG(status.st_mode)) continue;
        sprintf(path, "/proc/%d/fdinfo/%s", getpid(), entry->d_name);
        FILE *info = fopen(path, "r");
        if (info) fgets(target, sizeof target, info), fclose(info);
    }
    closedir(directory);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "stdin|descriptors|exec");
    if (!strcmp(argv[1], "descriptors")) list_descriptors();
    puts("ready"), fflush(stdout);
    while (!is_told("go")) usleep(2000);
    long count = 0;
    while (!strcmp(argv[1], "stdin") && getchar() != EOF) count++;
    printf("%ld\n", count), fflush(stdout);
    MPI_Finalize();
    if (!strcmp(argv[1], "exec")) execl("/bin/echo", "echo", "last", NULL);
}
