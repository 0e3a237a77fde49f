# closer-1: after earlier settlements, a dead hub was never noticed

**Found by** a model that tested the fix of [laggard-3](laggard-3.md) on real processes. It was never released.

**How it showed.** A desk settled 300 forwards, and a hub then died. With another counterparty, 160 of 200 settlements and all 200 re-routes were refused after three minutes, and so were 20 on a healthy path.

**Cause.** The burst queued for the other end's four places. The hub's line had grown, so it was not pressed, and a close was either prompt or given up, and never slow. Nothing asked the hub, so it was never found dead.

**Fix.** A close that is not done within two blocks has each of its peers asked.

**Test.** `LatePeersTest.aDeadHubIsNoticedThoughItsLineHasGrownAndTheEndsHasNot`.

**What is left.** Until the hub is found dead, such a burst holds up other settlements with the same end. That took 24 s in the finder's control. Credit for closes has now needed three fixes, and should get another tester.
