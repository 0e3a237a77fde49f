# While a change of keepers waited, notices named keepers that lacked them

A model found it as it tried to break [notices](../notices.md). No release had it. A node was told to use three keepers that had not started, signed
two steps and was killed. Both were undecided three windows past the bound, as in [caveat-1](caveat-1.md).

**Cause.** Notices named the config's keepers, and the log went by its own list.

**Fix.** They name the log's. Each notice now takes the log's lock for a moment. One that was signed before a change completes still names the old keepers.

**Test.** It has none yet, beside the finder's script.
