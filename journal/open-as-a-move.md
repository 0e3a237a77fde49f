# An open is a re-route from nothing

**Problem.** The starting design has both ends sign contract version 0, naming the lease, before any
hub is asked. It also says that a version above 0 may name only a lease that counts. So when a hub
refuses, the retry cannot reuse the open: it has to arm a second lease and sign a version that names
it, which is the re-route. That is two code paths for one job, and the rarer one is the one that runs
when something is already wrong.

**Options.** Both were worked through on paper; only the second was built.

| | signed version 0 first | implicit version 0 that names no lease |
|---|---|---|
| contract signatures in an open | 2, and 2 more after a retry | 2 |
| saves in a row before the client is confirmed, three hubs | about 15 | about 18 |
| ways to put a contract on a lease | open, retry, re-route, resize | one |
| pot of a lease that armed, if the other end then goes silent | paid by version 0's rules | refunded at its stakes |

**Choice.** The implicit version. A asks B (unsigned), arms a lease, and proposes version 1 naming
it. `ContractMoves` is then the whole of open, retry, re-route, top-up and freeing collateral. It also
makes a failed open definite: A signs the lease last, so if it never signed, nothing can ever arm.

**What it costs.** About three more saves of latency in an open. To win some back, A sends the
complete lease straight to B and not through the hubs.

**A consequence we had not planned.** The rules state a *gain* over the stakes and not a split, so a
version means the same on any lease that is large enough. A change of collateral therefore needs no
support from the rules beyond saying how much they need.
