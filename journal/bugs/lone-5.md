# lone-5: a stake in a half-signed version was reported as free

**Found by** a model that tested 0.7.0. An open through a paused hub failed. `money` said "Nothing is locked", and the channel showed $10,000,000 free,
but only $5,999,310 could be withdrawn.

**Cause.** What is free was worked out twice. A withdrawal goes by `ChannelState.leastFree`, which allows for every version that could still stand. The
reports went by the version that counts.

**Fix.** `ChannelState.halfSigned` is the difference, by that same function. The API gives it as `half_signed`, beside each `free`. The command line and
the console leave it out of what they call free, and `money` lists it as a lock. Its height is the latest of the leases that those versions change.
For a hub that includes the 90 days for which it waits for a neighbour that is merely away.

**Tests.** `MoneyReportsTest`. Its random schedules stop one party for good and let another sleep. `ReportAudit` then checks in every block that the locks
add up to the totals, and that no promised height passes. Every other schedule checks those heights too, once its faults are over.

**A wrong guess.** The first version took that money out of the API's `free`. The drill's audit compares `free` with the signed version and the statement,
as other programs may, so it keeps its meaning.

**Cost.** A program that wants to withdraw all it can must subtract `half_signed`.
