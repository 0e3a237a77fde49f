# Repeats of over 10,000 pending requests filled their token's audit trail

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** A program repeated 12,000 pending opens. From the 18th round its token was refused until midnight, also for repeats.

**The cause.** Only a cache of 10,000 kept a repeat from being written again. Tries that admission refused were written too.

**The fix.** A command is written when it reaches its party, and not again while the trail looks for its outcome. A full trail refuses no repeat of a command that it has, or that has ended.

**The test** is `RepeatsTest.moreRequestsThanTheTrailRemembersAreWrittenOnceWhileTheyArePending`, with `aTryThatIsTurnedAwayLeavesNoEntryInTheTrail`.

**The cost.** A try that never reached its party leaves no line in the trail.
