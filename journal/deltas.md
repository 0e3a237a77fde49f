# Deltas: what an update need not write

**Problem.** An update wrote its contract whole four times, which was 1.8 KB in each of four keepers' logs. The goal for all disks together is 3 KB.

Two of those writes show keepers nothing new: the proposal, and the acceptor's sealed save. They now go as
[differences from the stored record](../docs/internals/architecture.md#deltas).
