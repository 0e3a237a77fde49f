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
