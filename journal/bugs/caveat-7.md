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

**What is left.** 0.7.0 saved no acceptance. So the repeat of a contract's last joint mark from before the upgrade is `PENDING` until the other end answers.

**Expected to fail.** `JointVersionsTest.aDoneMarkOfTheLastReleaseStaysDoneWhileTheOtherEndIsOff` shows what is left. It deletes the record that 0.7.0 did not
write.
