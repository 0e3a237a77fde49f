# teller-4: after the replicas' clocks were wrong, a day's statement did not add up

**Found by** a model that tested real processes. Two replicas' clocks were two days back during a transfer of $50,000. The day's closing balance was then
$50,000.01 below its opening balance and rows, and nothing said why.

**Cause.** A statement of some days leaves out events in their middle that are dated on other days, but its balances count them.

**Fix.** A row `OTHER_DAYS` stands for them, with their sum for each account.

**Other options.** Showing their own rows would book each gain in two days' statements, and the earlier day would get two whole days of rows. Keeping
times from going back would change rows that users already have.

**Test.** `ResultsTest.aRowStandsForWhatWrongClocksDatedOnOtherDays`.

**Cost.** A program that reads statements may meet a new kind of row, whose columns for the parts are empty, as a balance's are.
