# appraiser-4: rows that their own columns marked as dead still opened

**Found by** a model that tested real processes. Trades opened from rows with no tick under `active` or `approved`, with `confirmed` under `cancel_request`, and with `agreed` under `termination`.
Dry runs also passed `settled` as an event, and the counterparty as the buyer of a purchase.

**Cause.** Four sorts of cell were harmless whatever their heading: a blank, a word for done, the `settled` of `cash settled`, and the counterparty's name.

**Fix.** A blank or `none` under a heading that needs a yes raises the doubt that the row is cancelled. A word for done is ignored only under a heading for remarks. `settled` is known only after `cash`.
The counterparty's name agrees only under a heading for the counterparty, or for its side of the trade.

**Cost.** An export with an unused column called `approved` needs `--accept-column`.

**Left.** A blank still says nothing under any other heading, also one whose tick the user has accepted as a word.

**Test.** `GuardsTest.whatACellSaysGoesByItsHeading`.
