# roller-5: an approval that was answered `FAILED` stood, and paid

**Found by** a model that tested the second approval on real processes, before release 0.9.0.

**How it showed.** A clerk's token expired while its transfer of $80,000 waited. The approval was answered `FAILED`. Once the token was renewed, the clerk's
repeat paid with no further approval, and a repeat of the approval was `DONE`.

**Cause.** The party saved the approval first. Only then did the API find that it could not start the request, and it gave that as the approval's outcome.

**Fix.** The party is told whether the asker's token has ended, and refuses the approval before saving anything. Once it is saved, its outcome is `DONE`.

**Test.** `SecondApprovalOnNetworkTest.aRevokedTokensRequestIsNotStartedAndTheNodesFilesEndALockOut`.

**Cost.** None.
