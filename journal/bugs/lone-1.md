# lone-1: a hub with marks could not withdraw alone from a sleeper, and closed its channel

**Found by** a model that tested 0.7.0. The hub closed a sleeper's channel and handed off a healthy lease, while its owner's withdrawal got `OVERLOADED`
for seven windows. The simulator had found the same bug, and [its page](endless-rebalancing.md) has the cause, the fix and the tests. The tester's script
holds with that fix.
