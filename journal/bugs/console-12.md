# console-12: a settled forward left the positions, and its gain with it

Positions read only open contracts. Each row now has `closed_today`, which `EndedToday` keeps from the events. The money was right throughout.
[The page of console-11](console-11.md) has the test, and why the scan of the book could not give that sum.
