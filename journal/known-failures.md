# Other systems' failures, and where each is tested

These faults were reported in other payment-channel systems, under the issue numbers below. Each became a test here, and so did the parts that read outside input.

## The failures

The simulated tests are in `KnownFailuresTest`. Where the fault lies below the simulator, a test of real
processes or their parts is named too.

| fault | seen in | simulated test | below the simulator |
|---|---|---|---|
| A restored disk closes with an old state | lnd 2578, 2757 | `aRestoredPartyClosesAtTheLatestVersion` | `NodeOnNetworkTest.aSecondCopyStopsTheFirstForGoodAndTheOldDiskCatchesUp` |
| A party dies or is cut off after any message | lnd 4085, eclair 146 | `everyStepFinishesOrRollsBackWhicheverMessageIsTheLast` | |
| Crossed proposals, lost messages and a restart | lnd 4799 | `crossedProposalsConvergeWhicheverMessagesAreLost` | |
| Power fails between two writes | rust-lightning 4286 | `losingPowerBetweenAnyTwoEffectsClosesNoChannel` | `VaultTest.aTornWriteLosesOnlyItself` |
| Restarts while starting | Hydra 2109 | `aPartyThatKeepsDyingAsItStartsStillCatchesUp` | |
| A claim is answered with the claimant's own unanswered version | Hydra 1476 | `beingOvertakenByOnesOwnUnansweredVersionCostsNoBond` | |
| Both sides want the last capacity | lnd 7657 | `ofTwoOpensThatWantTheLastCapacityOneIsRefusedCleanly` | |
| Thousands of reordered opens and closes | go-nitro 365, 366, 637 | `thousandsOfOpensAndClosesBothWaysLeakNoCapacity` | |
| A channel's close races a contract's | go-nitro 1216 | `aChannelsCloseMayRaceAContractsCloseAtAnyMoment` | |
| A hop is silent past the deadline, on a full ledger | CLN 4649, lnd 7180 | `aSilentHopOnAFullLedgerClosesNoOtherChannel` | |
| The largest transaction; a frozen block feed | lnd 7002, 7096 | `theLargestLegalTransactionStopsNobody`, `aHubWhoseFeedIsFrozenSignsNothing` | `AuthorisationTest.aFrozenLedgerFeedRaisesTheAlarm` |
| Two copies of one party | Connext vector-modal 69 | `anOlderCopyOfAPartyCanSignNothing` | `KeeperServerTest.anOlderCopyIsFencedAndToldSo` |

## Properties and fuzzing

| what | test | holds when |
|---|---|---|
| Merkle tree | `MerkleTreeTest` | Any history of changes gives the root of a fresh tree, and proves only its leaves. |
| Interest | `InterestTest` | A renewal loses under a millionth of a cent, and every verdict repays each hub. |
| Binary values of every module, found by reflection | `EveryDecoderTest` | A random value reads back equal and has one encoding. Damage throws only `Malformed`, or the rules' refusal. |
| A party's records and the ledger's image, sampled from schedules | `StoredStateTest` | They read back to the same bytes. Damage throws only `Malformed`. |
| Frames, a keeper's log, a snapshot file | `FrameReaderTest`, `AppendLogTest`, `SnapshotFileTest` | What comes before the damage arrives whole. A damaged record or snapshot is never used. |
| Sheets, blotter rows, configs, invitations, scenarios, command-line values and the promise check's record | `EveryParserTest`, `BlotterImportTest` | Damage is taken or refused with the parser's own error. |
| Identities, party keys and tokens | `EveryParserTest`, `NodeFilesTest`, `TokensTest` | The same, and no party's key is shown. |
