# Ending the last signer's option

**Problem.** The manual said that the last signer's option was short. In fact a live contract never gave up on a proposal: an end could keep a signed
settlement, go on renewing, and show it 30 days later if that paid. On an open the wait was 30 hours. We had counted on "a higher version or a
freeze", and nothing made either happen. The simulator's audit allowed any version that the end had signed, at any time.

Only the ledger can kill a signature, and its only tool for that freezes the contract. So the question was whom to freeze, and when.

**Options.** Each row is the built code with one edit. The first two columns count contracts claimed for a missing answer or release in schedules with
no cheat: 500 with lost messages and quick restarts, and 500 with long outages too. In the others, one end sends five updates a block over 100 contracts,
and the other is away for 2 or 6 windows; they count the contracts frozen.

| | choppy | stormy | marks, 2W | marks, 6W | payments, 2W | payments, 6W |
|---|---|---|---|---|---|---|
| no short wait, as before | 0 | 1 | 0 | 0 | 0 | 0 |
| 4 windows for any proposal | 0 | 6 | 0 | 49 | 0 | 49 |
| 4 windows, but not for marks | 0 | 3 | 0 | 0 | 0 | 49 |
| **the same, and a ping before a payment on a quiet contract** | 0 | 5 | 0 | 0 | 0 | 3 |
| the same with 1 window | 2 | 37 | 0 | 0 | 3 | 3 |
| with 2 windows | 0 | 8 | 0 | 0 | 3 | 3 |
| with 8 windows | 0 | 1 | 0 | 0 | 0 | 0 |

**Choice.** Four windows is the shortest of these that rides out an absence of two minutes. It has a floor of four minutes, because a restart takes
seconds of the clock however short the windows are. The ping is what keeps a long outage from freezing every contract that is paid during it: only those with a payment
just before and just after the node went are left. It costs a round trip, with no signature or save, on a contract that has been quiet. We did not time that.
The stormy counts are too small to tell the three middle rows apart.

Two more were worked through on paper only.

- *An expiry in the version.* The ledger cannot tell when the second signature was made, so an expiry would also end versions that were complete in time.
- *A claim that does not freeze*, after which the contract goes on from the version that stood. That would remove the price altogether. It needs a new kind of dispute on the ledger and
  in the keepers' watchtower, and a rule for versions signed during it. It is the next thing to try if freezes prove common.

**The wait runs from a step's first signature.** Timed from the latest, the other end could overtake each version with an empty one and get a fresh signature for ever.
The mutation `p10-overtaken` does that, and the simulator catches it.

## Leases that back nothing

The same kind of fault held money: an old lease that the other end would not close, a new one that it never let a version name, and the new lease of a move whose id it had used for a mark.
The last was kept because the move's bookkeeping was cleared where the move ended, and that was one more way to end. It is now cleared whenever there is no move.
All of them take one way out: a hand-off after four windows, which freezes nothing, and a claim after twelve, since the holder gains nothing and a freeze costs both ends.

We first gave an unprompted move an id made from the contract and its lease, so as to recognise it. Seed 837 then withdrew such a move and saw the next one signed under the same id. The id is now unique and carries a tag.
A later seed showed that a renewal completing late restarted the wait at the second end.

We left the six hours at maturity. 600,000 contracts settle together there, at the node's pace, and with one hub away a short wait would put all of its share on the ledger.

## The details in 0.7.0

A node answers the ping that comes before a step only if it has just saved something, and an idle one makes a save to find out whether it can. A node
that has not seen the ledger for a third of a window, as after a pause, may have old mail to read, so it waits two blocks and then pings. It also
pings before it signs a change of collateral whose new lease is over a third of a window old.
