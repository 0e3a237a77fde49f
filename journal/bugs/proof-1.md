# proof-1: one trader's declined opens stopped a channel between hubs

**Found by** a model that checked 0.6.0 against its promises.

**How it showed.** With 60 opens a second that a later hub declined, others' opens through the same hubs ran out of time, and their leases were not
renewed. The channel passed 844 version numbers and gained no proxy.

**Cause.** One objection refuses a whole version. The next proposal joined the sound changes with all that had come since, which had the next declined
lease in it.

**Fix.** `RefusedBatch` has the sound changes proposed by themselves until they are accepted. Each refusal shrinks that batch, so it ends. From the
fourth refusal on, a first end that causes one has all its leases left for the next batch. Otherwise it could decline its own leases one a round.

| other options, none built | why not |
|---|---|
| Keep the batch for one more proposal only | A decline from further along the path can come between the two. An empty version follows, and then the same again. |
| Accept the proxy of a declined lease, and remove it later | It breaks rule 5, and locks money that the hub has refused to lend. |
| Propose a proxy only once the next hub has admitted the lease | It adds a round trip to each hop of every open. |

**Result.** Under the same stream, all 13 of the other trader's opens were done, in 1.1 to 1.4 s each, and its five leases were renewed.

**Test.** `DeclinedOpensTest`. Its first form passed without the fix. A hub holds back the offers of a neighbour that borrows nothing, and then passes
them on in bursts with gaps between. The declined trader now has a contract running. No test has a first end that declines its leases one by one.
