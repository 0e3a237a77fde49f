# A standby that lacked a party's key was ready, and then kept serving without that party

A model that tested real processes found it, by flipping one bit of the standby's `party.keys`.

**Cause.** Only a serving copy compared its keys with its records, and it did not give way for that.

**Fix.** A standby makes the same comparison every 20 s, and with `key_missing` it is not ready. A serving copy with that fault gives way to a ready
standby, as in [twin-3](twin-3.md).

The first try read through the archive, which refused at a standby and so ended the process. The test caught that. It now reads only live records.

**Cost.** If both copies lack a key, there is no switchover until one is mended. A party with no open channel or contract does not count.

**Test.** `CutOffCopyTest.aCopyThatLacksAKeyIsNoReadyStandbyAndGivesWay`.
