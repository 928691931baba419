/* Ranks 1 and 2 have enough state for coded checkpoints, of every kind. All check theirs all the time, and at the end.
 *
 * Of each four parts of the state two are noise that changes, and one is noise that does not. The last is zeroes or
 * compresses well. Each round passes a digest round the ring, checks one part, and writes it anew if it changes.
 */
#include "testing.h"

enum { PARTS = 36, WORDS = 1 << 16, PAUSE_US = 5000 };

static uint64_t parts[PARTS][WORDS], seeds[PARTS];

static uint64_t word_of(int part, long at) {
    return part % 4 < 3 ? mix(seeds[part], at) : part % 8 == 3 ? 0 : seeds[part] + at / 16;
}

static void write_part(int part, uint64_t seed) {
    seeds[part] = seed;
    for (long at = 0; at < WORDS; at++) parts[part][at] = word_of(part, at);
}

static void check_part(int part) {
    for (long at = 0; at < WORDS; at++) REQUIRE(parts[part][at] == word_of(part, at), "part %d is wrong at %ld", part, at);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "ROUNDS");
    Length length = length_of(argv[1], 1);
    uint64_t digest = rank;
    int count = rank == 1 || rank == 2 ? PARTS : 1;
    for (int part = 0; part < count; part++) write_part(part, mix(rank, part));

    for (long round = 0; has_more(&length, round); round++) {
        int part = round % count;
        digest = pass_round(digest);
        check_part(part);
        if (part % 4 != 2) write_part(part, digest);
        if (rank == 0 && round % 10 == 0) printf("round %ld\n", round), fflush(stdout);
        usleep(PAUSE_US);
    }
    for (int part = 0; part < count; part++) check_part(part);
    return pass("grids");
}
