# One market for trust, tokens and people

**The problem.** Release 0.7.0 judged a price in three ways. Trust and tokens used the rules' band. The command line and the console each had a test of
their own, on a range that marks widened, and for settlements and unwinds alone. That gave [caller-3](bugs/caller-3.md), [caveat-8](bugs/caveat-8.md),
[console-4](bugs/console-4.md) and [console-5](bugs/console-5.md).

| option | verdict |
|---|---|
| Mend each client | It keeps three copies of the rule. |
| The node gives ranges, and clients compare | A strip needs one for each month, and a settlement one in gains. The clients would still hold most of the rule. |
| `Execute` refuses a far price without a flag | It is the safest, but stops every program that trades a month far from today's index. |
| The client gives the node the very request, and gets a doubt in words | Chosen. No client has a rule, and programs go on working. |

Only the last was built. `Market` is the rule, and its users differ only in their bands. `GetDoubts` and `ContractAsk.doubt` put it in words.

Marks were in the old range because [the index alone is no guide to a far month](bugs/files.md#the-second-line-of-defence). That is still true, and such a
month now needs a yes each time. But the other end proposes marks, so a range that follows them is one that it can move.

## Cut-offs

`Timing` says whether a cut-off fits its month. Demos and trials run a month in minutes, under trust, so refusing every misfit would stop them all. A
real index has a value every weekday. So a misfit passes only on an index with no value for the last 31 days, and then only if the forward ends before
its month or the month has begun. Such an open still carries a warning.

**A wrong guess.** We took the demo's own market for such a rehearsal. It posts today's values, and the browser check stopped at its first trade. The
demo's trades now have their months' real cut-offs, and are settled by agreement.
