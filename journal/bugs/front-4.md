# front-4: a file that cancelled many differing rows was never saved

**Found by** a model that tried to break the fix of [row-5](row-5.md) on real processes.

**How it showed.** 75,000 rows differed from the other side's. A file that cancelled them all failed four times, with 4,000 cancelled in all.

**Cause.** The import sent every row's notice before it saved any row, and the first save timed out behind them.

**Fix.** Each 2,000 rows' notices are sent just before those rows are saved, so the save paces them.

**Left open in 0.6.0,** and [fixed since](notices.md). The testing model's script still showed a fault. All 75,000 rows were cancelled in the end, but on a busy machine two of the calls were cut off
at 30 s, and had to be repeated.

A node takes 20,000 waiting invitations from one party, and notices are withdrawn only after the import. One that is refused is not sent
again, so the other side's row goes on saying `differs`. A fix needs the ended row to remember the notice that it owes, with its old terms. It was not tried.

**Cost.** None.
