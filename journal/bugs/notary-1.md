# A standby that was far from its keepers was never ready while its node was busy

**Found by** a model that tested the promises on real processes.

**How it showed.** A standby was 40 ms from its keepers, and its node made about 250 payments a second. The node warned `standby_away` in all of 100 looks, and
refused a switchover.

**Cause.** A standby kept up only if a reply had lately ended at its keeper's head. A keeper that is asked for committed entries sends only those, and a busy
node's head is always further on.

**Fix.** A standby also keeps up once it has read all that the keeper had committed.

**Test.** `SimulationTest.aStandbyIsReadyOnceItHasReadAllThatIsCommitted` failed before the fix. It also shows that one committed entry less is not enough. With
the fix, the tester's script saw a ready standby in all of 100 looks, at 156 payments a second.

**What failed.** A first test gave the simulated standby a slow link and a busy node, and failed with the fix too. Simulated keepers send five entries a reply,
so they do not model this case.

**Cost.** A standby that is called ready may have one more round trip to read before it serves.
