# hold-5: a hub whose offer was withdrawn in the middle of a draft took any rate

**Found by** a model that followed the lead in [hold-4](hold-4.md) through every reading of the shared directory in a party. It was shown in the
simulator with a second thread, and not on real processes, where the gap is far under a microsecond.

**How it showed.** A hub that asked 25% passed on a renewal at 1%.

**Cause.** The hub read its own offer twice. The first reading found one, so it did not decline. The second found none, which `paysEnough` takes for no
price at all. An open had the same two readings.

**Fix.** A hub reads its own offer from `HubOffers` too, and so has one offer throughout a flush.

**Test.** `HubPriceTest.aHubWhoseOfferIsWithdrawnInTheMiddleOfARenewalTakesNoLowerRate`, which failed without it.

**Cost.** None that was measured.

**Wrong guesses.** I expected more in the search for paths and in the fixings. A search only proposes a path, whose price is then checked. I saw no
pair of readings of the fixings that could disagree about a payout, but I did not read every one. I also suspected the callbacks that get a party's
replies, since a throw in one ends the node. Those in `Commands` that look at a client's input catch its errors.
