# ops-12: a restored node never published its address

A model that tested the operator's tools of 0.5.0 found it, with an old copy whose proxy had died. It is the same bug as [store-6](store-6.md), which
has the cause, the fix and the test.
