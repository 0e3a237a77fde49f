# A feed of windows for those who defend

Keepers on thin lines heard of a stale claim only after an exit's hand-offs, and [it stood](bugs/swamp-3.md). The aim is that a line of 2 Mbit/s will do.

Such a line carries about 475 KB in a block of 2 s, and a window is 30 blocks. On a path of three hubs, a pot's status takes 67 bytes, or 114 with a
window. The busiest hub has 390,000 leases, and their pots are judged at 1,000 a block. The figures in this table are arithmetic.

| option | the hand-offs | the judging | a start in the middle |
|---|---|---|---|
| Every status, in order, as in 0.8.0 | 26 MB, or 55 blocks | About 230 KB a block | Every lease that the ledger has ever seen, in no useful order |
| Leave out unjudged pots with no window | Nothing | The same | Still every judged pot |
| Send each window's opening, changes and end | Nothing | The same, which is more than a third of the line | 3.4 MB |
| **The same, but an end only if it is early** | Nothing | 114 KB a block | 3.4 MB, most urgent first |

A third matters, because a keeper may share its line with a node's two streams. `WindowFeedTest` runs the real feed at full size over a modelled line.
A follower that stays hears of every window in its own block. One that comes back in the middle has heard of all within 7 blocks, or 21 on a third of the
line, and of each before its end.

A replica keeps one sorted map of the open windows, which every follower reads as it goes. So a keeper's snapshot no longer waits for one of the 16 places
for snapshots. Channels come first, since one can be worth thousands of leases. Bytes in a socket's buffers cannot be overtaken, so a follower that is
half a window behind drops its connection and asks for a snapshot.

A node needs every status, in order. A second stream for each node would halve the number that a replica can serve. So `WindowWatch` follows windows only
while the node starts, or its view is a ninth of a window old. That also covers a feed which waits for a busy party.

No order helps if windows open or change faster than the line carries them, which is about 4,000 a block. Only bonded claims, full hand-offs and further
answers can come that fast. Claims on channels should then still be heard of in about half a window, which has not been measured.
