#pragma once

/* Ends one step and starts the next. It is for programs that do not call MPI_Wtime each step. */
void stopwatch_lap(void);
