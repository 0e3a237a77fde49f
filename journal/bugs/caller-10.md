# caller-10: a size's unit was dropped

**Found by** a model that tested 0.7.0.

**How it showed.** Rows for `30 t`, `30 days` and `30000 lots` each settled a contract of 30 lots by the tonne.

**Cause.** `Position` cut the unit off, and took the figure as lots or as tonnes, whichever fitted.

**Fix.** The figure is compared in the `SizeUnit` of its cell, or else of its heading, or else of a column such as `Qty Unit`. Only a size with none may be
either. Blotters and marks have the same check.

**Tests.** In `FailClosedTest`, `aSizeIsComparedInItsStatedUnit` failed on the old reader. The finder's script holds on real processes, with and without its trigger.

**Cost.** A bare figure in tonnes under the heading `lots` is now refused.
