# ci-5: the browser check waited for a row that was gone within a second

**Found by** CI, where the check timed out after 30 s at the returned redemption. A model traced it by reading.

**Cause.** The text is drawn only in "Latest events", which shows ten events and is read once a second. The demo's renewals can add ten events
between two readings, and then the row is never drawn. The steps for a transfer and for low collateral had the same race. The check also ignored the
outcome of its own requests, so a refused order would have looked the same.

**Fix.** One function, `seeEvent`, finds the event through the API and holds the panel at it. All four steps that read that panel use it, and look
for the same text as before, now in that panel alone. Every request that the check makes itself must be `DONE`. The step that needs a dispute makes
one, where it waited for the demo's unseeded traffic. With `CI=true` the check installs Chromium or fails, where it used to be skipped.

**What was tried before.** The failure was first put down to load, and the check was made to run alone. It failed again on a quiet machine. A longer
timeout cannot help either.

**Cost.** None. That a user cannot see such an outcome either is a bug of the console, console-8.
