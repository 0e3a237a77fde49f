# sifter-2: a damaged key passed `backup` and `status`

**Found by** a model that tested the fix of [porter-3](porter-3.md) on real processes.

**How it showed.** Under a running node, `party.keys` lost a line, or had one bit of a signing key or of the log's key flipped. The node stayed ready and
`backup` succeeded. That backup could not bring the party back.

**Cause.** Both only parsed the file, and any 64 hex digits are a key.

**Fix.** `Identity` proves each key against its certificate, and the certificate against itself, whenever it is read. A serving node compares its file with the
keys that it signs with. If one is gone it has the fault `cannot_start`, so `restart` refuses, and so does `backup`.

**Tests.** `IdentityTest`, and a step of `RestartsTest`.

**Cost.** Reading an identity takes a signature and two checks. `backup` asks the node for its status.

**Limit.** If the node is down, `backup` cannot tell a damaged signing key from one that is yet to be sponsored. The node's next start reports `key_unlisted`.

`StatusTest` restarted a node on a wrong key. It now expects that refusal, and stops the process by a signal to reach the same fault.
