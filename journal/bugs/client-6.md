# client-6: a command run again under its id was refused

**Found by** a model that tested that part of 0.5.0.

**How it showed.** A rerun of a command that was done exited with 1.

**Cause.** The command line built its request from the present state.

**Fix.** `policy` was mended first, by [client-7](client-7.md). Now the node keeps what a first run chose (`KeepChoices`), before anything is sent:
the contract, lease or channel that a name meant, the ask, the version, the gain, the other end's collateral and the cut-off. Every command makes such
choices through `Order`, and a later run gets the first ones. A trading token has choices of its own, since it could otherwise set the gain of an
administrator's settlement by guessing its id.

Under a given id, a refusal that does not come from the party is exit 1 only if the node says that the id is unused. Otherwise it is exit 3. That
covers an ended token, a `bulk` file whose reference has been used again, and a first run by 0.5.0, whose choices nobody kept.

**Test.** In `ExitCodesTest`: `aRejectionThatIsRunAgainUnderItsIdIsDone`, `eachStepOfAContractIsDoneAgainUnderItsIdWhateverHasChanged`,
`aChannelsNameMeansWhatItFirstMeant` and `anIdOfOnesOwnIsRefusedOnlyIfTheNodeKnowsThatItIsUnused`. Also
`TokenCountOnNetworkTest.aTradingTokenCannotChooseForAnother`.

**Cost.** A command that names something or leaves out such an option waits for one more save, and leaves up to four small records for 90 days. They
are request records, so no format changed. An id that the API or `transfer` has used, and that such a command uses again, can give exit 3 in place of 1.
