# prober-3: a treasury paid twice for references that looked the same

**Found by** a model that tried to break the fixes of 0.10.0 on real processes, before its release.

**How it showed.** `İzmir-17` and `izmir-17` were each paid. So were references that differed by an invisible mark, or by a hyphen that does not break.

**Cause.** The fix of [news-4](news-4.md) dropped only spaces and control characters, and folded the case of composed letters.

**Fix.** The comparison only ever refuses, so it is now coarse. It takes the form NFKD, drops every mark, and reads all dashes as one.

**Test.** `PaymentHistoryTest`.

**Cost.** Two references that differ only by an accent cannot both be used.
