# fitter-2: a restore into a volume that was killed could be neither repeated nor started

**Found by** a model that killed the operator's commands at each of their renames, on real processes.

**How it showed.** `restore` into an empty folder was killed as it moved its files into place. The repeat said that the machine already had that process, and `status` found none. Nothing was lost.

**Cause.** A volume cannot be replaced, so it gets its files one by one, with the config last. The next draft took the files that had been moved for someone else's.

**Fix.** `Draft` lists the files before it moves any. While the config is still in the draft, those are cleared away with it. A folder with any other file is still left alone. The commands that add a process use the same class.

**Test.** `DraftTest.aVolumeThatWasFilledInPartIsFilledAgain`. The two tests after it show that nothing else is deleted.
