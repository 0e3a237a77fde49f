# path-2: opens that were sent together failed, though a hub that had been busy had room

**Found by** a model that tested the code for 0.6.0 on real processes. It also showed on 0.5.0.

**How it showed.** Of 40 opens that needed both of two hubs, four failed with `NO_PATH` or `NO_CAPACITY`, with $5.2 million free at one hub.

**Cause.** Only the last path was tried again for having been busy, and with no check of room. An earlier path that had only been busy was never tried
again.

**Fix.** When no untried path is left, a move takes the path that failed longest ago, among those that were only busy or full in its own channel, and that a search
could still give. The second try on a busy path makes the same check. Opens, top-ups and re-routes share this code.

**Test.** `OtherPathsTest.anOpenGoesBackToAHubThatWasOnlyBusy`. Both its cases fail without the fix, and
`anOpenGoesBackToAChannelThatWasFullOfALeaseThatFailed` fails with only the first try below.

**Cost.** A move that will fail anyway can take one or two more short waits to do so. It still has four tries, so it fails if hubs are busy for all four. By reading, it also
fails if every channel is still full of doomed leases after its wait.

**Wrong guess.** The first try went back only to busy paths, and the script still failed in two runs of three. An open had been refused by its own
node for lack of room in a channel that had $4.4 million free at the end.
