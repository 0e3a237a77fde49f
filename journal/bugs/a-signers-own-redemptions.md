# A busy issuer's signer was not shown its own open redemptions

**Found by** a model, by reading. Another showed it on real processes and in a browser, as plumb-5.

**How it showed.** With 1,040 older redemptions open at its issuer, a signer's eight were all missing from the ledger's answer. The console picks a party's own
from that answer, so it said that none was open.

**Cause.** The answer had the oldest 1,000 of those that a party asked for or may sign for.

**Fix.** It has all of the party's own, and the oldest of the others that fit. It is only a query, so no block changes.

**Test.** `IssuersTest.aSignerSeesItsOwnRedemptionsHoweverManyOlderOnesWait` failed without the fix. With it, the tester's script finds the row in the console.

**Cost.** A signer sees up to eight fewer of the others.
