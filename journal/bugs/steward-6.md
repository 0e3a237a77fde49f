# After a full disk, `join` said to run it again, and then refused for good

**Found by** a model that tested 0.10.0 on real processes, before its release.

**How it showed.** `join` met a full disk. With room made, the repeat said that the folder already had such a process, and `up` said that it had none.

**Cause.** `join`, `keeper add` and `replica add` wrote their files in place, one at a time, and refused any folder that existed.

**Fix.** They write a `Draft` and move it into place, as `restore` did, which now shares that code.

**Test.** `NewcomersTest`.

**Cost.** None.

**What is left.** `standby --out` changes the node's config before it writes the standby's. It can be repeated after a full disk, and until then the node warns of `standby_away`.
