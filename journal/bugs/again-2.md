# again-2: an upgrade told of a strip's waiting month twice

**Found by** a model that tried to break the fixes for 0.6.0 on real processes.

**How it showed.** A strip whose last month was waiting under 0.5.0 gave both ends a second `MATURITY_DELAYED` after the upgrade.

**Cause.** The fix of desk-7 read 0.5.0's flag, which meant the last month, as a count of one.

**Fix.** A stored 1 still means that all is told, and counts are stored one higher.

**Test.** `WaitsTest`.

**Cost.** None.

**Wrong guesses.** The repeat was first accepted as harmless, but an event is promised once.
