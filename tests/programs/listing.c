/* Takes each task from the directory `queue` as it lists that. It waits after the tenth, and again after the last. */
#include "testing.h"
#include <dirent.h>

static void await(const char *line, const char *word) {
    printf("%s\n", line);
    fflush(stdout);
    while (!is_told(word)) usleep(1000);
}

static long count(DIR *directory) {
    long entries = 0;
    while (readdir(directory)) entries++;
    return entries;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "TASKS");
    long tasks = atol(argv[1]), taken = 0;
    await("started", "filled");
    DIR *queue = opendir("queue");
    for (int entry = 0; entry < 7; entry++) readdir(queue);
    long place = telldir(queue);
    REQUIRE(count(queue) == tasks + 2 - 7, "the listing is not whole");
    seekdir(queue, place);
    REQUIRE(readdir(queue) && count(queue) == tasks + 2 - 8, "the listing does not go on from a place that was noted");
    seekdir(queue, place);
    readdir(queue);
    rewinddir(queue);
    if (is_told("seeks")) {
        for (int entry = 0; entry < 7; entry++) readdir(queue);
        place = telldir(queue);
        count(queue);
        await("begun", "go");
        seekdir(queue, place);
        for (struct dirent *entry; (entry = readdir(queue)); taken++) unlinkat(dirfd(queue), entry->d_name, 0);
        REQUIRE(taken == tasks + 2 - 7, "it has taken %ld tasks from the place that it had noted", taken);
        await("emptied", "stop");
        return pass("listing");
    }
    for (struct dirent *entry; (entry = readdir(queue));) {
        if (entry->d_name[0] == '.') continue;
        REQUIRE(!unlinkat(dirfd(queue), entry->d_name, 0), "%s is listed twice", entry->d_name);
        if (++taken == 10) await("begun", "go");
    }
    REQUIRE(taken == tasks, "it has taken %ld tasks of %ld", taken, tasks);
    await("emptied", "stop");
    return pass("listing");
}
