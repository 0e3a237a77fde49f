# ci-6: a test of host names found its port taken

**Found by** two runs of CI. `HostNamesTest` could not listen on 127.0.0.3, and then on 127.0.0.2, with the port that it had been given on 127.0.0.1.

**Cause.** `StrangersTest` and `HandshakesTest` run beside it, and dial from hundreds of ports on 127.0.0.2 to 127.0.0.4. With 1,200 ports of each
of those addresses held on purpose, two of its 21 cases failed in the same way.

**Fix.** It has 127.0.7.x to itself, and its assertions are otherwise the same. All cases then passed with those ports held.

**A wrong guess.** After the first failure I blamed another case of the same class, without reproducing it, and moved one case to 127.0.0.4. The next run failed too.
