# A standby's operator's token outlives a later replacement, and then revokes it

A model found it as it tried to break [twin-1](twin-1.md)'s fix. It is open, and has no test yet.

**How it shows.** Delete `operator.token` at a standby and restart that, as 0.7.0's manual had it done. Later replace the token at the copy that serves.
After a takeover the standby's token works, and the newer one is refused.

**Cause.** The standby made a token that the log never saw, and a token that is new to the log is taken for the newest.

**Options.** Neither is built. Comparing the file's time with that of the last replacement lets a wrong clock keep a leaked token alive. Making no token
until the copy serves leaves that machine's tools without one.
