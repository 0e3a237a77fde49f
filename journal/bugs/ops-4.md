# ops-4: a restored node could not be used with `--as`

**Found by** a model that tested the operator's tools of 0.5.0.

**How it showed.** A node was restored from the files that the manual marks for backup. It was ready, but every command with `--as` said that the machine ran no
node.

**Cause.** The command line finds a party's node by `parties.txt`, which only `plan` and `join` wrote, and which the manual did not list.

**Fix.** The node keeps that file from the parties that it hosts, and writes it before it first says that it is ready (`PartiesFile`). So a key that is added to
`party.keys` can be named too. The manual's table now has the API's certificate and key.

**Test.** `RestartsTest` starts a node with no such file.

**Cost.** None.
