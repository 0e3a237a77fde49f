# A failed write of the seats counted as done at the second try

A model that tested 0.7.0 found it, on `Membership` alone. It was not run on separate processes. The first call threw, the second returned with no file,
and a new start had three seats in place of five. Another model read that a lost `data/replicas`, or its copy, was never written again.

**Cause.** `KnownSeats` changed its memory before it wrote, and wrote only when its memory changed.

**Fix.** It remembers that it is unsaved, also when a start finds only one of its two files, and `Membership.settle` tries again each time.

**Test.** `MembershipTest`.

**Cost.** None. A file that is lost while the process runs is written again only after its next start.
