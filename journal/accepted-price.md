# A hub's price cannot rise past what was accepted

**Problem.** A renewal paid each hub's published rate, up to `max_rate_ppm`. Hubs that won a path at 0% and then asked 25% made thirty days cost $10,538 in place of $1,479,
with no event but "lease renewed". The simulator's hubs did reprice, but its audit asked only that the first end paid no more than a hub had asked.

**Options.** Only the last was built.

| | why not |
|---|---|
| Move to the cheapest path whenever a renewal is dearer | Two hubs that raise in turn walk the price up to the policy's limit, and nobody is asked. |
| A limit for each hub | The first end pays the sum, and a move changes the hubs. |
| A default allowance, such as one point | Every hub would add it to every contract. It is a policy, `rate_rise_ppm`, and 0 by default. |
| **One accepted sum for each contract** | |

The limit had to cover moves too. A hub could otherwise decline and let the node find a dearer path, and the second end could ask for a re-route that needs no approval. A top-up takes
a new lease at today's rates. Only an open, the owner's own re-route and `accept_rate` set the price.

**What it costs.** When a hub drains and every other path is dearer, its contracts are handed off unless their owners consent, where they used to move. That is safe, and the
interest stops, but it takes ledger space and the channel's capacity. The drill's parties allow any rise, so its scenarios measure what they did.

While consent is awaited the renewal is not declined, so that a late consent or a lowered rate can still renew in place. When the time is up, the first end declines in the name of the hub that raised
its rate, which makes that hub the first to hand off and pay the fee.

The accepted price is that of the lease as it was armed. A hub that reprices between a quote and the open is bounded only by `max_rate_ppm`.
