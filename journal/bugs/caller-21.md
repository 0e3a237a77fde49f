# caller-21: behind nginx, the console never followed a takeover from a copy that was down

**Found by** a model that tested this release on real processes. 0.9.0 has it too.

**How it showed.** A minute after the standby served, the page still said "502".

**Cause.** The console had one rule for a proxy's own 200, and took any error for the node's.

**Fix.** Any answer that is not a node's makes it turn to the other copy, as in the command line.

**Test.** `copies.test.mjs`.
