# appraiser-3: a row for a month's last days was taken for the whole month

**Found by** a model that tested real processes. A blotter's row for March, with a start on the 22nd and an end on the 28th, opened a forward on all of March. A curve's row with those dates was sealed as March's price.

**Cause.** `Fit.ofDate` let the period's first day, any day from the 20th of its last month, and the curve's own day agree under any heading.

**Fix.** A start agrees up to the period's first weekday, and an end from its last. Only an expiry or a last trading day agrees from the 20th. A running month that starts or ends on its curve's day does not fit.

**Cost.** A bound that holidays move, such as 24 December, needs `--accept-word`, and is then listed as ignored. Any other day inside the period does not fit, so that option does not let it in.

**Left.** The curve's own day still agrees under a heading that the reader does not know for a start or an end.

**Tests.** `GuardsTest.aPartOfAMonthIsNotTakenForTheWhole`, `aRunningMonthsPriceDoesNotBeginOrEndOnTheCurvesDay` and `aMonthMayBeGivenByItsFirstAndLastWeekdays`.
