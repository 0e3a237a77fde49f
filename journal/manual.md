# Arranging the manual by task

**Problem.** The manual had about 63,000 words in 42 pages, mostly one for each component or feature. Recovery was spread over five pages, and five
had a table of faults. Options, settings and metrics were listed by hand, so nothing noticed when a list fell behind the code.

| option | verdict |
|---|---|
| Cut everything to 25,000 words | Not tried. Formats, bounds and the rules of the forward and the ledger alone take over 10,000, and nearly every sentence there is a limit or a format. |
| Guides by task, with look-up pages behind them | Chosen. |
| Generate what the source already says | Chosen for commands, settings, metrics and the API. The pages are committed, so that they are in the release archive and need no build to read. |

Rules of one command went into its help, and those of one call into the schema. Mechanisms that a user can neither set nor mend went to the end of
their entries here, under "The details in 0.7.0".

Metrics are read from the source, and not from a scrape, because a labelled one appears only once it has a value. So a metric's help must name its
labels, and one whose name or help is not a literal would be missed.

## Rewriting the guides

Regrouping alone left pages that were true and hard to start on. The concepts used "claim" and "keeper" before they had said what those are for, and
the runbook explained a mechanism before it gave the step. A second pass, by a model, rewrote each guide in its reader's order. Words are by `wc -w`,
which counts the bars of tables too.

| part | after regrouping | after rewriting |
|---|---|---|
| The seven guides | 25,300 | 22,300, with the examples' output |
| Hand-written reference | 18,900 | 18,800 |
| For contributors | 9,600 | 9,500 |

**The goal of 25,000 words holds for the guides, and not for the whole manual.** The look-up pages are mostly tables of limits and formats. Moving
those here would have lowered the count, and made them harder to find and to keep true.

**How it was checked.** A script listed each sentence of the earlier manuals of which under 55% of the three-word runs were still in any page, and
those were read. The guides' numbers were compared with the constants and the classes that use them. The examples' output is from real runs.

We expected wrong numbers, and found none. What had gone stale was conditions and places. `plan` gives replicas their own hosts sooner than the page
said, a fast hand-off had two more exceptions, the audit was said to be unable to read a long drill, and the kept folders had moved to another module.
In the API's reference 479 cells were empty, often because one comment covered the next fields too. A test now fails for an empty one.

## Halving it, for 0.9.0

The hand-written part had grown to 90,000 words. Every fix had added its exception to a guide, and the changelog had become a list of bugs. A model cut it page by page.

| part | before | after | goal |
|---|---|---|---|
| Guides | 28,300 | 17,600 | 16,000 |
| Hand-written reference | 30,100 | 13,100 | 12,000 |
| Internals | 11,700 | 4,400 | 4,000 |
| Figures | 3,100 | 900 | 1,000 |
| Changelog | 16,800 | 2,600 | 2,500 |

The goals were set before curves, portfolios, custody and the Python client. **About 12,000 of the 51,000 words were moved, and not cut.** They are now in package comments, and
3,100 more are in [a page of old figures](figures-of-0.8.0.md).

| option for a rule that users do not meet | verdict |
|---|---|
| Delete it, since the code has it | Not taken for bounds, old record layouts and what the audit lets pass. Each is spread over many classes, and a reviewer needs the list. |
| Move it to this journal, as for 0.7.0 | Not taken. An entry is not kept up to date, and one such section still described replicas that cannot be dialled, which 0.9.0 removed. |
| Move it to its package's comment | Chosen. Whoever changes that code sees it. The release archive has no sources, so the limits that users meet stayed in the manual. |

The scenario file's keys were first cut to a summary too. They went back, since `keelrow drill` ships and nothing else describes its file.

**How it was checked.** The same script as above listed the sentences that no page or package comment still had, and those were read. About thirty went back, most of them limits and
steps of a procedure. Every command, option and name in the pages was looked up in the source. The tutorial and the examples of blotters and programs were run. The
tutorial could not be pasted, since its approvals of a portfolio waited for a yes, and the example of a curve had a date that the tutorial's network refuses. The operator's procedures were
shortened by reading, and not run again.
