# keep-5: one outage of reads made keepers delete their whole files

A model found it on real processes. It has the cause, the fix and the tests of [keep-4](keep-4.md), whose page describes both.
