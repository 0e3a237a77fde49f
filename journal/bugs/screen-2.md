# screen-2: an approver was told "done" of a payment that failed

**Found by** a model that used the console of 0.9.0 in a browser.

**How it showed.** One token entered a payment of more than the account had, and closed its tab. Its approver saw "done", and no screen showed the failure.

**Cause.** An approval is done whatever becomes of its request. The node waited for that request, and dropped its answer.

**Fix.** The approval's result says how the request stands, in its `detail`, so the command line says so too. The console shows a failure in red.

I first meant the console to repeat the request, to hear its outcome. A repeat under the approver's token could have been taken for a new request.

**Test.** The browser check's `takeover.mjs`.

**Cost.** None.
