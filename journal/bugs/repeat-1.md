# repeat-1: a repeated bulk settlement exited with 1 under a new token

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** `bulk settle` was run again under its id with another trading token, or after the upgrade. It exited with 1, though one row had
been done and another then happened.

**Cause.** The command line asked the node about the bare id, and its rows are sent as `ID/part`. A trading token's choices are its own, so the id
looked unused.

**Fix.** A command whose parts come from the state never takes a given id for unused. A stop before it sends, and `REQUEST_REUSED`, exit with 3.

**Test.** `ExitCodesTest.aRepeatUnderAnotherTokenIsNoRefusal` and `aRowsIdThatAnotherTokenHasUsedIsNoRefusal`. Both failed with the fix undone.

**Cost.** A bad file under a script's own id exits with 3, where 1 would be true.

**Wrong guesses.** A marker that all tokens see would not cover a first run by 0.5.0.
