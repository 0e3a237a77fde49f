# screen-11: a portfolio's first open was refused with no time given

**Found by** a model that used the console of 0.9.0 in a browser.

**How it showed.** On a new demo an open got `WRONG_STATE` for four hours, and did not say when it could succeed.

**Cause.** A portfolio needs a curve that counts, and the refusal gave only the rule.

**Fix.** The refusal says when the newest curve will count, or that there is none. The wait itself is the rule that lets a slip be corrected, and stays.

**Test.** The browser check's `margin-call.mjs`.

**Cost.** None.
