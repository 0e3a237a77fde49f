# An empty `--request-id` paid at every run, and a reference could hide a formula

**Found by** models that tested 0.7.0. One saw the first, and the second was found by reading.

**How it showed.** `transfer --request-id "$ID"` with the variable unset was a new request each time. A statement's reference `a;=1+1` got no `'`, so a
spreadsheet that splits at semicolons would compute its second half.

**Cause.** The empty text stood for an option that was left out. The guard against formulas looked only at a cell's start.

**Fix.** An empty id is an error of usage. The guard also looks after each semicolon.

**Test.** `IssuerCommandsTest` sends both.

**Cost.** A script that passes an empty id on purpose must leave the option out.
