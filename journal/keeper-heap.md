# What filled a keeper's heap

**Problem.** In a [full-size run](full-size-runs.md) a restarted keeper fell behind in the exit, copied a node again, and ran out of
a heap of 512 MB. That run left no dump, so we rebuilt the situation: in `SmallHeapTest` a real keeper process copies two nodes that
go on writing, while a stand-in ledger shows it open hand-offs. One run each.

| build | heap, hand-offs | result |
|---|---|---|
| 0.2.0 | 128 MB, 100,000 | Out of heap |
| 0.2.0 | 512 MB, 400,000 | Survived with 483 MB live, in full collections of 1.5 to 1.7 s back to back |
| now | 128 MB, 100,000 | Passes |
| now | 512 MB, 400,000 | No full collection for want of room; 233 MB live at the end |

**The copy was the least of it.** By a class histogram, 313 MB were ledger statuses, at 390 bytes each. The watchtower held one for each
open window, and a snapshot brought them all again before any was let go. A snapshot also has every lease that ever concerned the
keeper's accounts, so it grows without limit. Write buffers could add 320 MB, and more, because a stage was cut only after the
32 MB queued for it had gone in too. Pauses like those would make a keeper fall behind. We cannot tell whether the failed run had a snapshot.

| option | |
|---|---|
| Drop from a snapshot what has no window | On paper: ends the growth with history, but an exit's own statuses still come twice. |
| Keep statuses encoded | On paper: about as small, but each save of a disputed record would decode one. |
| Take a snapshot in parts, and keep three numbers and the accounts | Chosen. Each dispute is stamped with the height at which it was seen, so the last part can drop the rest. |

**Copying twice.** By reading: a copy starts at a checkpoint and needs the log from there. That log was 1 GB for all nodes, which
is ten seconds at 100,000 updates a second, and a copy of 500 MB takes as long. The source now keeps its log for a reader. Its new
files must then be filled with zeros instead of reused, which doubles the log's writes for that time.
