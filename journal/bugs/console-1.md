# console-1: faults in the console

**Found by** a model that tested that part of 0.5.0.

**How it showed.** A form acted for the previous party. Esc or a reload hid a command, which was then entered twice. Stop draining said "done" when it was half done. Smaller faults came with these.

**Cause.** Forms outlived their page, and only its form followed a command.

**Fix.** A form names its party, closes with its page, and opens only for the party that is shown. `orders.js` follows a command from before it is sent, keeps it over a reload, refuses its twin, and says "done" only after its last step. A search by contract finds its repayments. An approval no longer claims that the deal is signed. The odd cent, `Q1-30`, the double click and the monitor token are mended too. A row of positions with half days could be a cent off, since its prices were whole cents for half a day. Such a row now also has them by the day (`by_day`), which the console and the command line show. One refusal was said to give cents with no unit. The report does not say which, and a search of the party's refusals did not find it.

**Test.** The browser check, and `format.test.mjs`. `HalfDayPositionsTest` is for the cent.

**Cost.** The same command cannot be entered twice while the first is pending.
