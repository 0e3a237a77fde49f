# A thaw undid a `settle-alone` that was `DONE`

**Found by** a model's reading of 0.7.0 (k1-29). Four runs on real processes missed the moment, and the simulator shows it.

**How it showed.** A frozen contract's node had offered a thaw. Its owner then asked to settle alone, and was told `DONE`. The other end sent the thaw to the
ledger, and the contract was live again. The node claimed it anew, but only if it was running, and its owner had no reason to leave it on.

**Cause.** `DONE` meant that the ledger showed a claim, though this end's own signature could still undo that.

**Fix.** The request stays pending while a thaw that this end has signed can land. It is done when that has run out, or when the ledger shows the new claim.

**Tests.** `ThawTest.anEndThatSettlesAloneWhileItsThawIsOutClaimsAgain` and `itIsDoneOnceThatThawHasRunOutAlsoAfterARestart` failed before the fix.

**Cost.** Such a request can take four minutes.

**Beside it.** A settlement that waited for the same offer said that it waited for "its turn at this node". It now names the release and the thaw. Those words
have no test.
