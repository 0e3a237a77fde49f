# A notice stops the interest even if it hands nothing off

**The problem.** At edition 4 a lease's notice drew its pot as its window ended, and was spent if it could not. A hub could arrange that, and then earn for
17 days on a lease that backed nothing ([herald-3](bugs/herald-3.md)).

| option | verdict |
|---|---|
| Take the notice again while it is good | A hub can keep the channel empty for those six hours, and each try costs the end a cent, $3.60 in all. |
| Draw the pot as the window opens | The hub knows when the notice is due, and empties the channel first. It does nothing for a term that has run out. |
| Keep the height at which the window ended, only in the ledger's record | Hubs repay each other before the verdict, by their own sums. They would disagree with it. |
| Keep that height in the lease's status, and take the notice again only when it can hand off | Chosen, and the only one built. |

**What it costs.** A cheating end can now stop a hub's interest without a pot, by emptying its own channel under its own notice. So every party hands off
at once on seeing the height, and signs no further term. The hub's money comes back a few blocks later than by a notice that works, and it pays the
hand-off's fee. The status has a new tag, which 0.8.0 cannot read.

**A wrong guess.** The first design also barred a close after the stop. After an outage that passes the deadline, that would have closed a channel between
honest parties. A close is allowed, with interest up to the stop.

## One test of whether an answer adds anything

Four places each had their own, and three were wrong once a lower rank could set the price ([herald-4](bugs/herald-4.md), [herald-8](bugs/herald-8.md)). All now
ask `Given`, which holds the highest rank and the highest number of a term.

The newest number is not in the status, though that would tell keepers when to stop. The ledger notes it between blocks, so that it takes no room, and
statuses change only in blocks. So a keeper repeats a newer term until the window ends, and the ledger refuses each repeat before it checks a signature.

## In the simulator

`InterestCheats` plots in 13 of each 73 schedules with cheats, chosen so that no seed that was pinned by then is among them. `InterestLimits` checks every schedule from edition 5 on.
The audit of a hub's interest now ends at the stop, and `InterestLimits` checks that only a notice or a late pot sets one.
