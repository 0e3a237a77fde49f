# teller-23: a revoked token's blotter rows are still signed

**Found by** a model that ran a lead on real processes. **It is open.**

**How it showed.** A leaked trading token imported a purchase above the index and a sale below it, for 60 days. The operator revoked it. The counterparty then imported its side, both trades were signed, and the desk's result was
a loss of $60,000. Each import stays within the token's daily limit, but by reading the rows of many days can all be signed after the revocation.

**Cause.** A row does not record who entered it, and the blotter matches with the node's own authority. By reading, the same holds for an ask that a token has made and that waits for the other end.

**Why it is open.** It was found in the last hour before the release, and no fix was built. These ways were only read.

- The token's id in the row is a new format, so it must wait for edition 6.
- A note beside the row has no key that 0.9.0 would pass over. It reads every first byte as a row, a proposal, a token or a quote.
- The audit trail names at most 1,000 rows of an import, and a crash can lose its end.

A fix must also withdraw the offers that are out before the revocation is confirmed. It must decide what becomes of honest rows when a token is only replaced, and when a recovery revokes every token.

**Until then.** `token revoke` and the runbook say that such rows and asks stand, and how to stop them. That is no fix.

**Test.** `BlotterTokensTest.aRowIsNotOfferedOnceItsTokenIsRevoked` is expected to fail.
