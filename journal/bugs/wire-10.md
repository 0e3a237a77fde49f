# wire-10: the shell example takes a lost connection for a failure

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** `open-and-mark.sh` exited with 1 and printed no request id, and the forward then opened.

**Cause.** Its loop ends at the first failure of `curl`.

**Fix.** It prints each request's id, and repeats until the outcome is known or the node turns the first try away. `OpenAndMark.java` names the id if it gives up.

**Test.** `ShellExampleTest`.
