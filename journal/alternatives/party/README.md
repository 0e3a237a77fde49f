# Other ways for parties to agree

`run VARIANT PROGRAM` builds commit 935206a with one patch, or none for `product`, and runs a program
on it. The script's head has examples.

| file | what | entry |
|---|---|---|
| `one-sequencer.patch`, `loser-goes-next.patch` | Only the first party proposes; a fairer crossing rule | [one-sequencer.md](../../one-sequencer.md) |
| `reserved-numbers.patch` | A proposal of marks leaves unsaved | [reserved-numbers.md](../../reserved-numbers.md) |
| `BatchedSignature`, `Batching` | Merkle-batched signatures, and what they would save | [batched-signatures.md](../../batched-signatures.md) |
| `Growth` | One open on channels of three sizes | [install-cost.md](../../install-cost.md) |
| `RenewalRoots` | Merkle roots in a whole book's renewal. Compile and run it on the class path of today's `sim` tests, not with `run`. | [lease-rounds.md](../../lease-rounds.md) |
| `HubBench` | One hub on the node's real threads. Compile it with a copy of `sim`'s `Stamps` in its package, and put both before the node's jars. | [opens-under-load.md](../../opens-under-load.md) |
| `Traffic` | Latency and counts of opens and updates | the first two |

## The harness

`Bench` runs the real `Party` on a simulated clock, so its latencies and counts are the same on any
machine. `Market` gives it the drill's shape: 200 hubs and 30,000 traders, both by Zipf 0.8, paths of
2 to 4 hubs, Poisson arrivals, and marks from either end.

- A save takes 3 to 5 ms, in order. A message takes 0.1 ms and half the round trip. A party flushes
  within 0.25 ms of getting work, or 3 ms in `Batching`.
- Work takes no time and nothing is lost, so latencies are a floor and not a forecast.
- Signatures are stand-ins of the real size, counted as they are made and checked.
- Counts are sums over all parties, for each request. A save is one record written, with its key.
- The book has 40,000 contracts (50,000 in `Batching`), not 1.5 million, so updates meet on a
  contract more often. The "sparse" phases give each contract the rate that it has in the full book.
