# ci-6: a test of host names found its port taken

**Found by** a run of CI, once. `HostNamesTest` could not listen on 127.0.0.3 with the port that it had been given on 127.0.0.1.

**Cause,** by reading, since it did not repeat. A port that is free on one loopback address need not be free on another, and another case of that class takes
any port on 127.0.0.3.

**Fix.** This case has 127.0.0.4 to itself. Its assertions are the same. The cases still share 127.0.0.2.
