# Plain or Merkle-batched signatures

**Problem.** Signatures are 83 µs of an update's CPU and 1.1 ms of an open's, summed over the parties.
A party could sign one Merkle root for all that it signs in 3 ms, and send each document with its path.
`BatchedSignature` does so with real Ed25519. Thread CPU for each document, when one party checks the
whole batch, is 7.5 µs to sign and 33.8 to check alone; 1.4 and 5.0 in eights; 0.3 and 1.4 in 64s.

**Measured.** `Batching` logs what real parties sign and check in a market of 30,000 traders and 200
hubs, and replays the log in batches ([harness](alternatives/party/README.md)). Every party checks for
itself and remembers every root. Counts are for each request, plain → batched. CPU saved is computed
from them, as a share of the request's signature time, and ignores the hashing that batches add.

| requests a second | document | made | checked | CPU saved | mean bytes added to a signature |
|---|---|---|---|---|---|
| 20,000 updates, even | contract | 2.00 → 1.86 | 2.00 → 2.00 | 1% | 5 |
| 20,000, Zipf 0.99 | contract | 1.64 → 1.46 | 1.62 → 1.51 | 8% | 8 |
| 100,000, even | contract | 2.00 → 1.68 | 2.00 → 1.99 | 3% | 16 |
| 100,000, Zipf 0.99 | contract | 1.37 → 1.10 | 1.35 → 1.23 | 11% | 17 |
| 10,000 opens | contract | 2.00 → 1.92 | 2.00 → 2.00 | 0% | 3 |
| | channel | 7.78 → 3.93 | 7.72 → 7.72 | 3% | 47 |
| | lease | 4.99 → 3.78 | 20.61 → 20.27 | 2% | 22 |
| | all in one tree | 14.77 → 8.49 | 30.33 → 29.61 | 6% | 44 |
| 10,000 closes | removal | 8.06 → 4.91 | 8.00 → 7.73 | 2% | 39 |
| | all in one tree | 22.84 → 9.29 | 38.37 → 29.81 | 27% | 65 |

| mean bytes, with a tree for each kind | plain | batched |
|---|---|---|
| contract record and answer, after 100,000 updates a second | 390, 213 | 417, 240 |
| channel record and answer | 236, 177 | 308, 249 |
| lease record and answer | 523, 388 | 636, 501 |
| hand-off with signatures | 409 | 517 |
| the same through the busiest hub | 425 | 596 |

A bare hand-off is unchanged, but every window books its largest possible answer. For three hubs that
would go from 468 bytes to 1,273, with batches limited to the five levels seen here (computed).

**Why so little.** We expected hubs to gain most. But checking costs 4.5 times as much as signing, and
a check is saved only when one party gets two documents of one batch. A hub's batch goes to as many
parties as it has documents. What does go to the same party already shares a version. Flushing every
3 ms and not every 0.25 also takes an even update's median from 12.7 ms to 18.9.

**Choice.** Plain, for every kind. The bytes would fall on the busiest hub's leases, which set the time
of a mass exit. The one real saving is on closes, where a removal and its channel version go to the
same neighbour. A signature starts with a scheme tag, so that can be added alone. Bursts, such as
marking a whole book at once, were not measured and would make larger batches.
