# What an open, a re-route and a close cost

**Problem.** They take 15 to 36 signatures and 30 to 66 checks, against two of each for an update. We
suspected that a party checked some signatures twice, or its own, or made channel rounds that it could skip.

**Measured.** `SignatureCostTest` runs one of each through three hubs, with every message encoded and
prechecked as in a node. It fails if a party checks one signature twice or its own. None does. Counts
are summed over all parties; record writes were counted in the same run.

| made, checked | open | close | re-route |
|---|---|---|---|
| contract version | 2, 2 | 2, 2 | 2, 2 |
| lease versions | 5, 20 | 5, 20 | 10, 40 |
| channel versions | 8, 8 | 8, 8 | 16, 16 |
| removals | | 8, 8 | 8, 8 |
| in all | 15, 30 | 23, 38 | 36, 66 |
| messages | 24 | 24 | 42 |
| writes of channels, leases, the contract | 20, 20, 7 | 20, 18, 7 | 40, 38, 7 |

**Options.** None was built.

| idea | would save | why not |
|---|---|---|
| Check only the neighbours' lease signatures | 12 of 20 checks | One bad signature makes a hub's hand-off worthless. |
| Do not check a removal | 8 checks a close | A neighbour could give a bad one, and then hand off a closed lease with no bond at stake. |
| Prove a removal by the channel version | 8 and 8 a close | Every answer to a hand-off would have to book room for a version and a Merkle proof. |
| Add and remove in one channel round of a re-route | 2 and 2 for each shared channel | The old lease may close only after the new one backs the contract (rule 6). |
| Apply a channel version in the write that completes it | 8 of 20 channel writes | It does not count until that write is saved (rule 3). |
| One aggregate signature for a lease | about 15 of 20 checks | A new scheme on the ledger, and a second round or a pairing. |

**Choice.** No change. The counts before and after are the same, and the test now holds them there.
Leases that are under way together on a channel already share its versions. The writes were [cut later](lease-rounds.md).
