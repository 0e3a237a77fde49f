# promise-1: a mark acted twice if only its first try gave an age

Found by a model that tested the product during the work on 0.6.0.

**How it showed.** A mark with `age_ms` was repeated without it 16 minutes later, and put the old price back.

**Cause.** The node records a mark's first try only if that gives no age. So the repeat made the record, and looked new.

**Fix.** The node reads the age from an id that `RequestIds` made. For other ids, a contract notes when it first took a mark whose age only the client
knew. Once such a mark may have been forgotten, an unknown mark with no age fails with `TOO_OLD`.

**Test.** `ReusedIdsTest.aMarkThatGaveItsAgeDoesNotActAgainWhenARepeatGivesNone`. It uses a field that the fix added, so it cannot run on the old
code.

**Cost.** A program with its own ids can no longer mix marks with and without `age_ms` on one contract for over 15 minutes. The other way was a record
of every mark for 90 days, which is what `age_ms` exists to avoid. Marks from before the upgrade are not noted.
