# A value that was dated by an instant went to the wrong day

**Found by** a model that tested 0.9.0 on real processes.

**How it showed.** Sydney's midnight, `13:00Z`, replaced the day before's value. New York's 19:00, `00:00Z`, was a day late even with its zone.

**Cause.** `TimeOfDay` took a midday in UTC for the written day, and took a midnight for it before it looked at the stated zone.

**Fix.** The guess about middays is deleted. With a zone, every time is converted. A midnight that would change its day is refused unless its column has other instants, since it may be a plain date.

**Tests.** `StatedLayoutTest.anInstantWhoseDayDependsOnTheZoneNeedsThatZone` and `aMidnightThatIsAnotherDayInTheStatedZoneIsAnInstantOnlyAmongOthers`.

**Cost.** A midday with a zone needs `--time-zone`, and a blotter keeps such a `trade_time` as it is written. A single value of exactly 19:00 in New York's winter must be written as a date, or with its own offset.
