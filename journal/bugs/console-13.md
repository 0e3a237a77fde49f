# console-13: a settlement's preview put the whole contract's gain beside the lots that were left

One label served an unwind's gain and a settlement's. The console and the command line now give the lots that are left, what was realised, and the sum.
The money was right throughout. [The page of console-11](console-11.md) has the test and the choices.
