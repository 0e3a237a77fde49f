# A paused replica passed on an honest claim after the thaw

A model found it in 0.7.0. It has the cause, the fix and the test of [seam-1](seam-1.md).
