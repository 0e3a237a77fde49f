# The tail was the disk's, and not the keepers' own writes

**Problem.** On the full book, 20,000 updates a second had a median of 9 to 11 ms and a p99 of 35 to 70. On small books the p99
was 20, with an unexplained 62 for skewed traffic in one benchmark.

**How we knew.** We logged every update over 25 ms, every keeper's sync over 5 ms and every collector's pause, on one time line.
Nearly every group of slow updates followed a sync of 7 to 40 ms at all three keepers at once. A small program then synced in a loop
for 2 s while another thread used the same disk:

| the other thread | longest sync, ms | time in syncs over 5 ms |
|---|---|---|
| nothing | 4 | 0 |
| writes 256 MB and syncs at the end | 97 | 97 ms |
| the same, starting write-back after each MB | 67 | 132 ms |
| the same, with a rest of 6 ms after each MB | 2 | 0 |
| deletes a file of 256 MB | 24 | 44 ms |
| truncates it 4 MB at a time | 7 | 7 ms |

So there were two causes. The nodes' RocksDB, which is "never synced", syncs every file that it finishes, and wrote them as fast
as it could. And the file system discards freed blocks, so each file that a merge left behind stalled the device when it was deleted.

**Choice.** RocksDB has a setting for each: a rate limiter, which keepers already had, and a file manager that deletes
2 MB at a time. A book of 500,000, one run each:

| | even updates: p99, ms | 3,000 opens a second: p99, ms |
|---|---|---|
| Write-back after each MB | 33 | 290 |
| And paced writes and deletions, with the drill on a collector that does not pause | 16 | 143 |

**A second stall.** Young collections in the traders took either 4 ms or 12, with the extra time in the kernel. We guessed that
the collector's threads spun too long at the end, and tried fewer threads, fewer spins and earlier promotion, each in one of four processes. None
helped. Each collection promotes a few megabytes, and the first touch of a huge page is slow on a virtual machine, so a busy node now touches its heap when it starts.

**Wrong guesses.** We had suspected the collectors and the keepers' merges. And the kernel's count of bytes written by a keeper's log, 130 MB a second for
26 of entries, looked like the cause; the device's own count showed 16 KB a sync, so it is only how large pages are accounted.
