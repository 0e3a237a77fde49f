# deal-6: a repeat under a script's own id failed once its reference was offered again

**Found by** a model that tested deals during the work on 0.6.0.

**How it showed.** The printed repeat of an unwind said "More than one contract matches" and exited with 1. The unwind then happened.

**Cause.** Only ids that the command line had made were taken for repeats, and each run looked the reference up anew.

**Fix.** That of [client-6](client-6.md). The name means what it first meant. `bulk mark` keeps no names, so such a repeat of it exits with 3 and asks
for the whole id.

**Test.** `ExitCodesTest.eachStepOfAContractIsDoneAgainUnderItsIdWhateverHasChanged`.
