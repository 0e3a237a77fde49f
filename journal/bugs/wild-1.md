# Hubs that nobody could dial took all of a member's relays

A model that tested 0.7.0 found it. It registered a dozen or two hubs at a private address. A member could then not be called, while its own hub ran.

**Cause.** `RelayChoice` cut a node's list to eight before anyone knew which of them answered.

**Fix.** The list is no longer cut. The 64 oldest addresses of hubs come first as before, then each next 64, and then other nodes. Both ends count only
relays that answer: a node attaches to three, and a caller gives up after eight. Relays that could not be dialled are tried last, eight at a time, so a
long list of them costs no more each second than the old one did.

**Test.** `RelayChoiceTest.aHubIsListedThoughHundredsAreOlder`. In `RelayTest`, `aCallForANodeThatIsOffEndsAfterEightRelaysThatAnswer` keeps the bound that the
cut gave, and another has both ends get past a hundred dead relays.

**Cost.** A first call takes up to a quarter of a second more for each silent relay that comes before the callee's. Hubs after the 1,024th address are not used.

**Left, by reading.** Hubs that do answer, and take attachments but pass no call on, can still be all three of a member's relays. The order still goes by
account and not by the age of the offer, which the directory does not hold, but it no longer shuts any hub out.
