# `keys new-identity` gave up after a minute, and cut a large node's parties off

A model that tested 0.7.0 found it. Three tries left 701 parties split over three identities.

**Cause.** One minute covered a look-up for each party, one after another, and all the listings.

**Fix.** The minute starts again whenever a party is listed. Look-ups and listings go 512 at a time. A repeat still makes another identity, so that no
file can bring back a leaked one, and now lists every party under it.

**Test.** `LongTransfersTest.aChangeOfIdentityGoesOnWhilePartiesAreBeingListed`.

**Cost.** None.
