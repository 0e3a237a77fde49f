# A restore that was given up stopped the later copy, whenever its machine came back

**Found by** a model that tested 0.10.0 on real processes, before its release.

**How it showed.** A machine lost power during `restore`, so the node was restored on another, and served. When the first machine booted, its copy fenced the one at work.

**Cause.** `data/restored` was an order to replace any copy, with no end.

**Fix.** The note holds the time of the restore, or that of the latest epoch which the command saw if that is later. It is no order against a copy that has started since. The node hears a quorum of
its keepers before it acts on it. An hour's limit would have left the case open for that hour.

**Tests.** `RestoredNoteTest`.

**Cost.** If the old copy restarts between `restore --no-start` and the new one's start, it must be stopped by hand.
