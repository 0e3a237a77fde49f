# step-2: a change of collateral was signed for an end that had gone

**Found by** a model that followed a lead from [path-1](path-1.md), in the simulator. It was not run on real processes.

**How it showed.** The second end signed the new lease of a top-up and stopped. That signature reached the first end half a window later, as it does
after a pause of the first end or a hub. The first end signed the top-up, and the contract froze four minutes later.

**Cause.** A move needed no sign of life, since the other end had just signed its lease. But a lease has a window in which to arm, and a restart can
put off the move's signature for longer still.

**Fix.** A change of collateral whose lease is over a third of a window old waits for the answer to a ping, as a payment does. If none comes in four
minutes, it fails with `EXPIRED` and its lease is ended.

**Test.** `OptionsTest.aLeaseThatArmedLateGetsNoTopUpSignedForAnEndThatHasGone` failed without the fix.
`aTopUpWhoseLeaseArmedLateIsSignedOnceTheOtherEndAnswers` holds that such a top-up still goes through.

**Cost.** Such a late change takes one more round trip. A second end on 0.4.0 does not know the ping, so there it expires and must be asked for again.

**What is left,** by reading. An armed lease holds a stake whether or not a version names it. If the other end stays away for twelve minutes, the
contract is claimed to free that stake. That is part of [read-12](read-12-freeze.md)'s known issue.

**Wrong guesses.** I expected to hold back every move. A change of path alone is claimed only after those twelve minutes, so holding it back would gain
little, and an open that is claimed freezes no running contract. A renewal is checked against the height at which it is signed, and sets no payout
between the ends. A grant of credit only paces rounds, so its age can cost nothing but time.
