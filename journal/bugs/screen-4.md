# screen-4: an approver was shown raw fields

**Found by** a model that used the console of 0.9.0 in a browser.

**How it showed.** A payment of $80,000 read `amount: 8000000` and `to: "3"`, and a trade was 100 lines. On a phone the buttons were off the screen.

**Cause.** The node gave only the request's text form.

**Fix.** A proposal carries its request, and the console words it with the sentences of the table of asks. Every field can still be seen, and is shown at once for an open, whose terms no sentence holds. Changes of policy, tokens and imports still show their fields.

**Test.** The browser check's `takeover.mjs`.

**Cost.** None.
