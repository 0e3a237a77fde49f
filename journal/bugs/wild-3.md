# wild-3: a passphrase that was not typed in UTF-8 lost its letters

**Found by** a model that tested 0.7.0. At a terminal with ISO 8859-7, sixteen Greek letters became sixteen times U+FFFD. Another sixteen opened the
backup, and the right ones at a UTF-8 terminal did not.

**Cause.** The launcher sets UTF-8, and the console replaces each byte that it cannot decode. A passphrase's length was checked in two places, and
nothing else in either.

**Fix.** `EncryptedText.flawOf` is the one test of a new passphrase, and refuses one with U+FFFD. A backup that already has such a passphrase
still opens at the terminal that made it, and `restore` says to replace it. Passphrases are now taken in form NFC, so an accent may be typed either way.
Older files are tried with the text as it was typed too.

**Other options.** Decoding by the user's own locale would accept the passphrase, but the launcher sets UTF-8 so that request ids do not depend on
the locale, and a locale need not match its terminal.

**Tests.** `BackupTest.aPassphraseThatHasLostLettersLocksNothing` and `anAccentMayBeTypedEitherWay` fail without the fix. `aBackupOfRelease07Opens` has
a decomposed accent.

**Cost.** A wrong passphrase that is not in form NFC takes twice as long to refuse.
