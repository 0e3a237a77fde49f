# seeds-3: two ends dated an open differently if it was signed in block 0

**Found by** seed 744564 of the simulator, one of 43,000. Only a simulated party can sign in that block.

**How it showed.** The proposer booked the open in block 1. The other end, which got the proposal late, booked it in block 26.

**Cause.** A proposal names its block, and 0 stands for none. The proposer's record has 1 for 0, but the message did not.

**Fix.** The message names at least block 1, and a party in block 0 takes such a proposal. The first commit lacked that second part, which failed nine of the simulator's tests. An end that is still in block 0 does not wait for that block. It did at first, which failed nine tests whose parties never see one.
Such an end keeps block 1 as the date too, which seed 810062994 showed to be missing.

**Test.** `StepDatesTest.anOpenThatIsSignedInBlockZeroAndArrivesLate`, and that seed in `SchedulesTest`.

**Cost.** None.
