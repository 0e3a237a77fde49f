# restorer-4: a restored copy that could not work stopped the working one at that one's next restart

**Found by** a model that tested 0.10.0 on real processes, before its release.

**How it showed.** A backup that lacked a party's key was restored while the node ran, and rightly held back. The working copy was restarted. The restored one signed an epoch in the gap, so the
working one stopped for good, and that party had no node.

**Cause.** [steward-5](steward-5.md) made a restored copy show that it is fit before it replaces one that saves. But it still took the log from one that had resigned or was silent, with no such check.

**Fix.** Once two keepers have told a restored copy of another at work, [it starts only when it is fit](../who-may-sign.md). It gives up when the other has restarted.

**Tests.** `SecondCopyTest.aRestoredCopyWithNoKeyWaitsOutTheOthersRestart` and `ReplacedCopyTest.aRestoredCopyThatFoundAnotherAtWorkStartsOnlyWhenItIsCalled`.

**Cost.** If the old copy then dies, an unfit one serves only once its operator restarts it. Its status says so.
