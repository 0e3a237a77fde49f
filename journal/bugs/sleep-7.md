# sleep-7: depositing what `MANDATE_SHORT` asked for did not make the next mandate whole

**Found by** a model that tested 0.7.0. One of a channel's ten leases asked for $395.91. After a deposit of twice that, its next mandate was for 5 days of 17.

**Cause.** The event named what one lease lacked, but a renewal could take only that lease's share by size of what was free. The sum also left out the
day by which the next mandate reaches further.

**Fix.** A short lease records the reserve that its next renewal needs, and the event names the difference. What is free in a channel goes first to those
lacks, in proportion if it is too little. Only the rest is shared by size. So neither a full lease's renewal nor a new lease's long mandate takes the deposit.

**Other options.** Naming the deposit that the old rule needs would ask for it once for each short lease, each time multiplied by the number of leases.
Sharing by size among only the short leases fails when they lack different amounts.

**Test.** `SleepTest.whatTheWarningsNameMakesEveryShortMandateWhole`.

**Cost.** A short lease's record has one more number. While a channel is short, its full leases get no more reserve, and so come to warn too. The sum does
not cover a rise in the rate, or a renewal that the owner's absence puts off past the term.
