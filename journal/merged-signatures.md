# Merging a hand-off's signatures

[Fast hand-offs](fast-hand-offs.md) have since replaced these. The code is in [a patch](alternatives/merged-signatures.patch).

**Problem.** The busiest hub's exit took 74 to 93 s, of which 60 were full blocks. Of a brief hand-off's 351 bytes, 256 are
the four signatures of everyone but its sender. Nothing else could shorten the exit by much.

**Options.**

| what a hand-off shows | bytes | result |
|---|---|---|
| Each signature | 351 | 30 blocks for 400,000. |
| A 16-byte hash preimage for each party but the neighbour, committed to in the lease's terms | about 225 | On paper. A preimage says that its owner signed, and not what. For the first term the lease's terms could fix that, but not for a renewal, and a real book is nearly all renewals. It would have won the benchmark and nothing else. |
| Half-aggregated signatures, checked with Bouncy Castle's general curves | 255 | Timed in parts: 50 to 80 µs a point, so about 600 µs a hand-off against 130 for four plain checks. |
| **The same, with the curve's own formulas over Bouncy Castle's field** | 255 | 300 µs to check and 7 to make, beside 126 for the plain checks. 22 blocks. |
| One sum for a whole transaction | about 223 | Not built. The ledger drops and judges items one by one, and would have to check those that it no longer wants. |

**Why it is safe to have a second verifier here.** We had rejected this because libraries disagree on crafted signatures,
and a signature that a party accepts and the ledger refuses is lost money. But that needs agreement in one direction only.
A signature that our verifier accepts satisfies its equation exactly, with a canonical R, and a weighted sum of true equations is true. The other
direction lets a key's owner make something that passes only when merged, which is that owner's consent all the same.
The ledger keeps no signature from a brief hand-off, so nobody later relies on one. The weights hash every key and every R, so
two errors cannot be made to cancel (Chalkias, Garillot, Kondi and Nikolaenko, CT-RSA 2021).

**What it costs.** About 190 lines of curve arithmetic that no well-kept Java library offers, and that no cryptographer has read.
They handle public values only. A replica spends 2.3 times as long on such a hand-off, so a ledger on very small machines
is slower with it. Parties therefore merge only from a closing channel with more leases than fit a transaction.

**Measured.** One run each, on a shared machine, at 20,000 updates a second.

| | hand-offs in a full block | repaid, s |
|---|---|---|
| Each signature, 391,514 and 388,666 contracts of a book of 1.5 million | at most 13,500, by arithmetic | 74, 80 |
| Merged, 390,000 of a book of 420,000 | 19,200 | 48 |

The first five blocks were not full, while the compiler warmed to the new code. From then on the queue was never empty.

**The next limit** is the budget for answers, which still need every signature. Windows for 400,000 leases take 40 blocks'
worth of it, and a brief hand-off may book only 30 blocks ahead. That allows no fewer than about 18 blocks.
