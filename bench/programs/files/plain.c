/* Files through C's stdio and through system calls. */
#include "record.h"
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

enum { ROW = 250 };
static float *values;
static long count;
static char own[32];

static void text(const char *mode) {
    FILE *file = fopen(own, mode);
    REQUIRE(file);
    for (int record = 0; record < records; record++) {
        fill(values, bytes / 16, record);
        for (long i = 0; i < bytes / 16; i++) fprintf(file, "%15.6e\n", values[i]);
        REQUIRE(!fflush(file));
        end_record(own);
    }
    REQUIRE(!fclose(file));
}

static void whole_files(int replaces) {
    for (int record = 0; record < records; record++) {
        char name[48];
        sprintf(name, "%s.%d", own, replaces ? 0 : record);
        FILE *file = fopen(name, "w");
        fill(values, count, record);
        REQUIRE(file && fwrite(values, bytes, 1, file) && !fclose(file));
        if (replaces) REQUIRE(!rename(name, own));
        end_record(replaces ? own : name);
    }
}

/* The ranks' rows alternate in one file. */
static void shared(void) {
    int file = open("shared", O_WRONLY | O_CREAT, 0666);
    for (int record = 0; record < records; record++) {
        fill(values, count, record);
        for (long row = 0, rows = count / ROW; row < rows; row++)
            REQUIRE(pwrite(file, values + row * ROW, 4 * ROW, ((record * rows + row) * ranks + rank) * 4 * ROW) == 4 * ROW);
        end_record("shared");
    }
    REQUIRE(!close(file));
}

static void reopened(void) {
    for (int record = 0; record < records; record++) {
        struct stat status;
        int file = open(is_way("protected") ? "../input.protected" : "../input", O_RDONLY);
        REQUIRE(!fstat(file, &status));
        REQUIRE(pread(file, values, bytes, (record * ranks + rank) % (status.st_size / bytes) * bytes) == bytes);
        close(file);
        absorb(values, bytes);
        end_record(NULL);
    }
}

static void scanned(void) {
    for (int record = 0; record < records; record++) {
        FILE *file = fopen("../input.txt", "r");
        REQUIRE(file);
        for (long i = 0; i < bytes / 16; i++) REQUIRE(fscanf(file, "%f", values + i) == 1);
        fclose(file);
        absorb(values, bytes / 4);
        end_record(NULL);
    }
}

int main(int argc, char **argv) {
    begin_with(argc, argv);
    values = malloc(bytes), count = bytes / 4;
    sprintf(own, "out.%d", rank);
    if (is_way("text")) text("w");
    else if (is_way("append")) text("a");
    else if (is_way("new") || is_way("replace")) whole_files(is_way("replace"));
    else if (is_way("shared")) shared();
    else if (is_way("reopen") || is_way("protected")) reopened();
    else REQUIRE(is_way("scan")), scanned();
    finish();
}
