# laggard-3: a dead hub behind a live one held up the steps that left it

**Found by** a model that read the fix of [laggard-1](laggard-1.md). It was shown in the simulator, and never released.

**How it showed.** Of 300 settlements through a live hub and then a dead one, or re-routes off that path, 68 were done in three minutes.

**Cause.** A line for closes grows only when they end promptly, or if its own hub is dead. No close ends through a dead hub, so the live hub's line stayed at eight places.

**Fix.** Such a step takes only the dead hubs' credit, which grows with each block.

**Test.** `DeadHubBurstTest`.

**Cost.** Re-routes off a dead hub are not paced by their new hubs, as in 0.9.0.
