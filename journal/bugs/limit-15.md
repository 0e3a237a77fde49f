# limit-15: a node restarted on half of a copy, and set the good files aside

**Found by** a model that tested 0.7.0. A copy of `data` was put back under a node that waited, and stalled for 30 s before its tables.

**Cause.** Ten seconds with no change counted as the end of the copy, and the next start took a missing table for damage.

**Fix.** The node also opens the records, for reading only. It ends its process once they open and reach any stop in good order that their note names, or if the folder is
empty. Until then it reports `start_refused`, and says that `restart` ends the wait.

**Tests.** `WaitingNodeOnNetworkTest.aCopyThatStallsIsWaitedFor` fails without the fix. The script and its control hold.

**Cost.** A copy that really is damaged waits for a `restart`. A copy of a node that had crashed can still look whole before its last log file has come, since nothing in it says
how far it goes. So the manual still says to stop the node first.
