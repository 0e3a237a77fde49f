# A client with both addresses went to a replaced copy that answered first

A model that tested 0.7.0 found it. Up to 4 of 16 commands failed, though the other copy served throughout.

**Cause.** `NodeCopies` took the first epoch that it heard, and a copy that is cut off from its keepers keeps its epoch.

**Fix.** It takes the first answer only if that copy is ready, and otherwise waits for the other. That costs up to 3 s, once, when one copy is not ready
and the other is frozen.

**Test.** `NodeCopiesTest`.
