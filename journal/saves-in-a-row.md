# Fewer saves in a row in an open

**Problem.** With 200 ms between all processes an open took 5 to 6 s, against a goal of 3.3. Through three hubs it waited for 18 saves and 12 messages, one
after the other. [An earlier entry](lease-rounds.md#not-built) had listed most of the ideas below, and built none.

**Method.** `LeaseWorkTest` counts round trips to the reply. A save takes one, and a message half of one.

## Roofline

The ask, the offer, the signatures and the contract's version are 12 messages in a row, or 6 round trips. Under rules 1, 3 and 6 these saves must come
between them: the last hub's proposal, B's acceptance, its showing, B's signature, A's complete lease, the three of a contract's version, and A's event. That makes 15.

## Each change alone

| change | round trips | what a crash in that instant now costs |
|---|---|---|
| Before | 24 | |
| A lease's saved proxies stand for the signature on its first term | 20 | If the open also fails further on, this party's refund waits for the ledger's VOID. |
| A hub passes a new lease's offer on before its save | 18 | Nothing. The first end repeats the offer. |
| The ask leaves before its save | 17 | B may have an invitation that nobody follows up, until it expires. |
| So does the first end's offer | 16 | The lease is torn, unless the client's repeat drafts the same one. |
| So does a grant by policy | 15 | One of the open's four tries. B declines the lease, and A asks again. |

Each further hub now adds one round trip, where it added three. The counts of writes and signatures are as they were.

On real processes, `far-apart.toml` was cut to 1,500 contracts and 200 updates a second, and run on five cores of a busy machine. The median open took 6.2 s
before, and 3.9 s after the first three changes. Those are single runs, and the first had other work beside it: its updates took 1.05 s, and the second's 0.84.

With all five, the whole of `far-apart.toml` had a median of 3.49 s and a p99 of 4.6 s, over the 523 of its 600 opens that ended within their phase. That was one run, stopped
before its audit. **The goal of 3.3 s is not met.** A round trip took 212 ms there, so fifteen are 3.2 s, and we take the rest to be waits for busy channels.

## Implied signatures

A hub's save of its signature tells its later self only that it may have signed. A saved lease with its draft and both proxies can say the same. So the hubs save
their proxies side by side, and then sign with no write. The first end does so too, and so needs no sealed write before it shows the complete term.

| design | verdict |
|---|---|
| Each hub signs once its proxies count | A decline further on would then cost every hub a claim on the ledger, and a later hub could not shorten the term. |
| An unsigned notice runs ahead of the signatures | It takes four more messages, and saves one round trip fewer. |
| The channel's saved version implies the signature | It would save B's write too, and four writes of leases. But a restart could find the channel claimed before the proxy had reached its lease, and nothing handles an armed lease with no proxy. |
| **The lease's own record implies it** | Built, as `ImpliedSignatures`. A term that a later hub has shortened takes the old way. |

We first meant to presume the signature only at a start. But then any eviction of a lease from memory would have lost one. So every load presumes it, and
a lease that is not signed yet is pinned. A mistake in pinning costs time, and no money.

**What it costs after a restart.** A model that read the change found two cases. A party that presumes its draft cannot sign a term that a later hub has
shortened. A hub then declines, and the open is tried again. A first end in that place, or one whose lease is declined after its restart, waits for the
ledger's VOID, which takes over two windows.

**What the simulator found.** In seed 5014 a first end was started twice, and its two copies signed different mandates for one term. The presumed signature had
raised the lease's greatest deadline, from which a mandate starts. The mutation `r1-forget-implied` survived 600 seeds, and is caught by `ImpliedSignaturesTest`.

## Early mail

A node that had its keepers but could not save would have drawn a whole path into each open that it was given. So nothing leaves early once a save has been
out for a quarter of a block, and at least 500 ms. Our first limit was 500 ms alone, which switched early mail off in the simulator, whose blocks take ten
minutes. `EarlyMailTest` has both halves.

A mark with no age used to wait until its first try was saved. It now begins at once, since its own writes are saved after that one.

## Not built

The second and the last were [built later](opens-under-load.md).

| idea | would save | why not |
|---|---|---|
| Reply before the open's event is saved | 1 round trip | A client that reads its events after `DONE` would miss that one. |
| Propose the contract's version in the write that completes the lease | 1 | It breaks rule 6. |
| Propose a channel's next version on top of one that is pending | Up to 4 on a busy channel | Signing it revokes all below its base, and so the only version that the party holds complete. It needs a new rule on the ledger. |
| One version adds the proxies of both directions | By arithmetic the mean wait for a channel that is busy both ways falls from 3.5 round trips to 1.75 | A party would propose on its neighbour's unsigned offer, and one refusal would hold up the batch. It is the next thing to try. |
