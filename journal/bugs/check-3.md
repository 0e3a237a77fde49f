# check-3: the simulator was blind to a late hand-off

**Found by** a model that read 0.5.0's results of mutations. `no-deadline` and `closing-is-closed` each survived about 10,800 seeds.

**Cause.** A late hand-off does harm only if a cheat shows a term whose lease has since ended, after the honest parties have forgotten the answer. No
schedule that was run reached a loss that way, and no check looks at the deadline itself.

**Fix.** `LateHandOffsTest` stops a whole path, and hands off in the term's last block, one block later, and later from a channel that is closing. The
two mutations name its cases, and `sim/mutate no-deadline closing-is-closed` catches both. Random schedules still do not reach the loss.

**Cost.** None.
