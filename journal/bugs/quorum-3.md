# `recover` on a standby was accepted, and did nothing

A model that tested 0.7.0 found it after a power cut. It has the cause, the fix and the test of [twin-2](twin-2.md).
