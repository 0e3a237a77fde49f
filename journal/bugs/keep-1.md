# keep-1: a keeper threw out the files that its operator had put back

**Found by** a model that tested keepers' damaged files on real processes, before 0.6.0 was released. The fix of [disk-1](disk-1.md) had left it.

**How it showed.** Reads failed at three keepers for half a minute, so each set aside its files, and then its new, empty ones too. The operator put
the first set back as the manual says. Each keeper moved that to `data/replaced` and counted on empty files, and a node without a disk began an empty log.

**Cause.** A start took back readable sets before it looked whether files had been put back. It then took back the emptied first set too, which
moved nothing and deleted every mark. The tie between marks and files was also made only once the files had opened, which in an outage they do not.

**Fix.** The tie now lies in `log`, and is made with the marks. A start looks for files that were put back first, and never takes back an emptied set.
Files that are put back count for a node only if no later set had caught up for it. Before, a set from an earlier damage counted as the latest.

**Tests.** `LastCopyTest.filesThatAreMovedBackByHandStayThoughALaterSetCanBeReadAgain` and
`filesFromBeforeAnEarlierDamageDoNotCountOnceTheyAreMovedBack`. Both failed without the fix.

**Cost.** None.

**Wrong guesses.** I had read this code an hour before, for a lead about two sets, and thought that a sentence in the manual would do.
