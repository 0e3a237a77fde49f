# news-7: a forked worker hangs if its parent has a Python client open

**Open.** No fix has been tried, and no test in the project shows it yet.

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** The child's call passed every time limit.

**Cause,** by reading. gRPC's threads do not survive a fork, and the client has no guard.
