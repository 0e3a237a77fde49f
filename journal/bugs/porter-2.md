# porter-2: a decision of `recover` stayed in force while the standby went on

**Found by** a model that tested the code for 0.8.0. The operator ran `recover` on a stopped machine. The standby came back first and confirmed a
transfer of $50,000. Three keepers then lost their disks. The first copy refilled them from its old disk unasked, and the repeated request paid again.

**Cause.** The fix of [twin-13](twin-13.md) spared notes of a loss, since the node must restart to use one. Nothing said how soon.

**Fix.** Beside a standby, such a note holds only within the run of the machine in which it was written. The supervisor takes it back before it first
starts that node, and so `recover` refuses a stopped machine. That also covers the note of a node that saw its keepers' loss itself, a standby that is
added later, and notes of 0.7.0.

**Other options,** weighed by reading. If each boot of the node took the note back, a running node with a standby could no longer refill its keepers. A
time limit needs a clock and a new format. A note that covers only the disks that were blank at the time misses those that come back and are lost again.

**Test.** `RecoverTest.besideAStandbyNoDecisionOutlastsTheMachinesRun` fails without the fix.

**Cost.** If the machine stops between the decision and the node's start, the operator must run `recover` again.

**What that left** showed as [chaser-6](chaser-6.md), whose fix replaced this one and its test.
