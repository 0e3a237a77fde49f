# A signature that a missed block had refused was `DONE`

**Found by** a model's reading of 0.8.0, and then shown in the simulator.

**How it showed.** A signer's node stopped just before a block refused its signature. When it woke, the ledger no longer had that block's postings. The
request was `DONE`. The command line was right even so, since it looks the order up afterwards.

**Cause.** A refused signature uses up its sequence number ([tape-3](tape-3.md)), and only its own block says that it was refused. The party took a number
that had risen with no refusal for success, even when it had not seen that block.

**Fix.** If the number rises in the first balance after a gap, or in a snapshot beyond its postings, the request fails with `TOO_OLD`, which says that it may
have been done.

**Tests.** `IssuersTest.aSignatureThatWasRefusedInAGapIsNotDone`, in the simulator, failed before the fix.
`aSignatureThatLandedWhileItsNodeWasOffIsDoneByThePostings` checks that an ordinary absence still gives the outcome.

**What was not taken.** The party could sign again under its next number, and so hear the ledger's answer. But that revives a signature that has lapsed,
perhaps weeks later and with nobody asking. A field in the balance would need a new edition, for a case that the issuer's book already answers.

**Cost.** A signature that was taken in such a gap is `TOO_OLD` too.
