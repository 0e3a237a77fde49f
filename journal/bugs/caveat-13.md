# caveat-13: `--unfund` emptied a hub's side of a channel that was in use

**Found by** a model that tested 0.7.0. After `--unfund`, the next open through the channel failed with `NO_CAPACITY`. It is the same bug as
[lone-11](lone-11.md), which has the cause, the fix and the test.
