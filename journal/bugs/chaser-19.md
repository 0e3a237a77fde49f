# chaser-19: a curve that was dated tomorrow was taken, and shut out today's

**Found by** a model that tested real processes. From 10:00 UTC on, a wrong curve under tomorrow's date was sealed. Its correction under today's date was then refused as too early.

**Cause.** Today was the date in the world's earliest zone, though the manual and every result count days in UTC.

**Fix.** A curve's date may not be after today's in UTC. The refusal of an earlier date now says that the last curve's prices are corrected under its own date.

**Cost.** A publisher east of Greenwich cannot post a day's curve before that day has begun in UTC.

**Test.** `CurveMappingTest.todayIsUtcsWhereverItIsTomorrow`.
