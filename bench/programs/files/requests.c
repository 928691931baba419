/* After each phase, rank 0 prints how many requests of each kind its machine has sent to NFS so far. */
#include "record.h"
#include <stdio.h>

static void count(const char *phase) {
    end_record(NULL);
    if (!rank) {
        FILE *mounts = fopen("/proc/self/mountstats", "r");
        char line[512], kind[32];
        for (long sent; fgets(line, sizeof line, mounts);)
            if (sscanf(line, " %31[A-Z_]: %ld", kind, &sent) == 2) printf("COUNT %s %s %ld\n", phase, kind, sent);
        fclose(mounts);
    }
    end_record(NULL);
}

int main(int argc, char **argv) {
    char log_name[32], draft_name[32], name[32];
    begin_with(argc, argv);
    count("start");
    sprintf(log_name, "log.%d", rank), sprintf(draft_name, "draft.%d", rank), sprintf(name, "restart.%d", rank);
    FILE *log = fopen(log_name, "a");
    count("first-file");
    for (int record = 0; record < records; record++) {
        REQUIRE(fprintf(log, "%d\n", record) > 0 && !fflush(log));
        end_record(log_name);
    }
    count("flushed-line");
    for (int record = 0; record < records; record++) {
        FILE *draft = fopen(draft_name, "w");
        REQUIRE(draft && fprintf(draft, "%d\n", record) > 0 && !fclose(draft) && !rename(draft_name, name));
        end_record(name);
    }
    count("replaced-file");
    finish();
}
