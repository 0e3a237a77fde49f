# ci-7: a test took a short page for a fault

**Found by** the full check, at a load of about 100 on 32 cores.

**How it showed.** Two of thirty pages in `SharesTest.manyLargePagesAtOnceAllComeToAClientThatReads` had 905 events and not 1,000.

**Cause.** A page ends after 400 ms of searching, as the manual says. That this ended those two is inferred.

**Fix.** Each reader goes on from its cursor until it has 1,000 events. Any refusal, gap or page of over 1,000 still fails the test, and the node is unchanged.

**Cost.** None.

**Wrong guesses.** The first change took short pages of any size. A second model saw that, so a page may now be short only if its call took 400 ms.
