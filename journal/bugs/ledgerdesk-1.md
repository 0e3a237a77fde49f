# A curve's quarter was read as its first month, and a column of dates was ignored

**Found by** a model, with `fixings post-curve --dry-run`.

**How it showed.** A row with the month `2030-04-01` and the tenor `Quarter`, or the end date `2030-06-30`, priced April alone. A file whose
`Settlement Date` was Friday's was posted as Monday's curve under `--date`.

**Cause.** Other cells were compared with the row's period only if they were periods themselves.

**Fix.** A date under any other heading must be the curve's date, the period's first day, or late in its last month. A row for January, April, July or
October may have another word only if the row of a month that begins no quarter has it too. So the file itself shows which words are harmless.

**Not chosen.** A list of tenors, such as `Q`, `3M` and `Quartal`. Such lists have failed in four releases. Refusing every unknown word would stop any
file with a column of routes' names.

**Test.** `CurveFileTest`, of which twelve cases failed before the fix.

**Cost.** A column of contract codes, or of expiries in the next month, needs `--accept-column` once.

**Left.** A length that is a bare number, such as 91 under `days`, cannot be told from a volume, and passes.
