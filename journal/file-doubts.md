# Text in a file can raise a doubt, and only the user can lift one

Since [a later rule](file-cells.md), a remark with no listed word stops its row too.

## The problem

The reader tried to understand remarks and captions. It had patterns for what cancels, and more patterns for what takes that back. Models then opened
dead trades with `Client cancelled` ([caveat-5](bugs/caveat-5.md)) and with a second title line ([caller-4](bugs/caller-4.md)). In each case the telling
word was on a list, and a rule meant to spare harmless text let it through.

## The options

They were judged on the finders' cases and the sample files. Only the last was built.

| option | verdict |
|---|---|
| Longer lists of phrases | [The last fix](bugs/files.md) did that, and the bug came back. |
| A caption that clearly says the opposite ends a doubt | "Clearly" is one more list, and a mistake in it opens a contract. |
| Every unknown column stops the file until it is named | It alone needs no list. But all three sample files have such a column, and a desk that always names its remarks as harmless has no guard on them. |
| A remark that says `cancelled` cancels its row | `Replaces the cancelled T0` would stop a live trade. |
| **One word anywhere raises a doubt, which only an option lifts** | Chosen. A mistake about a listed word costs a second import, and no money. |

`Doubt` has the one vocabulary for cells, headings, titles and captions, mostly as stems. `--accept-line` is for one remark or caption, and
`--accept-column` for a daily export whose column always has such words. Neither overrides a status or a currency column, since that states a fact.
Accepting a caption frees only the rows under it, so a file's live section can go in without its cancelled one.

## What it costs, and what is left

Harmless text such as `Not cancelled` now stops its row.
A remark with no listed word still passes. No reader can both take `Agreed by phone` with no option and refuse every wording that it has never seen.

## A wrong guess

The first vocabulary had `not entered`. That refused the project's own sample blotter, which remarks that the other side has not entered a trade yet.
`BlotterImportTest.theSampleFilesRead` caught it, and only `not enter` was kept.

## The check

`FailClosedTest.noWordsAroundItOrAfterItLiftADoubt` surrounds each of twelve doubts with 36 pairs of reassuring or long texts, as a remark, a title, a
caption and a footer. A rule that lets such text lift a doubt fails it.
