# check-5: a fix that only a pinned seed held

**Found by** a model that read the tests of 809cc272. Two due months of a strip had shared one ask id, and only seed 91038820 showed it. A pinned
seed stops reaching its fault, unnoticed, whenever the schedule shifts.

**Fix.** `StripsTest.twoMonthsThatAreAskedForInOneBlockAreBothFreed` scripts the case: the first end is away while two months mature, frees January
when it is back, and restarts in that same block. The mutation `due-ids-shared` takes the fix out again, and `sim/mutate` shows that this test
catches it. The seed stays as well.

**Cost.** None.
