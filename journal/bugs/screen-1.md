# screen-1: the desk did not show a margin call

**Found by** a model that used the console of 0.9.0 in a browser.

**How it showed.** A call that the desk's own limit held back was a grey label far down the page, under "Nothing waits".

**Cause.** Only a contract's own page described its call, and no query could find the portfolios that have one.

**Fix.** `ContractQuery.has_margin_call` finds them. The desk's first panel has each call, its deadline, a link, and what would meet it.

**Test.** The browser check's `margin-call.mjs`.

**Cost.** An open desk makes one more listing of its contracts at each refresh.
