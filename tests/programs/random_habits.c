/* In each round each rank does one thing that the seed picks, to its files in `out` or with its computer.
 * With 0 rounds it goes on until there is a file called `stop`. */
#include "testing.h"
#include <fcntl.h>
#include <locale.h>
#include <pwd.h>
#include <sys/mman.h>
#include <sys/stat.h>

enum { FIELD = 3 << 20 };

int main(int argc, char **argv) {
    start(&argc, &argv, 2, "SEED ROUNDS");
    uint64_t seed = mix(1, atol(argv[1])), digest = mix(seed, rank), word;
    long rounds = atol(argv[2]), round = 0;
    char path[600], other[64];
    mkdir("out", 0755);
    sprintf(path, "out/grid%d", rank);
    int file = creat(path, 0644);
    REQUIRE(write(file, &digest, 8) == 8 && close(file) == 0, "no grid");
    const uint64_t *grid = mmap(NULL, 8, PROT_READ, MAP_PRIVATE, open(path, O_RDONLY), 0);
    sprintf(path, "out/field%d", rank);
    int field = open(path, O_RDWR | O_CREAT, 0644);
    REQUIRE(ftruncate(field, FIELD) == 0, "no field");
    sprintf(path, "out/log%d", rank);
    int log = open(path, O_WRONLY | O_CREAT | (seed & 1 ? O_APPEND : 0), 0644);

    for (; rounds ? round < rounds : !is_told("stop"); round++) {
        uint64_t at = (digest >> 8) % (FIELD - 4096);
        sprintf(other, "out/state%d.%d", rank, (int)(at % 3));
        switch (digest % 9) {
        case 0:
            for (int i = 0; i < 20; i++) REQUIRE(pwrite(field, &digest, 8, at + 100 * i) == 8, "no write");
            break;
        case 1:
            REQUIRE(pread(field, &word, 8, at % 64) == 8, "no read");
            digest = mix(digest, word + *grid);
            REQUIRE(pwrite(field, &digest, 8, at % 64) == 8, "no write");
            break;
        case 2:
            sprintf(path, "out/draft%d", rank);
            dprintf(file = creat(path, 0644), "%" PRIx64 "\n", digest), close(file);
            REQUIRE(rename(path, other) == 0, "no rename");
            break;
        case 3: dprintf(file = open(other, O_WRONLY | O_CREAT | O_APPEND, 0644), "%ld\n", round), close(file); break;
        case 4: digest = mix(digest, at & 8 ? unlink(other) : truncate(other, at % 8)); break;
        case 5:
            sprintf(path, "%s/habitXXXXXX", getenv("TMPDIR") ? getenv("TMPDIR") : "/tmp");
            REQUIRE((file = mkstemp(path)) >= 0 && write(file, &digest, 8) == 8, "cannot make %s", path);
            close(file), unlink(path);
            break;
        case 6:
            sprintf(path, "echo %ld >>%s", round, other);
            REQUIRE(system(path) == 0, "%s failed", path);
            break;
        case 7: getpwuid(getuid()); break;
        case 8: setlocale(LC_CTYPE, at & 1 ? "C.UTF-8" : "C"); break;
        }
        digest = pass_round(digest);
        dprintf(log, "%ld %" PRIx64 "\n", round, digest);
        if (rank == 0 && round % 20 == 0) printf("round %ld\n", round), fflush(stdout);
        if (!rounds) usleep(3000);
    }
    if (rank == 0) printf("RESULT %" PRIx64 " after %ld\n", digest, round);
    return MPI_Finalize();
}
