# margin-2: a quarter gave other prices once its first month was over

**Found by** a model that tested real processes. October at $20,000 and its quarter at $24,000 put December at $26,000. On 1 November the same file gave $24,000, and a buyer paid $200,000.

**Cause.** The past months were dropped before the period's price was shared out, so it was taken for the price of the rest.

**Fix.** A period is shared among all its months, and the past ones are dropped afterwards. A row for a period that is long over is taken if it is part of one that still runs. If a past month has no
price and a later one depends on it, the curve is refused. The ledger's values could have filled it in, but a repeat of the request would then not be the same request.

**Cost.** A file with a running quarter or year must give the past months' prices, or all the months to come.

**Test.** `CurveMappingTest`.
