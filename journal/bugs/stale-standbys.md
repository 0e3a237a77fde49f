# A takeover went on from something older than the log

Models found these by reading the code, before standbys were released. A standby has two things that do not come from the log: its file `tokens`, and its
view of the ledger. Each test below failed before its fix.

| how it showed | fix | test |
|---|---|---|
| A new token was saved only if the node knew of a standby. One made just after `keelrow standby` had copied the file died at a takeover. So did one newer than a restored backup. | Every new token is saved, with its hash. | `OldTokenFilesOnNetworkTest` |
| A node with no party confirmed a revocation that only its own file had. | With a standby, it confirms no change. | `StoppedTokensTest` |
| It still did so in the second before it read of its new standby. | `keelrow standby` edits the config and then copies the tokens. The node writes its tokens and then reads the config. So one of them sees the other. | `StoppedTokensTest` |
| A copy that did not serve listed the tokens in its old file. | It answers `NOT_READY`. | `AuthorisationTest` |
| Parties started from the standby's view, which can be 2 s old, with records that the other copy had saved after later blocks. | Later blocks go into that snapshot until the ledger confirms that it is current. | `LedgerFeedTest` |

A node with a party has saved its revocations since [admin-1](admin-1.md), with or without a standby, so it lost none. What a party does with a snapshot
older than its records was not tried.

**Options.** Saving the missing hashes when the config changes would still lose a token if the node died first. Comparing the view's bookmark with the
node's says too little, since a bookmark names the replica's latest entry, and not the block that it came with.

**Cost.** Creating a token needs the keepers, and deleting its line from `tokens` no longer ends it. A takeover loads its parties after the first probe
is answered, which was not timed.

Since [sifter-3](sifter-3.md) a node with no party saves its tokens too, so the rules for it above are gone.
