# One sequencer, or alternating version numbers

**Problem.** Both parties of a contract or channel propose, and when proposals cross one is wasted.
We expected that to hurt on a busy contract. The other way is for the first party to propose
everything, while the second forwards its steps unsigned and consents when it signs.

**Measured** with both built on the real `Party` ([harness and patches](alternatives/party/README.md)).
Each cell is alternating / sequencer; times are simulated milliseconds, and counts are for each request.

| traffic | round trip | p50 | p99 | signatures made | saves | bytes saved | bytes sent |
|---|---|---|---|---|---|---|---|
| even, 20,000 a second | 0 | 12.7 / 10.5 | 15.0 / 14.8 | 2.00 / 2.00 | 3.00 / 3.00 | 1,306 / 1,306 | 314 / 339 |
| | 80 | 92.8 / 91.1 | 154 / 159 | 2.01 / 2.00 | 2.97 / 2.95 | 1,333 / 1,327 | 316 / 339 |
| Zipf 0.99, 20,000 | 0 | 13.3 / 12.2 | 21.7 / 21.1 | 1.69 / 1.56 | 2.26 / 2.21 | 1,075 / 1,041 | 270 / 274 |
| | 80 | 98.0 / 99.4 | 180 / 178 | 1.30 / 1.16 | 1.66 / 1.61 | 810 / 774 | 211 / 214 |
| one contract, 5,000 | 0 | 16.8 / 14.8 | 22.5 / 21.9 | 0.10 / 0.05 | 0.05 / 0.05 | 45 / 41 | 30 / 44 |
| | 80 | 137 / 135 | 180 / 179 | 0.01 / 0.00 | 0.00 / 0.00 | 19 / 19 | 17 / 37 |

Signatures checked are within 0.04 of those made. Opens, at 10,000 a second, test the channels:

| | p50, p99, max at 0 | p50, p99, max at 80 | made, checked, saves at 80 |
|---|---|---|---|
| alternating | 66, 88, 135 | 546, 811, 1,192 | 14.2, 29.5, 53.4 |
| alternating, the loser goes next | 66, 85, 105 | 546, 728, 827 | 14.3, 29.6, 53.6 |
| sequencer, a hub first on its traders' channels | 66, 85, 93 | 547, 720, 730 | 13.7, 29.3, 52.2 |
| sequencer, the trader first | 74, 92, 100 | 634, 803, 821 | 13.7, 29.3, 52.5 |

Each variant passes the simulator's first 5,000 seeds.

**Our wrong guesses.**

- Crossing costs a busy contract little. The loser's steps go out with its acceptance, and one version
  carries everything that has queued.
- Forwarding costs no round trip on a contract. The second end signs last, so it hears after two saves
  and not three. That is the sequencer's 2 ms.
- "The higher number wins" is not fair. After 6 has beaten 5, the next numbers are 7 and 8, so the same
  party wins again. A channel's loser must wait for a save before it proposes, so it can cross and lose
  many times running. That is the tail of the opens. At full size it was worse: with one hub on nine
  paths in ten, an open waited out its whole arm-by with no fault at all. The loser of a crossing now
  skips one of its numbers, on contracts too; `loser-goes-next.patch` is the form measured above.

**Choice.** Alternating, though the sequencer is a little ahead on updates: by up to 2 ms at the median
and 11% of the signatures under skew, and level at p99. Against it:

- The second party signs last on every version, its own requests included. It could ask for a step,
  collect the first party's signature and keep the option. Today that option is never the asker's,
  except on a move.
- A channel's first party is whoever opened it. If that is the trader, every open that ends there
  takes one more round trip.
- It adds two messages, with their repeats and refusals, and the first party's proposals still need
  the rules for pending and refused versions.
