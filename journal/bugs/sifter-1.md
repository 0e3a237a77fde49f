# A newcomer's `keeper serve` line fenced another member's log for good

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** The keepers' owner ran a newcomer's line `NEWCOMER/MEMBERS-LOG/NEWCOMERS-KEY`. The newcomer's node then fenced that log with an epoch under
the second key, which the true key can never pass. The member's backup restored nothing, also after the line was undone. The line `MEMBER/ANY-LOG` stopped the
member's saves with no warning.

**Cause.** `keeper serve` took any name on trust, and dropped whichever entry had the same log or identity. A guest's application always had to be signed.

**Fix.** `ServedLogs.requireConsent` has the rule, and every keeper is checked before any is changed. A log that a keeper has gets another identity or key only
if all of its keys have signed the new name. The same holds for a second key of a log that was forgotten. A node that is served gets no other log. The
signatures follow the name, after a colon.

**Test.** `ServeLinesTest` tries each forged name with no proof, the stranger's own, the member's earlier one and both. `ProcessFilesTest` gave a guest a new
identity with no proof, and now signs its line.

**Cost.** A printed line is about 500 characters longer for each key. A line that 0.7.0 printed for a new identity is refused.

**Not taken.** An application's proofs sign only the identity, so a stranger could put a proof of its own key beside a member's. A proof in every line would
break the quota line of `keeper replace`, which is printed where the node's keys are not.

**What failed.** I first signed the lines of `keeper replace` too. A repeat then printed other lines, since no two signatures are alike. They are for a new
keeper, which needs no proof. I also first made the proof an option. That broke the script of store-11, which copies only the name and `--keepers`.

**What it left.** A signed line did not expire, a keeper took the first line for a log on trust, and anyone could change whom it asks for a log.
[A later fix](latch-1.md) has the node sign the whole line and the time.
