# A backup from just after `join` brought back a replaced operator's token

A model that tested real processes found it. The token was replaced before the sponsor came. After a restore it moved $100,000, and the present one
was refused. By reading, an issued token that was revoked that early came back too.

**Cause.** Changes to tokens were saved among a party's notes, so a node with no party had only its files. And a token that the log lacked was taken for
the newest, which is [rivet-6](rivet-6.md).

**Fix.** Changes to tokens are now among the log's own records, which need no party. So every change that is confirmed is in the log, and the log
overrules every file. That removed the special rules for a node with no party or no key. Earlier notes are still read.

**Option that lost.** `restore` could leave the operator's token out. That would lock out every client at each restore, and not help issued tokens.

**Cost.** The records have a new place.

**Tests.** `StoppedTokensTest.noOldFileUndoesAChangeThatANodeWithNoPartyConfirmed` replaces four tests of the rules that are gone. Rivet-6's tests cover
the operator's token. `StoppedTokensTest.noOldFileUndoesARevocationThatRelease07SavedAmongAPartysNotes` has the earlier notes.
