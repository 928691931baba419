#pragma once
#include <stdint.h>

/* Ends one step and starts the next. It is for programs that do not call MPI_Wtime each step. */
void stopwatch_lap(void);

/* The kernel's clock, read by a bare system call, since a library can stand in for clock_gettime. */
double stopwatch_clock(long clock);
double stopwatch_seconds(void);

/* The ticks within which that share of the steps has ended. */
double stopwatch_percentile(double share);

/* A program may define this to hear of each step, and with 0 ticks of the start of the first. */
void stopwatch_step_ended(uint64_t ticks);
