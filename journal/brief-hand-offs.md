# Brief hand-offs

**Problem.** With every signature shown, the busiest hub's exit took 123 s. Its hand-offs needed about 40 blocks, and its
channels closed after 30. All that was still queued was then refused, and had to be sent again with a Merkle proof, at
about twice the size. Whatever replaced them had to show what makes it stand, so that it can be late but cannot lapse.

**Options.** `MassExit`: 400,000 leases through 2 to 4 hubs, 200 senders, the state machine alone.

| form | bytes | blocks | how we know |
|---|---|---|---|
| Every signature | 423 | 40, and more once channels close | Run, with open channels. |
| Without the sender's signature, flags and signature tags | 351 | 40 | Run. |
| The same, and a window may end later when its own block is booked | 351 | 30 | Run. |
| A Merkle multiproof for each transaction after the close | | | Not built: no proof is needed at all. |
| Parties derived from channels | about 10 fewer | | On paper. A transaction could not be read without the ledger's state. |
| Half-aggregated Ed25519, 32 bytes a signature | about 225 | | On paper. It needs curve arithmetic of our own, which must accept exactly what parties accept. |

**The wrong guess** was that bytes were the limit. A lease through three hubs books 468 bytes for its largest answer, so
a block could open about 10,000 windows however small the hand-offs were. An answer needs every signature, and cannot
shrink much. So a brief hand-off may book a later block, up to one more window off. A longer window only gives answers
more time, and neighbours repay each other without waiting for it. A stale one still ends with the first CLOSED.

**The sender's signature.** The sender signs the transaction, which holds the version. It could have signed the version as
well, so leaving that out gives it nothing new. The cost is that the ledger holds no complete version to serve.

**No proof before the deadline.** An open channel takes a hand-off with no proxy because an honest party signs a lease
only when its proxy is in every version that could stand, and keeps the CLOSED that removed it until a window past the
deadline. Neither depends on the channel being open. A stale hand-off from a closed channel delays payouts until it is
answered, as one in a claim's last block always could, and costs its sender the bond. The proof is needed only to lift the
deadline. The new rule is tied to the new form, so old logs replay as they did.

**Fallbacks emptied the transactions.** A small drill with a long exit (10,000 leases, 6 places a block of 0.5 s) took 70 blocks
where its bytes need about 36. A third of a window in, each lease's other neighbour handed off too, in other groups. From then on most
transactions took a whole place for the few leases that were not done yet: blocks fell from 245 hand-offs to under 50. A fallback now
waits up to a window more while blocks are busy with hand-offs, and the same drill took 39 blocks: repaid in 21 s, from 35.5 (one run each).
Dropping the second copy at the ledger was rejected on paper, since a cheat's queued hand-off could then keep out an honest one.

**Checked** by the simulator, whose parties send this form and whose cheats send it from open and closed channels.

**12,000 contracts** (`batched-exit.toml`, one run on a machine with a load average near 85):

| seconds after the dispute | |
|---|---|
| about 0.5 | The first block has 4 channel claims and no hand-off. |
| 3 | 7,581 hand-offs, in 231 transactions |
| 5 | 4,240 |
| 7.0 | The last 179. The channels' claims fill the rest of each block. |
| 8.4 | Every hub is repaid. |

The ledger could take them all in one block, so these seconds are the nodes' and the checking of 48,000 signatures.
