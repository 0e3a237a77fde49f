# ops-7: a damaged start-up cache crashed every command

**Found by** a model that tested that part of 0.5.0.

**How it showed.** One zeroed block in `lib/start-*.aot` crashed `keelrow run`.

**Cause.** The launcher used the cache without verifying it.

**Fix.** The cache is gone, as for [ops-6](ops-6.md), and a file that is left over is never read.

**Test.** The same test as for ops-6 checks that no cache is made, and that the JVM is not given a damaged one that 0.5.0 left.

**Cost.** As for ops-6.
