# user-3: an import whose token ended was refused, though its rows were entered

**Found by** a model that tested real processes as a desk would use them.

**How it showed.** A token was revoked while the node saved its 15,001 rows. `blotter import` exited with 1 and `UNAUTHENTICATED`, and a trade opened.

**Cause.** Every call checked its token again after its work, which is right only for a read. A change that the node gave up waiting for also looked
like one that it had never begun.

**Fix.** A change to a blotter or a token is answered once it is made, and an import checks its token just before it saves. If a busy node gives up
such a change, the detail ends with "it may have taken effect", and the command line exits with 3.

**Tests.** Three in `FalseRefusalsTest`, from `anImportIsAnsweredThoughItsTokenEndsWhileItsRowsAreSaved` on, and
`LostAnswersTest.aChangeThatTheNodeGaveUpWaitingForIsPending`. Each failed without the fix.

**Cost.** A revoked token still gets the receipt of an import that it had begun.

**Wrong guesses.** Taking every `NOT_READY` for unknown was simpler, but a starting node would then have given 3 where scripts expect 4.
