# chaser-1: one unfinished request keeps a machine's /ready from answering

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** While one connection withheld its body, no other probe of `/ready` was answered.

**Cause.** `Probes.answerReady` reads the rest of the request under its lock, with no time limit.

**Fix.** The answer is worked out under the lock, and sent outside it. An unfinished request still keeps its own connection and virtual thread.

**Test.** `ProbesTest`.
