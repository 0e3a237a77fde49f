# oper-8: `keeper replace` left a keeper running that listened on 0.0.0.0

**Found by** a model that read the operator's tools before 0.6.0 was released. It was then shown on real processes.

**How it showed.** The command changed the other configs and exited with 0, but did not retire the old keeper.

**Cause.** `Rewiring` knew a process by its card, and made a local one's card from `listen`, which need not be the address that others dial. `keeper
serve` and `replica replace` had the same mistake.

**Fix.** A process is known by its fingerprint. Only when the old and new cards share one, as when a process moves, does the address decide.

**Test.** `RewiringTest.aKeeperThatListensOnEveryAddressServesAndIsRetired`. It failed with the fix undone.

**Cost.** None.

**Wrong guesses.** The fingerprint alone would have retired a keeper that had only moved.
