# vault-4: files that were put back counted for a node that was off the list

**Found by** a model that tried to break the fixes of [keep-3](keep-3.md) and [late-3](late-3.md) on real processes, before 0.6.0 was released.

**How it showed.** A node saved on a keeper's new files and was taken out of `serves`. The old files were put back. Once added again, the node started
without the saves that only the new files had.

**Cause.** `Mending.onPutBack` marked only the nodes that were listed at that start.

**Fix, test and cost.** See [mend-1](mend-1.md), whose marks name the set of files that holds each node's last saves. That model's script passed once
it was adapted to those marks. Nobody else checked that adaptation.
