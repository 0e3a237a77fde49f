# Where the documents of 0.5.0 disagreed

A model listed 21 places where the manual, the schema and the changelog disagreed with each other or hedged. This is what became of each.

| place | outcome |
|---|---|
| Whom you trust, and the sizes aimed at (1, 2) | They stay. The four assumptions and the sizes that were run are stated. |
| Answers "under any load" (3) | Open, as read-1.md. It was tried and not shown. |
| A contract outlives any crash, but can freeze (4) | It now thaws; see read-12-freeze.md. |
| Promise 10's bounds (5) | The price is mended in the product (known-1.md, record-2.md). The longer waits for a change of path and at maturity stay in the manual, and read-2.md is open. |
| Repeats (6) | A reused id and a mark that acted twice are mended (known-5.md, promise-1.md). An old mark can still get `TOO_OLD`. |
| Page size, the choice of a path, and a hub's limits (7 to 9) | The product was right, and the schema and the help are mended. |
| A majority is not always enough (10) | Partly mended (known-9.md). A starting replica still needs both others of three. |
| Emptying two disks, and "saved is never lost" (11, 12) | See read-13.md, read-3.md and read-4.md. |
| What to back up (13) | The pages on the node and on sealing are mended, and changes to tokens are now at the keepers (admin-1.md). |
| Trading during an upgrade (14) | From 0.5.0, mixed ends can do everything. The limits from 0.4.0 stay in the manual. |
| Programs and old data (15, 16) | They stay, and describe the step from 0.4.0. The changelog gives an upgrade step for each break that was named. 0.4.0 did not store which trade a row belongs to, so `profit` cannot show it, and says so. |
| A trading token's price (17) | The changelog is mended. An open at any price can lose only its collateral, all of which counts against the limit. |
| A mark under `forward.1` (18) | The page is mended. |
| Files (19) | A blotter's file is 8 MB and its request 8 MiB, which agree. The schema's line on importing again is mended. For large files of fixings see client-8.md. |
| The walk-through's request id (20) | The product is mended, so the repeat needs no `--cut-off` (client-6.md). |
| A corrupted look-up, and gaps in the audit trail (21) | The pages are mended, and the product is as it was. A majority confirms blocks but not look-ups, and the trail can lack entries after a crash or behind a slow disk. A token's count no longer depends on the trail (known-3.md). |
