# wire-10: the shell example takes a lost connection for a failure

**Open.** No fix has been tried, and no test in the project shows it yet.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** `open-and-mark.sh` exited with 1 and printed no request id, and the forward then opened.

**Cause,** by reading. Its loop ends at the first failure of `curl`.
