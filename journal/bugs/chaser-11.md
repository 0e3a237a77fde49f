# chaser-11: a token was changed with no second approval while its party's key was missing

**Found by** a model that tried the journal's open leads on real processes of 0.9.0.

**How it showed.** A node was restarted without the key of a party whose policy needs a second approval. The operator's token raised a trading token's limit from
$100,000 to $9,000,000, and nobody was asked.

**Cause.** `TokenCalls.permit` had its own test of whether the party is here, and let the change pass if it was not. `update` also skipped `permit` for a token that
it did not know yet, as when a copy begins to serve.

**Fix.** `permit` asks `Access.party`, as every other call does, and that refuses with `NOT_READY`. `update` first finds the token in the saved records, or fails.
A revocation still needs no party.

**Test.** `UnloadedPartyTest`.

**Cost.** None.
