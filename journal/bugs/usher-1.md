# A leader behind NAT that cannot be dialled locks out each follower that restarts

A model found it as it tried to break [limit-2](limit-2.md)'s fix, which caused it. It is open, and has no test yet. That fix stays, since a forged entry is worse.

**How it shows.** The replicas call from other addresses than their listed ones, and the leader's port closes. It leads on. A follower that restarts does not
come back, and once both have restarted there is no block until the port opens. 0.7.0 goes on.

**Cause, by reading.** `Passes` keeps a proof only in memory, so a restarted follower refuses the leader's entries, and nothing makes that leader resign.
