# What became of a redemption or transfer could not be seen

**Found by** a model that tested 0.7.0 in a browser.

**Cause.** The panel read the ledger's open redemptions. Outcomes are only in a party's events, where renewals soon push them out of the latest ten.
A returned redemption read as a payment to the issuer, and no tile counted an open one.

**Fix.** "Transfers and redemptions" lists the latest twenty events that have a payment, and words a returned or paid redemption by where the money went.
Open redemptions have a panel and a tile. `ListEvents` has the filter `payments_only`, since the browser would otherwise have to fetch every event.

**Tests.** The browser check's step "a page that is opened later lists what became of each transfer and redemption", and the redemption with two signers
in `takeover.mjs`.

**Cost.** Opening Money has the node read the party's events once, from the first, as a contract's page does. That was not timed on a large book.
