/* Files that are read and written a block at a time. Each way checks itself, and goes on until there is a file `stop`.
 *
 * usage: blocks count|header|move|input|answer|stray|own|locked */
#include "testing.h"
#include <fcntl.h>
#include <sys/stat.h>

enum { WORDS = 512, BYTES = 8 * WORDS, BLOCKS = 400 };
static uint64_t block[WORDS];
static char name[32];

static uint64_t value(long round, long index, int word) { return round ? mix(index * WORDS + word, rank) + round : 7; }

/* Regrow does not see this look. */
static int is_there(const char *path) {
    long result;
    __asm__ volatile(UNSEEN : "=a"(result) : "a"(21), "D"(path), "S"(F_OK) : "rcx", "r11", "memory");
    return !result;
}

/* Like netCDF, it looks beyond the end before it fills a block there, and reads each block before it writes over it. */
static void count(long round) {
    long pass = round % 4;
    int file = open(name, O_RDWR | O_CREAT | (pass ? 0 : O_TRUNC), 0666);
    for (long index = 0; index < BLOCKS; index++) {
        REQUIRE(read(file, block, BYTES) == (pass ? BYTES : 0), "block %ld has the wrong length", index);
        for (int word = 0; word < WORDS; word++) {
            REQUIRE(!pass || block[word] == value(pass - 1, index, word), "block %ld is wrong in round %ld", index, round);
            block[word] = value(pass, index, word);
        }
        REQUIRE(lseek(file, index * BYTES, SEEK_SET) >= 0 && write(file, block, BYTES) == BYTES, "cannot write");
    }
    close(file);
}

/* Like netCDF, it reads the whole of a large first block for each record, and writes that back. */
static void header(long round) {
    enum { RECORDS = 8, LEN = 1 << 15 };
    static uint64_t words[LEN];
    int file = open(name, O_RDWR | O_CREAT, 0666);
    for (long record = round * RECORDS; record < (round + 1) * RECORDS; record++) {
        REQUIRE(pread(file, words, sizeof words, 0) == (record ? 8 * LEN : 0), "the header has the wrong length");
        for (int word = 0; word < LEN; word++) {
            REQUIRE(!record || words[word] == value(record, 0, word), "the header of record %ld is wrong", record);
            words[word] = value(record + 1, 0, word);
        }
        REQUIRE(pwrite(file, words, sizeof words, 0) == 8 * LEN, "cannot write");
        memset(words, 0, sizeof words);
    }
    close(file);
    usleep(20000);
}

/* Like netCDF as its header grows, it moves all its data up by a word, from the end. Rank 1 has more than a rank holds, and rank 2
 * has less than is read ahead. */
static void move(long round) {
    long first = rank == 1 ? 1 << 20 : 0, blocks = rank == 1 ? 3400 : rank == 2 ? 200 : 0;
    int file = open(name, O_RDWR | O_CREAT, 0666);
    for (long pass = rank == 2 ? 3 * round : round; pass < (rank == 2 ? 3 : 1) * (round + 1); pass++)
        for (long index = blocks - 1; index >= 0; index--) {
            long at = first + index * BYTES + 8 * pass;
            REQUIRE(!pass || pread(file, block, BYTES, at - 8) == BYTES, "block %ld has the wrong length", index);
            for (int word = 0; word < WORDS; word++) {
                REQUIRE(!pass || block[word] == value(1, index, word), "block %ld is wrong in pass %ld", index, pass);
                block[word] = value(1, index, word);
            }
            REQUIRE(pwrite(file, block, BYTES, at) == BYTES, "cannot write");
        }
    close(file);
}

/* Each word of `input` is its own index. Rank 0 reads it at once, and the others a block at a time. */
static void input(void) {
    int file = open("input", O_RDONLY);
    long piece = rank ? BYTES : 48 << 20, index = 0;
    uint64_t *words = malloc(piece);
    for (long len; (len = read(file, words, piece)) > 0;)
        for (long at = 0; at < len / 8; at++) REQUIRE(words[at] == (uint64_t)index++, "word %ld is wrong", index);
    REQUIRE(index == 6 << 20, "it read %ld words", index);
    free(words), close(file);
}

/* Rank 0 polls the end of a file within a run of writes, until rank 1 has written there. */
static void answer(long round) {
    int file = open("out/talk", O_RDWR | O_CREAT, 0666);
    uint64_t word = round;
    if (rank == 0) REQUIRE(pwrite(file, &word, 8, 16 * round) == 8, "cannot ask");
    if (rank < 2)
        while (pread(file, &word, 8, 16 * round + 8 * !rank) != 8) usleep(100);
    if (rank == 1) word = ~word, pwrite(file, &word, 8, 16 * round + 8);
    REQUIRE(rank > 1 || word == ~(uint64_t)round, "the answer is wrong");
    close(file);
}

/* Each incarnation of rank 1 writes over another place, and then learns nothing more. */
static void stray(void) {
    int file = open(name, O_WRONLY | O_CREAT, 0666);
    REQUIRE(!ftruncate(file, 1 << 30) && pwrite(file, "a", 1, 0) == 1, "cannot write");
    REQUIRE(pwrite(file, "b", 1, 2 + mix(real_cycles(), 0) % (1 << 29)) == 1, "cannot write");
    fprintf(stderr, "has strayed\n");
    while (!is_there("go")) usleep(1000);
    close(file);
}

static void own(long round) {
    char draft[40], log[40];
    sprintf(draft, "%s.draft", name), sprintf(log, "%s.log", name);
    FILE *files[] = {fopen(draft, "w"), fopen(log, "a")};
    for (int i = 0; i < 2; i++) REQUIRE(fprintf(files[i], "%ld\n", round) > 0 && !fclose(files[i]), "cannot write");
    REQUIRE(!rename(draft, name), "cannot rename");
}

/* One run of writes to a locked file. While there is a file `slow` it hardly gets on, and replay does not know why. */
static void locked(void) {
    int file = open(name, O_RDWR | O_CREAT, 0666);
    uint64_t count = 0, word;
    REQUIRE(!lockf(file, F_LOCK, 0), "cannot lock");
    for (; count < 20000; count++) {
        REQUIRE(write(file, &count, 8) == 8, "cannot write");
        if (count == 10000) fprintf(stderr, "has written\n");
        while (count == 10000 && !is_there("slow") && !is_there("stop")) usleep(2000);
        if (is_there("slow")) usleep(20000);
        if (count == 15000) REQUIRE(!access(name, F_OK), "this look ends the replay");
    }
    while (count--) REQUIRE(pread(file, &word, 8, 8 * count) == 8 && word == count, "word %lu is wrong", count);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "WAY");
    const char *way = argv[1];
    sprintf(name, "out/%d", rank);
    if (rank == 0) mkdir("out", 0777);
    MPI_Barrier(MPI_COMM_WORLD);
    if (!strcmp(way, "input")) input();
    if (!strcmp(way, "stray") && rank == 1) stray();
    if (!strcmp(way, "locked")) locked();
    for (long round = 0; !is_told("stop"); round++) {
        if (!strcmp(way, "count")) count(round);
        else if (!strcmp(way, "header")) header(round);
        else if (!strcmp(way, "move") && round < 3) move(round);
        else if (!strcmp(way, "answer")) answer(round);
        else if (!strcmp(way, "own") && round < 5) own(round);
        else usleep(2000);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0 && round == 4) printf("under way\n"), fflush(stdout);
    }
    return pass(way);
}
