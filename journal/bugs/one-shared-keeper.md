# The quorum rested on one keeper: read-4, vault-3, known-9, disk-1 and disk-2

**Found by** models that tested 0.5.0 and 0.6.0. All five were known issues of 0.6.0, and their own pages have the fixes that were tried then.

## The cause

Two keepers of three can share just one. So that one could never forget or lie, and each way in which it might got a prop of its own: pledges for a
restart, timed waits for a silent peer, `last-save` for a liar, and marks and labels for damaged files. Each prop had a gap, and the pages of read-4 and
known-9 show that no rule for three keepers closes theirs.

## The fix

Any two quorums now share two keepers, and a keeper has one rule for every kind of start: it votes once it has caught up.
[The manual](../../docs/internals/architecture.md#the-keepers-log) has the rules.

| bug | what happened | what happens now | test |
|---|---|---|---|
| [read-4](read-4.md) | A liar hid a save from a node with an empty disk, once the honest holder had been away for 10 s. | A start needs three keepers however long that takes, and one of them is an honest holder. | `HiddenSaveTest.aLiarCannotHideASaveWhileItsHonestHoldersAreAway` |
| [vault-3](vault-3.md) | A node with a slow disk crashed, and refilled three empty keepers without its last saves. | After a crash a node's disk refills nobody until its operator accepts that. | `HiddenSaveTest.aNodeWithASlowDiskDoesNotStartWithoutASaveThatAllKeepersLost` |
| [known-9](known-9.md) | A keeper that was killed beside an absent one waited for it. | It and the two others are a quorum. A stop and a kill no longer differ. | `KeeperServerTest.aKeeperThatWasKilledCountsAgainThoughItsNodeAndAnotherAreDown` |
| [disk-1](disk-1.md) | Two keepers whose reads had failed left a node that was down waiting for its operator. | Two copy from the other two. If more failed, each takes that node's records back once it can read them. | `DamagedKeepersTest.aKeeperTakesBackItsFilesForOneNodeThoughItHasCaughtUpForAnother` |
| [disk-2](disk-2.md) | All keepers set files aside, and their running node saved nothing more. | The node stops in good order, starts again and refills them. | `DamagedKeepersTest.aRunningNodeBringsBackKeepersThatSetTheirFilesAside` |

Each test is a port of one that was expected to fail in 0.6.0. That of disk-1 now fails reads at all four keepers.

## How a keeper knows that it is blank

| option | why not |
|---|---|
| A mark that is written when files are set aside, as in 0.6.0 | It lies apart from the files, so it needs labels to stay true when someone moves them. That was disk-1 and several bugs after it. A lost disk has no mark at all. |
| A flag in the keeper's log and checkpoints | It moves with the files, but cannot be seen in a set that is damaged or unreadable. The keeper could not tell which old sets may hold a last copy. |
| **An empty file among the records for each log that they have caught up with** | This was built. Having no file is the safe state, the note moves with its records, and a listing shows it. |

The note is written after the sync of what it speaks for. It is removed while a copy replaces records whose later entries must be stored again.

The design had a keeper never return to files that it had set aside. But shared storage can fail reads at all keepers at once ([retry-1](retry-1.md)), and
no quorum helps with that: a member that is away would have no defence until an operator came. The first build kept the rule of 0.6.0, that a keeper
which is blank for every log swaps its files back. But a running node now refills its keepers within seconds, so disk-1 came back for their other nodes.
`DamagedFiles` therefore takes back one log at a time: it opens the old set beside the new, checks the records against their seal and copies them. A
keeper that is blank for a log has voted on nothing since, so this is as safe as a restart, and needs none.

The design also let any disk that was closed in good order refill blank keepers. Porting the test of retry-1 showed that an old backup is such a disk.
So keepers that have files aside are refilled only by a node that saw them go blank while it ran, or on the operator's word.

A run on real processes showed one more fault. Keepers that had all set their files aside said `ready`, since none of them knew of a log to wait for. The
manual has an operator delete those files then. A keeper now waits for as long as it is blank for a log that one of its sets holds.

## The watchtower

In 0.6.0 keepers worked out among themselves which last entries were saved, and answered from a doubtful one after 3 s. Now a keeper answers from
every value of a key in its tail, and from the committed one. Using only the last would let an unsaved write hide an answer that is saved, though this
keeper has not heard so. `WatchTest.unsavedWritesHideNoEarlierAnswer` has that case.

To index each entry as it arrives would cost work for every write, and nearly all are committed within milliseconds. So only entries that stay in the tail
from one tick to the next are indexed, which delays their answers by 0.1 to 0.2 s of a window of a minute.

A liar can still give a keeper a full copy of a state that was never saved, which has no earlier values. A keeper that takes it shows that state to the
next start, so the node goes on from it unless a quorum without that keeper still has the earlier one. This is argued, and not tested.

## What it costs

- Three keepers went on while one was away and another came back empty, on a pledge and the remaining keeper's word. Four wait for the absent one
  then, since that word may be a lie. Six go on. `KeeperServerTest.whileAnotherIsDownAnEmptyKeeperCopiesAndDoesNotVote` and `SixKeepersTest` have both.
- Taking records back needs room for a second copy of them.
