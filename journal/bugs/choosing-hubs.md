# Paths were chosen by what the ledger shows alone (runner-1, runner-2, quote-1)

A model that operated 0.6.0 on real processes found the first two.

## runner-1: every quoted open went to a dead hub

A quote named the cheapest hub, dead or not, and its price then held the open to that hub. Each waited a window and failed.

| option | verdict |
|---|---|
| Let quotes read each party's failed paths | Not built. Each party still loses a window to find out, and never hears that the hub is back. |
| Go by the connection's state | Not built. A paused hub, or one with no keepers, keeps its connections, and the simulator has none. |
| Use the requests for credit as pings | Not built. They queue behind a party's mail on purpose, so a busy hub would look dead. |
| Every node pings every hub all the time | Not built. A thousand idle nodes would send each hub 500 pings a second. |
| **Ping the hubs that are being used** | `HubLiveness`. A hub's engine answers without its party, if it can save and its view is fresh. |

A quote waits for its hubs' answers. An open does not: it begins, and gives its lease up if a hub falls silent and another path is within its price. So
silence costs nothing where there is no way round, or where only the pings are lost.

These times are from two hubs and two traders on one busy machine, with blocks of 500 ms, and with the cheaper hub paused.

| | time |
|---|---|
| The first open with no quote, two runs | 4.0 s and 3.6 s |
| The first quote | 3.0 s |
| Later opens | 0.11 to 0.14 s |
| A quote with all hubs well, median of 50 | 29 ms |

The hub was used again when it was next tried, 3 s after it resumed. A second quote at first took 3 s too, since it did not hear that the hub had been
found silent while it waited.

**The trade-off.** A token's cheapest quote holds its opens for an hour, which fails those on the way round unless they name their price. We first let
a quote replace an earlier one that only a hub's silence kept from being met. That brought [known-1](known-1.md) back: a client whose second reply was
lost, or that shared its token, paid a price that it never read. `contract open` even replaced the quote that its user had just read, and a cheap hub
could cause all this by not answering. The node cannot tell a reply that was read from one that was not, so we took the replacement out. The dearer
quote's warning says to name its price.

An open that was held to the dead hub's price at first still waited a window, so that a quick restart would let it through. But each such open cost its
owner a minute, for up to an hour. It now fails with `RATE_TOO_LOW` as soon as the hub is found silent, and says what the way round costs. So a restart of
over 3 s fails those opens too. With no way round at any price, or with `via`, an open still waits. So does a move, whose contract has more to lose.

**Tests.** `DeadHubTest`, `QuotesTest` and `HubLivenessTest`. A hub that answers pings and carries nothing is still `BlackHoleTest`'s.

## runner-2: a hub that rebalanced was ranked as unfunded

`Paths.isFunded` took a side's deposits less its withdrawals, which falls as a hub takes out its winnings. The ledger cannot tell that from a hub
that empties its side. Counting deposits alone would send quoted opens to an emptied hub. So a side that has deposited the stake also counts as funded if
the channel still holds more than its deposits and the other stake, or if it has taken out more than it ever put in.

One case is left. A hub whose deposits add up to more than the channel holds, and whose withdrawals are within one stake below them, still ranks as
unfunded. The test is in `PathsTest`.

## One counterparty sent all opens to a dearer hub

An end that approved an open and then ignored its lease cast doubt on the path's hubs for an hour. Every open of that party that named no price, with any
counterparty, then took a dearer hub. Such a silence now counts only for contracts with that end, until it has happened with a second. So a hub that
carries nothing costs one more window, and two counterparties together can still have an honest hub passed over. `DeadHubTest` has both cases.

## quote-1: a hub that answers and carries nothing

A quote knew only of pings, so it went on naming such a hub, and each open at its price waited a window and failed. The party's summary now carries its
doubts (`Stall`), and the quote searches with them as an open does. We had feared that a counterparty's restart would then make `contract open` take a
dearer hub unasked. But only an outage of a whole window casts a doubt, opens with no quote already did so, and the quote's warning names the hub.

A token that still holds the cheaper quote must name the new price, as the warning says. Otherwise its open tries the doubted hub again, and may wait a
window. Failing that at once would bar a hub for an hour on a doubt, and nothing could clear it.

The tests are `BlackHoleTest.itFailsOnlyTheFirstOpenAtTheQuotedPrice` and `QuotesTest`. The first had been expected to fail, and could never have passed:
it searched the directory as it was at genesis.
