# chaser-1: one unfinished request keeps a machine's /ready from answering

**Open.** No fix has been tried, and no test in the project shows it yet.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** While one connection withheld its body, no other probe of `/ready` was answered.

**Cause,** by reading. `Probes.answerReady` reads the rest of the request under its lock, with no time limit.
