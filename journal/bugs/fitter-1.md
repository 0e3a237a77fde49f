# fitter-1: in the middle of an upgrade, a hung copy of 0.9.0 can pay again after a restore

**Open.** The fault is in the program that hangs, which is released.

**Found by** a model, on real processes. [doubter-2](doubter-2.md) had left it as a lead.

**How it showed.** One node still ran 0.9.0, and froze with three of its keepers. It was restored and recovered with 0.10.0, and paid $50,000. The old site woke while the fourth keeper was down, took the same request, and paid again.
So did a hung copy whose keepers had all restarted empty. If a keeper that knows of the new copy is up, or the hung copy runs 0.10.0, the request pays once.

**Cause.** A restore leaves its mark on the ledger, and 0.9.0 obeys none. The old copy has the party's keys, and the ledger cannot tell its transactions from the new copy's.

| option | why not |
|---|---|
| Refuse a restore or recovery until edition 6 is in force | A member that has lost its machine would wait for every other member's upgrade, and they for its. |
| Have the keepers refuse the old copy | Those that know of the new copy do. These were frozen with it, or empty. |

The changelog's steps and the README say to keep the old machine off. It has no test, since one needs a frozen site of 0.9.0's processes. `LeftBehindTest` has both stories on this release.
