# ci-4: two tests on real networks needed a quick machine

**Found by** runs of the suite on a busy machine. Each failed once, and in each the test was wrong.

**`BooksOnNetworkTest`** had blocks of 10 ms and a window of six, so a view of the ledger was stale after 20 ms. In the failed run a block took 92 ms
on average, and a node rightly signs nothing on a stale view. Its blocks now take 250 ms. Its counts of blocks and its assertions are unchanged, and
it takes 34 s on two cores. It no longer runs past the retention of requests, which it could do by chance and never checked.

**`IssuerCommandsTest`** killed one replica of three, ran ten commands, killed another, and expected a read of the ledger to succeed. Nothing made it
wait for the first to catch up. If it has not, the ledger stops until both are back ([read-12](read-12.md)), and after 15 s a read rightly says
`OVERLOADED`. That cause is from reading, since the failed run's logs were gone.

It now waits for the first replica, so its second kill leaves a quorum, and the read must succeed at its first try. It then kills the other two at
once, and waits for the ledger to come back. So each run has both cases, where it had one by chance.

Both passed with five classes at once on three cores, which is the load under which the second had failed.
