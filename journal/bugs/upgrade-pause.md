# upgrade-pause: a node with no standby pauses while it restarts

**Open.** The full form of `RollingUpgradeTest` found it, and fails its limit of 10 s on it. CI does not run that form.

**Cause.** Nothing serves a node's parties between its stop and its start, which [took about 12 s on one core](../rolling-upgrades.md#the-full-test). No command fails, and a standby avoids the pause.

**Test.** `AcrossUpgradesTest.aPaymentToANodeThatRestartsIsDoneWithinTheLimit` is expected to fail. It runs in the simulator, where the restart's 12 s are an input.
So it records the miss, but measures no start, and would not notice a faster or a slower one. Its passing twin shows that the protocol adds less than two blocks to a payment: it takes 14.3 s.
An open that the restart interrupts took up to 44 s there.
