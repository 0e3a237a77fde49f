# strict-6: a short stall had a switchover refused

**Found by** a model, in one of 100 switchovers of `TwoCopiesTest`, at a load near 190 on 32 cores.

**How it showed.** "this node has a standby that its keepers do not hear", just after `status` had shown it ready.

**Cause.** Keepers pass word of the standby on to the node, and that lapses after two seconds. So a stall of either copy, or of three keepers, makes the
standby seem away for a moment, and the switchover looked only once. Which process had stalled in that run is not known.

**Fix.** A copy that serves waits up to ten seconds for its standby to be ready, and serves meanwhile.

**Test.** `TwoCopiesTest.aSwitchoverWaitsForAStandbyThatHasStalled` pauses the standby, and gets that same refusal without the fix.

**Cost.** If the standby is really gone, the refusal takes ten seconds.
