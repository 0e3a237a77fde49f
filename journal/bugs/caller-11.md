# caller-11: a counterparty's reference stopped `bulk approve`

**Found by** a model that tested 0.7.0.

**How it showed.** One ask under the reference `FFA-7 (reversal)` had the whole file from `bulk waiting` refused.

**Cause.** The layout listed `what` as optional to keep it from being judged, but one rule applied to all optional columns.

**Fix.** A layout now names those of its own columns that may raise a doubt, which are a blotter's `book` and `trade_time`. A counterparty's or index's name
raises none. The test showed a second way to stop a file: a first row whose text listed the columns was taken for the header. A line with a figure in a
required column no longer displaces a header.

**Tests.** In `FailClosedTest`, `textThatOthersWroteStopsNothing` failed on the old reader. The finder's script holds on real processes, with and without its trigger.

**Cost.** None that was seen.
