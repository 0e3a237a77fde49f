# step-4: a starting node could drop the first parts of a large block

**Found by** a model that read the node's start for the cause of [step-1](step-1.md). It was shown in a test of the node's feed, and not on real processes.

**How it showed.** The node first heard that its view was current between two parts of one block. It then lacked what the earlier parts had held, which
could be a claim on one of its channels. That takes a block of over 128 KB, and a slow answer to the node's first probe.

**Cause.** A starting node gathers parts itself, to leave out finished disputes. Once it had started, it no longer looked at what it had gathered.

**Fix.** A start does not end while such parts wait for the end of their block.

**Test.** `LedgerFeedTest`, which failed without the fix.

**Cost.** Such a start ends one probe later, which is at most a second.

**Wrong guesses.** It looked like the cause of step-1, but the directory would have lacked the channel too.
