/* What every program of bench/files shares. Each is run as `PROGRAM WAY RECORDS BYTES [sync]`. */
#include <stddef.h>

extern int rank, ranks, records;
/* How much one rank writes or reads in a record. */
extern long bytes;

/* Starts MPI and the clock. */
void begin(const char *way, int records, long bytes, int syncs);
void begin_with(int argc, char **argv);
int is_way(const char *name);
/* Numbers that differ from rank to rank and from record to record. */
void fill(float *values, long count, int record);
/* Makes the result depend on what was read. */
void absorb(const void *data, long len);
/* Syncs the file, if there is one and `sync` was given, and meets the other ranks. */
void end_record(const char *path);
/* Prints SECONDS and RESULT, and ends MPI. */
void finish(void);
/* Aborts the job unless `is_true`. */
void require(int is_true, const char *what);
#define REQUIRE(condition) require(!!(condition), #condition)
