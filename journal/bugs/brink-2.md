# Marks that waited for a sleeping counterparty silenced every stream of their token

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** After 2,000 marks had been repeated six times, no stream of that token gave a result until the counterparty came back.

**The cause.** Each try held its share until the party replied, up to eight for a request, and no stream was read while half of the share was used.

**The fix.** Repeats join the first try, and count only while their clients wait. A stream is held back only while commands of its own are under way and none has outlasted its wait. See [one entry for each request](../one-entry-a-request.md).

**The test** is `SharesTest.repeatsCountOnceAndWhatWaitsSilencesNoStream`.

**The cost.** A burst that outlasts its `wait_ms` is now refused past the share, where it used to lie unread.
