# Fixes that were begun, and leads

[The README](../README.md#known-issues) lists the open bugs. These patches in [unfinished](unfinished) are work on them that is not in the product.

| patch | bugs | how far it got |
|---|---|---|
| `claims-and-packing` | seam-1, seam-2, seam-4, sleep-1, quorum-1 | The five scripts and the simulator's tests passed. The controls and the tests on networks were not run, and no test was seen to fail without it. Bringing back packed records has no test. Several mutations quote code that it moves, and it changes tests that need a second reader. It has a design for caveat-9. |
| `sleepers` | caveat-11, caveat-1, caveat-2 | Pricing by the highest term passes in the simulator, and its script was not run. Notices that keepers send pass there too, but **both scripts still show their bugs on real processes**, for a cause that was not found. They also break five tests, and let a lying keeper cost its owner a cent a contract. |
| `limit-4` | limit-4 | Its tests pass, and two fail without it. Its script needs `nft`, and proved nothing. |
| `keepers` | What a member can send to a keeper | A draft, with no known results. |
| `added-interest` | caveat-3, caveat-4 | A draft, with no known results. It also has the pages of the fixed bugs about prices and dates. |
| `files` | caveat-5, caveat-10, caller-4 to 6, caller-10, caller-11 | The seven scripts and their controls held, and its test fails without it. The linters and the tests on networks were not run, and the console lacks its new options. |

## Leads

Models found these by reading, and none has been run.

- A note that `recover` wrote stays final beside a standby, so [twin-13](bugs/twin-13.md) may recur after it.
- The keepers' simulator became a little less strict with [the rule about notes](what-a-note-proves.md). It does not check why a first start was refused,
  and it forgives a lost save wherever `mayLoseSaves` is true, which is now more often.
- A crash in `keeper use`, between the config and the note, leaves a first start that needs `recover`.
- An absolute path through a link with another name may still defeat `restore`.
- A cheat can pose as keepers that are switched off, and so lift [an upgrade's hold](holding-an-upgrade.md).
