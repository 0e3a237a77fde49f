# squeezer-3: a dear path hid a cheap one, and the portfolio was closed out

**Found by** a model that tested margin steps on real processes.

**How it showed.** A step's last hub was at its budget. Another path through its first hub had room, within the accepted price. The owner was asked to accept a path at ten times that path's rate, and the call passed.

**Cause.** A failure casts doubt on all of a path's hubs. The search gave the path with the fewest doubts, and only its caller looked at the price.

**Fix.** The search takes the price, and leaves out whatever costs more.

**Test.** `PathsTest.aDearPathWithNoDoubtsHidesNoneWithinThePrice`.

**The same mistake elsewhere.** A model then showed it in the simulator for a lease that was too dear to renew, within ten windows of a failed try. The owner was asked to accept 24% beside a path at 2%, and the contract moved only later.
`MovePaths.price` now searches within the price first, for renewals and margin steps alike. `HiddenPathsTest` shows it. That case was not run on real processes.
