# caveat-7: with far keepers, a done mark was pending again after a restart

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** Both ends stopped in good order, and one started again. The repeats of its last two marks were `PENDING` while the other end was off.

**Cause.** The acceptance of a joint version was not saved, so a repeat asked for it again. Replies about earlier versions queued behind that one.

**Fix.** The proposer saves the number of the last version that was accepted, in one record for each contract. Other replies pass one that waits.

**Tests.** `JointVersionsTest.aDoneMarkStaysDoneAfterARestartWhileTheOtherEndIsOff` and `anEarlierMarksRepeatDoesNotWaitBehindOneThatIsUnaccepted`
failed before the fix.

**Cost.** A joint version takes a fifth write, of about 60 bytes. Its reply does not wait for that.

**What is left.** A node that is killed between the reply and that save still asks again, so that mark's repeat is `PENDING` until the other end is
back. So is that of a contract's last mark from 0.7.0. Neither ever fails or acts twice. To wait for the save would take away all that joint versions gain.
To answer `DONE` from the version that the node holds would confirm a mark that the other end may not have saved.
