# caveat-7: with far keepers, a done mark was pending again after a restart

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** Both ends stopped in good order, and one started again. The repeats of its last two marks were `PENDING` while the other end was off.

**Cause.** The acceptance of a joint version was not saved, so a repeat asked for it again. Replies about earlier versions queued behind that one.

**Fix.** The proposer saves the number of the last version that was accepted, in one record for each contract. Other replies pass one that waits.

**Tests.** `JointVersionsTest.aDoneMarkStaysDoneAfterARestartWhileTheOtherEndIsOff` and `anEarlierMarksRepeatDoesNotWaitBehindOneThatIsUnaccepted`
failed before the fix.

**A wrong guess.** At first the reply did not wait for that save, so a node that was killed between the two still asked again. The reply now waits, which
`aDoneMarkStaysDoneThoughItsNodeIsKilledAsItReplies` tests. No quicker rule is sound: until that save, the proposer's disk is the same whether or not the
acceptance came. To answer `DONE` from the version that it holds would confirm a mark that a read at the other end could miss.

**Cost.** A joint version takes a fifth write, of about 60 bytes. Its reply takes four round trips in place of three, as an ordinary one does. That was counted and
not timed. So [joint versions](../joint-versions.md) no longer make a reply any sooner, and nodes could stop proposing them.

**Records of 0.7.0.** That release saved no acceptance, so the node cannot know whether a contract's last joint mark from before the upgrade is done. Its
repeat is `PENDING`, which says just that, and becomes `DONE` when the other end answers.
`JointVersionsTest.aMarkWhoseAcceptanceNoRecordShowsIsPendingUntilTheOtherEndRepeatsThat` checks both. It replaces an expected failure that asked for
`DONE` at once, which would be unsound for the reason above.
