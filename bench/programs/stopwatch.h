#pragma once

/* Ends one step and starts the next. It is for programs that do not call MPI_Wtime each step. */
void stopwatch_lap(void);

/* The kernel's clock, read by a bare system call, since a library can stand in for clock_gettime. */
double stopwatch_seconds(void);
