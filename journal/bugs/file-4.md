# file-4: a mark was done, and not made, under an id that 0.5.0 had filed

**Found by** a model that read the code while it fixed [retest-1](retest-1.md). The simulator then showed it, on a record written as 0.5.0 writes it.

**How it showed.** 0.5.0 had taken a mark under an id. After the upgrade a mark on another contract under that id was `DONE`, and was never made. 0.5.0
answers the same. Marks move no cash.

**Cause.** At a contract's ninth step, 0.5.0 files the ids of the first eight in records that have neither a digest nor a contract. Such a record stood for
any mark anywhere.

**Fix.** A contract that has not had a ninth step cannot be that record's, so its mark is carried out.

For a contract with more steps the record does not tell, and nothing else holds the id. The node then says so, with `TOO_OLD`. 0.6.0 writes no such record,
and later releases sweep those of 0.5.0 out like any mark's.

**Tests.** `ReusedIdsTest.aMarkThatAnEarlierReleaseFiledDoesNotStandForOneOnAContractWithFewSteps` and `norForOneOnAContractWithMany` failed without
the fixes.

**Cost.** The true repeat of such a mark gets `TOO_OLD` too, where it had `DONE`. Its client reads the contract, as for any forgotten mark. Only a contract's first
seven marks were filed so. `KeptFoldersTest.aNodeAnswersRepeatsAsItDid` expects that of them, and `DONE` of the rest.

**Wrong guesses.** Refusing the mark on a contract with few steps would have turned into `DONE` at that contract's ninth step. The record's version number
does not tell contracts apart either, since 0.5.0 kept one record for all that shared an id. Nor does a mark's age: it is in milliseconds, the record has a
height, and the ledger makes no blocks during an upgrade.

`TOO_OLD` was built for 0.8.0 and taken out again, to spare a client that keeps its ids unique. It came back because it is never false, and costs that client
one more mark at most. `DONE` can be false.
