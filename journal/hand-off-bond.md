# What proves that a hand-off was stale

**Problem.** A hand-off's bond should be lost only if its sender had signed the proxy's removal.
Showing CLOSED is not enough: an honest party may have signed CLOSED, never got it back, and handed
off. Once hand-offs stopped showing a channel version (`hand-off-size.md`), there was no version
number to compare against either.

**Options**, on paper.

| proof | trouble |
|---|---|
| A later channel version and a Merkle proof that the proxy is absent | Needs a tree keyed by address, which the keeper would have to hold. Up to 24 hashes more in the largest answer, which more than doubles what every window must book. |
| A hash preimage committed in each lease signature | 32 more bytes for each party in every lease and every proof. |
| One signature on "I have removed this lease's proxy", exchanged with the removal | Two signatures and two checks more on each hop of a close; 65 bytes in the answer. |

**Choice.** The signature. It is paid only on closes, never on the exit that we time.

**The trap.** An honest party can send a hand-off, then receive CLOSED and sign the removal, and then
see its hand-off land. It would lose its bond. So a party records the last height at which its own
hand-off could land, and signs no removal by CLOSED until that has passed or the ledger has a verdict.
