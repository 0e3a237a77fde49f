# roam-2: dates that were written as instants landed a day early

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** A London publisher's summer values, with dates like `2026-05-31T23:00:00.000Z`, were posted for the day before. A forward paid $3,833.40
in place of $1,500.00. By a like guess, an old day's `26-Nov-10` was posted for 2010.

**Cause.** `Dates` cut off the time, and the zone with it. `Ambiguities` put the day first when it had no evidence either way.

**Fix.** `TimeOfDay` stops such a row until `--time-zone` is given, and the other date needs evidence or `--date-order`. [The options](../file-layouts.md#dates) were weighed together.

**Tests.** `StatedLayoutTest.anInstantWhoseDayDependsOnTheZoneNeedsThatZone` and `FailClosedTest.aDateThatMakesSenseWithItsYearFirstNeedsItsOrderStated`.

**Cost.** Some files that were read rightly by luck now need an option.
