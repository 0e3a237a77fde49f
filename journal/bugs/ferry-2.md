# ferry-2: after `recover` onto keepers with no room, no other keepers could take their place

**Found by** a model that tested on real processes.

**How it showed.** Two keepers died, and the node was recovered onto two whose quotas were too small. Its operator named two others. It stayed down, and
`recover` said that it could go on by itself.

**Cause.** The node's unsaved first entry names the full keepers, and every later start needs a quorum of that list. `recover` saw that all of them answer, and
took the blank ones to be about to catch up.

**Fix.** While that list has no current quorum, `recover` takes a keeper as absent if only the change named it, the config has given it up, it is not current,
and it holds nothing that the node lacks. It then asks, as it does for any absent keeper. The rules of the log are unchanged.

**Test.** `RecoveryConsentTest.blankKeepersOfAChangeThatWasGivenUpCanBeDeclaredLost` has the old answer beside the new. The script and its control held once
each.

**Cost.** It takes a second `recover`, whose table shows those keepers as absent though they answer.

**A lead beside it.** By reading, a damaged `data/former-keepers` stopped each start with a decoder's error. The error now names the file and what to do, which
`FormerKeepersTest` checks. The node still does not go on without that list, since those keepers may have its last save.
