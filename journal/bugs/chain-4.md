# A newcomer that died while it copied blocked every later change of replicas

A model that tested 0.7.0 found it. A second `replica admit` said for 90 s that its newcomer was copying, and ended only after the leader's restart.

**Cause.** Ratis looks at a newcomer only when one answers or the leader is idle. The leader dropped later requests in silence, and the command took
each for progress.

**Fix.** `GroupChanges` has Ratis look ten times a second, so a change whose newcomer is silent or halted for 11 s is given up. The leader answers a
request with what it did: it has begun, another change is under way, or the last try failed and why. A change whose command was interrupted gives way
to a later one.

**What failed.** Telling Ratis that a slow newcomer was well also put off its heartbeats, and a repeat on a quiet log hung. An older test caught that.

**Test.** `FaultsInAChangeTest.aChangeWhoseNewcomerDiesIsGivenUpOnABusyLog` and `aNewcomerThatNeverGetsItsWholeStateHasNoSeatAndGivesWayToAnother`. The
script was ported to gather a majority's approvals first,
and a second model checked the port.

**Cost.** Ten small calls a second to each newcomer, while it copies.
