# seeds-2: an unanswered open was renewed above the price of its path

**Found by** the simulator, at seed 56018014, as `PRICE_HELD`. An open was asked for when its path cost 11.2057% a year. One hub then lowered its
rate, so the lease was made at 4.0251%. The other end's answer never came, and the other hub raised its rate. When the lease was due for renewal, the
first end offered 10.0509% without asking its owner.

That is within what the owner was shown, but an open that had been answered would have needed consent. It takes an open that stays undecided for half
a lease length, which is a day on the default clock.

**Cause.** The accepted price falls to that of the path only when the open is done. Until then a renewal was weighed against the limit of the open.

**Fix.** Until the contract is open, `HubPrices.renewalLimit` also holds a renewal to the lease's own price and the policy's allowed rise.

**Weighed.** The check could have allowed the open's limit. That would be a weaker check, and the renewed price would become the accepted one if the
open were then answered.

**Test.** `SchedulesTest.anOpenThatIsStillUnansweredIsRenewedAtNoHigherPrice` is the seed that failed. It was not tried on real processes.

**Cost.** Such a lease is not renewed at the higher price, just as if the path had never been dearer.
