# The baseline

`baseline` is commit `d02fadc2ba7ef42ccab4fac83a48552dc34a75fe`, the first at which a contract's whole life ran on real
processes under the audit: open, updates, renewals, re-routes, hand-offs, maturity and cash-out.
Later versions are timed against it in `docs/performance.md`.

First figures, on 32 cores of an AMD EPYC, as medians of three runs with a book of 80,000 contracts:

| what | figure |
|---|---|
| opening the book, from a cold start | 2,570 opens a second |
| 20,000 even updates a second | 11.9 cores in all; p50 21 ms, p99 34 ms |

It has bugs that were found later, some of which lose money: see `simulator.md` and `review.md`. It
is a yardstick and not a release.
