# gauge-4: the repeat of a done command was taken for a slip once the index had moved

**Found by** a model that tested this round's fixes on real processes.

**How it showed.** An open and a mark were done, and the index fell by an eighth. Under the same ids, both commands then said "Nothing was sent" and
exited with 3. [The one market](../one-market.md) brought this in, and it was never released.

**Cause.** The command line asked for doubts with no request id, and the node weighed each request by today's index.

**Fix.** The command line gives the ids, also those of a file's rows. The node has no doubt about an id that the party has, since such a request gets
its first outcome or is refused as a reuse. A mark that the party has forgotten is weighed like a new one.

**Test.** `ExitCodesTest.aRepeatHasItsFirstOutcomeThoughTheIndexHasMoved` failed before the fix.

**Cost.** `GetDoubts` reads a record or two more for a request that has an id.
