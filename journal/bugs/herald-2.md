# A notice that was given before the open took confirmed payments back

A model found it as it tried to break [notices](../notices.md), which had caused it. No release had it. A cheat gave notice on terms that it had not yet
offered, and opened and paid in the window's last block. 59 payments were confirmed, and 45 were paid.

**Cause.** An open was refused if the contract was claimed, and a contract under notice counts as unclaimed. The payee had no record when the notice came,
so it first heard of the window from the block that ended it. It is this round's usual kind: a new feature broke "every window is a claim's".

**Fix.** A contract with any window is not opened. It cost nothing.

**Test.** `NoticesTest.aContractThatIsAlreadyUnderNoticeIsNotOpened`.
