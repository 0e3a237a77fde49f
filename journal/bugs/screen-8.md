# screen-8: a portfolio's settlement went at an outdated figure

**Found by** a model that used the console of 0.9.0 in a browser.

**How it showed.** A form that stood open while a new curve came to count asked for $3,250 "at the curve", which gave $250.

**Cause.** The amount was worked out when the form opened. `seen_version` did not guard it, since a curve changes no version.

**Fix.** The form reads the portfolio again as it is sent, and sends nothing if the amount has changed.

**Test.** The browser check's `margin-call.mjs`.

**Cost.** None.
