# ci-1: merged files that were never deleted

**Found by** a model that ran `.ci/run` twice on 0.5.0. `MergesTest.tooManyFilesAreMergedAndTheLatestValuesStay` timed out about one time in six.
The other half of ci-1, in `FaultsTest`, is in ci-1-faults.md.

**How it showed.** The merge was made, but its 16 inputs stayed on the disk. A keeper that then went quiet kept that room.

**Cause.** RocksDB deletes a merge's inputs when the merge ends, unless a reader still holds the version that names them. An iterator looks for such
files when it is closed, but a plain `get` does not, so they wait for the next flush or compaction. A keeper has none of its own, since it only ingests
whole files. `GarbageSample` makes such look-ups while files are added, and the watchtower makes them at any time.

**Fix.** After a merge, `Merges.sweep` makes RocksDB look again every half second until the inputs are gone, by forbidding deletions and allowing
them anew.

**Test.** `MergesTest.filesThatWereBeingReadAsTheirMergeEndedAreDeletedToo` reads from four threads during a merge. Without the fix it failed four
repeats of five, each after 60 s. The old test is unchanged.

**Cost.** One listing of the folder every half second, only while a merged file is still held, such as by a full copy that is being sent.

**Wrong guesses.** The report also suspected an ingestion that is under way. The new test has none at that moment and still failed, so readers are
enough. The sweep covers both.
