# store-9: with archive files missing, sums and lists of events looked whole

**Found by** a model that tested that part of 0.5.0.

**How it showed.** With 10 of 11 archive files removed, `GetInterest` gave 0 as complete, and `ListEvents` went from event 4 to 45.

**Cause.** `Journal.read` stepped over a gap and left the check to each caller. Two had none, or half of one.

**Fix.** `Journal.read` throws `MissingEvents`, which the API gives as `EXPIRED`. `EventRange.read` also notices a lost tail. Only a party's start, the
archiver and the search by height use `readKept`, which steps over gaps. `ArchiveCheck` raises `archive_incomplete`.

Two leads went with it. A statement that worked its opening balance back from the present also stepped over gaps. It also read a channel and the
events while a batch might be half applied, so each reading now lies between two saved summaries. I did not reproduce that race, and it has no test.

**Test.** `LostEventsTest` and `JournalTest.lostEventsAreNotSteppedOver`. The finder's script retries a refusal of `GetInterest` until it gives up, so it
ends as inconclusive on the answer that its report asks for. I ran a copy that accepts `EXPIRED` and no other refusal.

**Cost.** `ListEvents` with `after` at 0 no longer starts at the oldest event that is kept. Release 0.4.0 had no archive, so a node on which it deleted events
has the warning for good, and no `GetInterest`. The archive is read in full at each start and four times in a lease length.
