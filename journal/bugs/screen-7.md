# screen-7: a close-out was shown as a settlement at maturity

**Found by** a model that used the console of 0.9.0 in a browser.

**How it showed.** The page had neither the close-out's prices nor the $203,800 that the stakes had cut.

**Cause.** It showed the party's reason for the last step, and dropped the table of months once the portfolio was over.

**Fix.** A closed-out portfolio keeps its table, headed by the curve that closed it, and says what the stakes cut.

**Test.** The browser check's `margin-call.mjs`.

**Cost.** None.
