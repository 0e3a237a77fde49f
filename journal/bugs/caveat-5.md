# caveat-5: rows with remarks such as `Client cancelled` opened

**Found by** a model that tested 0.7.0.

**How it showed.** Six rows whose remarks said that they were cancelled, in euros or options opened, with $300,000 of each side's at stake.

**Cause.** A listed word counted only if the words around it were on other lists, or if it was the whole cell. Only a cell's first 200 characters were read.

**Fix.** One such word anywhere in a cell raises a `Doubt`, and only the user lifts it. [The decision](../file-doubts.md) has the options and a wrong guess.

**Tests.** In `FailClosedTest`, `noWordsAroundItOrAfterItLiftADoubt` and `aYesSaysWhatItsHeadingSays` failed on the old reader. The finder's script holds on real processes, with and without its trigger.

**Cost.** Harmless remarks such as `Not cancelled` or `Dead freight clause` need `--accept-line` or `--accept-column`.

**What is left.** A remark with no listed word or stem still passes.
