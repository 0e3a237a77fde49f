# teller-22: a hub that answered but could not save held up settlements on other paths

A model found this on real processes, by killing two of a hub's four keepers. It is the same bug as [notary-2](notary-2.md), whose page has the cause, the fix and the tests.
