# record-7: an open in half days under a used id stopped the node

**Found by** a model that checked clients' records against the promises, on the code for 0.6.0.

**How it showed.** An open of half days was sent again under its id with other terms. The node stopped, and stopped again at each repeat. It first
showed as the rule `no-crash` on seed 8103, where the id was reused with another price.

**Cause.** On `REQUEST_REUSED` the API tries the open as `forward.1`, which 0.4.0 may have taken. Those rules refuse half days, and the refusal was
thrown in a reply's callback, on a thread where any exception ends the process. By reading, 0.5.0 has it too.

**Fix.** The older form is worked out before the first try, and terms that it cannot hold get the first reply.

**Test.** `EarlierOpensTest`, which failed without it.

**Cost.** Each typed open is encoded once more.

**Wrong guesses.** None. Other callbacks of replies are still unguarded, and I did not go through them.
