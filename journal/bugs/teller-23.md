# teller-23: a revoked token's blotter rows were still signed

**Found by** a model that ran a lead on real processes. **It is fixed for rows that are entered from edition 6 on.**

**How it showed.** A leaked trading token imported a purchase above the index and a sale below it, for 60 days. The operator revoked it. The counterparty then imported its side, both trades were signed, and the desk's result was
a loss of $60,000.

**Cause.** A row did not record who entered it, and the blotter matches with the node's own authority.

**Fix.** From edition 6 on, a row that an import enters, amends, reprices or renews keeps the token's id, in format 6. Every other row is saved in format 5, as 0.9.0 saves it. A row whose token is stopped or gone has lapsed, by the
rule that ends its lifetime. So it expires with a reason, and an import with `--expires-in` under another token renews it. A revocation is saved first, and is confirmed once the offers and approvals of the token's rows are withdrawn.
A node that has not read its tokens' records makes no pass.

An import that only names a rate no longer reprices a row that has lapsed. It would have put a thief's terms under an honest token.

**What it costs.** A revocation waits for the party's blotter. Honest rows expire when their token is revoked to replace it, and when a recovery revokes every token.

**What can still be signed.**

- An open that the node signed before the withdrawal.
- An offer or approval that is out while the revocation is not confirmed, as after a crash or an error. The blotter's next pass withdraws it.
- A row from before edition 6. 0.9.0 could read neither the token in a row nor a note beside it.
- A row of the operator's token. Every such token has the same id, and each copy of a node has its own, so a takeover could not be told from a revocation.
- By reading, a plain ask that the token made, until it expires. `token revoke` and the runbook say so.

A token's expiry does not end its rows, since a program with short-lived tokens would lose honest ones. An expired token can still be revoked.

**Tests.** `BlotterTokensTest` has the revocation, a restart, the bytes of edition 5 and a node that cannot tell yet. It expects a row of edition 5 to fail. `BlotterImportTest` has the renewal.
`BlottersOnNetworkTest.aRevocationIsConfirmedOnceItsRowsOffersAndApprovalsAreWithdrawn` has the withdrawals, a lost disk and the renewal. The finder's script holds, with and without its control. No takeover or recovery was run.
