# member-10: a restored node kept the lost machine's address

**Found by** a model that tested 0.7.0. After `restore --listen`, a hub stayed listed at its old `node.address`.

[newcomers-first-hour](newcomers-first-hour.md) has the cause and the fix, which was written before this report and missed 0.7.0. The test is
`BackupTest.aNodeThatIsRestoredOnAnotherHostKeepsNoAddressOfTheOld`, and the report's script holds.
