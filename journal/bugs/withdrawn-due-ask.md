# A withdrawn ask of the node's own was made again

**How it showed.** In seed 42322 an owner withdrew the ask by which its node frees a strip's ended month, and was told `DONE`. The step was signed in the same
block. It changes no payout, but the reply was false.

**The cause.** When to ask next is kept only in memory, and the contract left memory once the withdrawal was saved. Its next use asked again. The id
follows from the height, so within one block it was the same ask.

**The fix.** The withdrawal is saved under that id, which the node then does not use. It still frees the month later, by a new ask.

**Test.** `StripsTest.anAskOfTheNodesOwnThatItsOwnerWithdrewIsNotMadeAgain`.
