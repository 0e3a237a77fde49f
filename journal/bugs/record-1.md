# record-1: an unfinished renewal cost more than the accepted price

**Found by** a model that tested that part of 0.5.0.

**How it showed.** Two hubs at 20% and 4% swapped their rates, and one declined the renewal. The first end had accepted 24%, and paid 40% from then on.

**Cause.** `RenewalPrices.clear` weighed the sum of a draft's rates. `LeaseInterest.owed` pays each hub its highest rate among the held term and all
unfinished renewals, since no hub can tell which of them will complete.

**Fix.** `RenewalPrices.priceOf` weighs a draft that raises any hub's highest rate at the sum of those highest rates. If that is over the limit, the
contract moves or its owner is asked. The move tries the same hubs first, because a new lease has no older rates to pay. Paying less for an unfinished
renewal was no option: hubs of 0.5.0 would refuse the close.

**Test.** `HubPriceTest.hubsThatSwapRatesAndLeaveTheRenewalUnfinishedGetNoMore` and `hubsThatSwapRatesKeepTheContractOnANewLease` fail with the old sum put
back. The simulator's `PRICE_HELD` now adds up the highest rates of what a first end has offered, and the mutation `p10-torn-rates` puts the bug back.

**Cost.** When one hub rises and another falls, a contract at its limit takes a new lease where it used to renew. That needs the other end, and room for
both leases. A contract that may not move asks for consent to the sum of the higher rates, and is handed off without it.
