# Checkpoints in memory

**Decision:** a vault keeps copies in a pool of huge pages, within [the machine's budget](memory-budget.md). The store takes what does not fit.
