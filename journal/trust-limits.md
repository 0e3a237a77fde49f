# One limit on all that trust approves

## The problem

Trust checked only that a price was within the band. A trusted party chose the size, and the publisher that the band is measured against, so it could take
a party's whole channel in one deal. `trust_anyone` checked nothing.

## Options

They were weighed on paper, by what a dishonest trusted party can take with a limit of `L`. Only the last was built.

| limit | it can take |
|---|---|
| For each deal | Everything, in many deals (`p8-small-deals` in the simulator). |
| On stakes that are open | Everything: open at one edge of the band, settle at the other, and repeat. |
| For each day | `L` a day, for as long as nobody looks. |
| On all stakes ever put up | `L`, but an honest desk uses it up with trades that cost it nothing, and so would set it huge. |
| **On open stakes, plus all that was lost** | `L`. Stakes that come back are free again. |

Stakes alone miss what trust can give away on contracts that a person opened: settling each at the edge of the band gives up a tenth of its notional with no stake
raised and perhaps no loss booked. So the difference from the published price counts too, at the moment of approval. That is counted even if the step is never signed,
and a loss on a contract that trust both opened and settled can count twice. Both errors only send asks to a person sooner. Gains never refill the limit,
so honest market losses use it up in time, and the owner has to raise it.

The publishers are a list with no wildcard, and it starts empty. The list applies to opens only: on an existing contract the owner has already accepted the publisher.
A running balance has no publisher and cannot lose by itself, but could lock a stake for ever, hence the limit on days to maturity.

`trust_anyone` now means only that everyone is trusted. The drill and the simulator need what it used to do, and ask for it by `any_price` and an explicit limit.
A policy saved by 0.4.0 is told apart by its first byte, which was a flag, and reads with the default limits.

## The details in 0.7.0

Trust does not approve an ask again once its owner has withdrawn that approval. If the blotter has a row for an open, that row decides. With
`--trust-any-price` the band and the checks on a forward's terms are dropped, but a mark that could set the payout of a `forward.1` still waits for a
person.
