# hold-3: a hub closed an absent end's channel for cents of interest

**Found by** a model that tested waits on real processes, before 0.6.0 was released.

**How it showed.** A hub handed off a lease while its first end was off, and had its principal back within the window. Six hours later it closed that
end's channel for 8 cents, which handed off the end's other lease. The manual promised both that the hub closes no channel, and that it closes that of
a neighbour that refuses to pay.

**Cause.** `Arrears` took any unpaid amount for a refusal, and did not ask whether the neighbour was there.

**Fix.** If a hand-off leaves a hub only interest or its interest reserve in a proxy, it pings the neighbour. It closes the channel after six hours if
the neighbour has been answering for three windows (`Presence`). Otherwise it waits a whole lease length, by when the absent neighbour's other leases
have run out. The money stays in the proxy meanwhile, and the verdict is final.

Never closing would leave an unattended hub without the interest that it is promised, if the neighbour never returns. So the manual now names the 48
hours, which it did not before.

**Test.** The three cases of `AbsentNeighbourTest` with `Interest` in their names. The one with a neighbour that refuses passed before too. Two more
are from [a review](../review-of-tests.md#the-wait-for-an-absent-neighbour), which also weighs the 48 hours.

**Cost.** From a neighbour that stays away, or ignores pings, the hub gets that interest after 48 hours in place of six. Its fee reserve for the lease
and its free balance in that channel wait as long, unless its operator closes the channel. `back_by` allows for that.

**Wrong guesses.** One answer to a ping looked like proof of a refusal, but an honest end that has just come back answers before it has paid.
