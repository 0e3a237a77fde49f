# file-4: a mark was done, and not made, under an id that 0.5.0 had filed (partly open)

**Found by** a model that read the code while it fixed [retest-1](retest-1.md). The simulator then showed it, on a record written as 0.5.0 writes it.

**How it showed.** 0.5.0 had taken a mark under an id. After the upgrade a mark on another contract under that id was `DONE`, and was never made. 0.5.0
answers the same. Marks move no cash.

**Cause.** At a contract's ninth step, 0.5.0 files the ids of the first eight in records that have neither a digest nor a contract. Such a record stood for
any mark anywhere.

**Fix.** A contract that has not had a ninth step cannot be that record's, so its mark is carried out.

**Still open.** For a contract with more steps the record does not tell, and nothing else holds the id. Refusing the mark would fail the true repeat of a
client that keeps its ids unique, in order to help one that does not. 0.6.0 writes no such record, and sweeps those of 0.5.0 out like any mark's.

**Tests.** `ReusedIdsTest.aMarkThatAnEarlierReleaseFiledDoesNotStandForOneOnAContractWithFewSteps` failed without the fix.
`norForOneOnAContractWithMany` is expected to fail.

**Cost.** None.

**Wrong guesses.** Refusing the mark on a contract with few steps would have turned into `DONE` at that contract's ninth step. The record's version number
does not tell contracts apart either, since 0.5.0 kept one record for all that shared an id.

**Saying that the node cannot tell** was built for 0.8.0, as `TOO_OLD`, and taken out again. The true repeat of such a mark meets the same record, so it
lost its `DONE` too, and `KeptFoldersTest.aNodeAnswersRepeatsAsItDid` failed. That breaks the promise of a first outcome for a client that keeps its ids
unique.

## The known issue

Just after the upgrade, a new mark reuses the request id of a mark that 0.5.0 made on another contract. It may be `DONE` without being made, as on 0.5.0. Marks move no cash.

**What to do.** Keep a party's request ids unique, as the API requires.
