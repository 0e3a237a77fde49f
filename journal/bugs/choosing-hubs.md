# Paths were chosen by what the ledger shows alone (runner-1, runner-2)

A model that operated 0.6.0 on real processes found both.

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

**The trade-off.** A token's cheapest quote held its opens for an hour, which would have failed every open on the way round. A quote now replaces an
earlier one that only a hub's silence keeps from being met. So a client that shares a token with another, for the same counterparty and stakes, can
open at a price that only the other read. Naming `accept_rate_ppm` prevents that. A hub that has raised its rate does not shed its quote in this way.

An open that is held to the dead hub's price, with no new quote, still waits a window for it and fails. Failing at once would also fail those that a
quick restart lets through.

**Tests.** `DeadHubTest`, `QuotesTest` and `HubLivenessTest`. A hub that answers pings and carries nothing is still `BlackHoleTest`'s.

## runner-2: a hub that rebalanced was ranked as unfunded

`Paths.isFunded` took a side's deposits less its withdrawals, which falls as a hub takes out its winnings. The ledger cannot tell that from a hub
that empties its side. Counting deposits alone would send quoted opens to an emptied hub. So a side that has deposited the stake also counts as funded if
the channel still holds more than its deposits and the other stake, or if it has taken out more than it ever put in.

One case is left. A hub whose deposits add up to more than the channel holds, and whose withdrawals are within one stake below them, still ranks as
unfunded. The test is in `PathsTest`.
