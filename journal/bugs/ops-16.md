# ops-16: `keys encrypt` left linked keys in clear

**Found by** a model that tested the operator's tools of 0.5.0.

**How it showed.** `party.keys` was a symbolic link. The command replaced the link with an encrypted file, said "Encrypted", and left the seed in clear at the
link's target.

**Cause.** `PlainFiles.write` renamed a draft over the path that it was given.

**Fix.** It writes to where the links end, so tokens, identities and configs are covered too. The file keeps its owner, and a new one gets its folder's, so a
command under `sudo` leaves a file that the service can read. `keys encrypt` refuses a file that has other hard links.

**Test.** `PlainFilesTest`, and `WithoutANetworkTest` for the hard link.

**Cost.** None.
