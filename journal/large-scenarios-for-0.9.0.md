# The large scenarios on eight cores each

**Question.** Does every line of safety hold in the largest scenarios, after this release's changes to admission, repeats and the order of work? They have up to 30,000
traders, and each needs a machine to itself. The 32-core machine was busy with other checks, so each got a virtual machine with 8 cores and 32 GiB. That is a quarter of what
their lines of speed assume, so most of them also run far past their machine's capacity.
