# A stopped token worked again, if the node died while it waited for its keepers

A model found it as it tried to break [ledgerbook-2](ledgerbook-2.md)'s fix, which had caused it. No release had it.

**Cause.** That fix wrote the file only after the keepers had answered, or 10 s had passed. It had swapped one wrong order for the other.

**Fix.** The file is written on a thread of its own while the keepers are asked. It cost nothing.

**Test.** `StoppedTokensTest.theFileHasARevocationWhileItWaitsForTheKeepers`. The first fix had changed an older test so that it missed this.
