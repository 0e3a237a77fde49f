# tally-1 and 3: an earlier `keeper serve` line, or an old copy's, shut a node's present identity out

**Found by** a model that tested the fix of [latch-1](latch-1.md) on real processes.

**How they showed.** In tally-1, `keys new-identity` ran twice in a day, and the keepers' owner ran the second line before the first. The node was shut out, and
so was its fresh line. In tally-3, `keeper replace` on a standby that still had a leaked identity gave the log back to it.

**Cause.** A keeper took the order in which lines were run for the order of the identities, and trusted any node in its own folder.

**Fix.** `former.toml` notes when the line that changed a log's identity was signed, and an earlier line is refused. An identity that was shut out stays out,
for local commands too. `keeper replace` skips a copy that has one, and prints no line for it.

**What failed.** I first let any later line bring an identity back. An old copy signs with today's time, so that widened tally-3.

**Tests.** `ServeLinesTest.anEarlierLineDoesNotDisplaceALaterOneThatWasRunFirst` and `anOldCopyBringsNoIdentityBackThatWasShutOut`.

**Cost.** If a node's clock was ahead when it changed identity, its next line is refused until that time, which is a day at most.

## The old copy refuses to sign, in 0.9.0

A keeper that never had the old identity, such as a new one, still took an old copy's fresh line for a change of identity. It then shut the present one out.
Nothing in a line can show which identity is the later, so the fix is at the signer. In `keeper use` and `keeper replace`, a copy that has a standby first asks the
ledger where its parties are listed. If that is under another identity, or the ledger does not answer in 10 s, it signs nothing and tells no keeper of its machine.

| option that lost | why |
|---|---|
| Only the line of `keys new-identity` may change an identity. | A new keeper that got the old copy's line first would then refuse the right one. |
| Only a copy that serves may sign. | A node that has lost half of its keepers cannot serve, and must name new ones. |
| `keys new-identity` refuses a node with a standby. | It adds steps in the middle of a leak, and the removed standby's folder could still sign. |
| The keeper's machine asks the ledger. | A node that has only just joined is not listed, so no listing would prove nothing. |

**Test.** `TwoCopiesTest.aStandbyWithAReplacedIdentityNamesItToNoKeeper`. It replaces a test that was expected to fail, which gave a keeper such a line directly.

**Cost.** The keepers of a node with a standby cannot be changed by hand while the ledger is down.

**What is left.** A folder that names no standby asks nothing, so one that was restored from a backup with an old identity can still sign for it.
