# Holding an open to the rate that its owner saw

**Problem.** A party leaves out a hub that raises its rate after it took an open. A rise before that was capped only by `max_rate_ppm`.
Reading the interfaces showed three ways in. A program that quoted and then opened had to copy the rate itself. `contract open` printed a price and was not held to it.
A blotter made each offer as a new request, so its next try accepted the rise that had just failed the last. Only the console bound its quote.

| option | verdict |
|---|---|
| Require `accept_rate_ppm` | Breaks every program that opens, also those that never ask for a quote. |
| Leave out any hub that has raised its rate lately | Needs no memory, but after each honest rise all opens through that hub fail for a while. |
| **The node remembers each token's quotes** | Chosen for the API. It is by token, so that a dashboard's quotes loosen nothing. The rate is no part of a request's identity, so a repeat stays a repeat. |
| **A row keeps the height of its import** | Chosen for the blotter, which shows no price. Keeping the cheapest rate instead would let a hub that offers 0% and carries nothing stop every row. |

`contract open` quotes with `keep_earlier`. Otherwise its own quote would replace the one that its user had read.

**The price of it.** Hubs' limits are private, so a quote can name a hub that refuses. Such an open used to take a dearer path. It now fails and names that path's price.
A hub that offers 0% and carries nothing can so cost a person a second command, but no money.

`NamesAndRatesOnNetworkTest` fails for the quote and for the blotter with the two bindings taken out.

## A restart

Both bindings first lived in memory. After a restart a quoted open paid whatever the hubs then asked. So did a blotter's row and an open that was
waiting for approval, since the node had forgotten who had raised a rate. A full table of quotes also let its oldest go free. These were weighed on paper.

| to remember | option | verdict |
|---|---|---|
| rises | Take every hub to have risen at each start | A restart would fail every waiting open and every row. |
| rises | A file of rates at the node | A node may lose its disk, and the simulator would not cover it. |
| rises | **The ledger's listing has the height of the last rise** | Chosen. It is a few bytes in edition 2, for hubs that have ever raised a rate. |
| quotes | For an hour after a start, leave out hubs that rose in the last hour | It keeps nothing, but an open whose quoted hub refuses still takes a dearer path. |
| quotes | For that hour, refuse opens that name no rate | It stops programs that never ask for a quote. |
| quotes | **Save each quote with the party's records before it is shown** | Chosen. It costs a quote one save at the keepers, and an open nothing after its party's first. |

Saving the new rate was at first all that a quote did. With the ledger paused, a dearer quote timed out and was still queued, so a restart could have
loaded a rate that nobody saw. The save that a quote waits for now keeps the lower rate, and the higher one is saved as the quote is shown.

The command that `contract open` prints for a repeat now has the rate in it, since a first try that was lost had bound nothing.

## Other limits that a command widened

Reading every command that sets several things at once found five more.

| command | what it widened | now |
|---|---|---|
| An offer after a withdrawal | Its sizes, to $10 billion | The party keeps the offer that it withdrew. |
| A re-route from the command line or console | The accepted price, with no price shown | It keeps to that price. The API's default stays, since its caller can read the rates. |
| The console's policy and limit forms | Whatever had been tightened while the form stood open | They send only the fields that were edited. |
| An amended blotter row | A chosen lifetime, to 24 hours | It keeps the shorter one. |
| A change of listing, such as a new address | An offer that was published between its reading and its sending | It names the revision that it read, and is tried again if that has changed. |
