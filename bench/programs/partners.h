/* Coordinated checkpoints to memory, in the manner of SCR's and FTI's partner level.
 *
 * Each rank keeps one copy in a directory of its own machine, and one on each of the next two machines. It pauses
 * only to make the first. Threads ship the others while it computes. They have its priority, since a rank that
 * spins would starve them on a full machine. Generations use two slots by turns, and one begins only when the last is
 * complete everywhere, so a whole one always exists. On separate machines, set PARTNERS_ADDRESS to each one's own.
 */
#pragma once
#include "state.h"

struct partners;

/* If so, a job that is started again takes a checkpoint at once. */
extern const int LOSS_TAKES_COPIES;

/* Collective. Machine m keeps its files in `directory`/m<m>. */
struct partners *meet_partners(const char *directory, int ranks_per_machine, const struct state *state);

/* Collective. Loads the latest generation of which every rank has a copy left, and returns its step, or else 0. */
long restore(struct partners *partners, struct state *state);

/* All ranks call this at the same step, and only once none of them is shipping. */
void checkpoint(struct partners *partners, const struct state *state, long step);

int is_shipping(struct partners *partners);
