# Notices: sent once, and not stored

**Covers** proof-2, the rest of [front-4](front-4.md), and a rejection that crossed a buyer's move. Models found them.

**How they showed.** A buyer that was away was told only that its offer had been rejected, and not what differed. A row said `differs` for good,
though the other side's had ended or moved.

**Cause.** Each message was made from the event that called for it, so nothing could make it again.

## A rejection's reason

It is now part of the words that were already saved for the ask's end, and every `Deny` reads it from there. A field in `Ask` would have been
plainer, but changes a stored and sent layout for a fact that had a place. The end that rejects now also sees its own reason.

## A row's last notice

| option | verdict |
|---|---|
| Work out what is owed from the failed contracts alone | It needs no new format. But every pass must judge every ended row, and an upgrade would send notices for old rows. |
| **Save a `Farewell` in the row, with the change that calls for it** | Chosen. A pass sends it, and strikes it out once its contract shows that it has arrived. |

A notice that is refused or expires is sent again after a pause that doubles, and so is a sale's. At most 10,000 farewells are open with one party. An import sends none itself.

One was owed only if a rejection had been *heard*. But a rejection can be on its way, or lost after the offer is withdrawn. So one is now owed whenever
the counterparty has been sent the terms.

**Cost.** A row that was offered and never answered now also leaves one more failed contract at both ends when it ends.

**Measured** once, with a whole local network on three cores. A file that cancelled 30,000 differing rows was saved in one call of 10.5 s. All 30,000
of the other side's rows were waiting again about 100 s later.

**Tests.** These failed without the fix: `RejectionsTest`, `BlotterPassTest.aLastNoticeThatCameToNothingIsSentAgain`, and in `BlottersOnNetworkTest`,
`aBuyerThatWasAwayLearnsWhatDiffers` and `aRowNoLongerDiffersThoughItsRejectionCrossedTheOthersMove`.

## A withdrawal

An end that missed a withdrawal saw the ask until it expired, and an approval of it came to nothing.

| option | verdict |
|---|---|
| The asker repeats the withdrawal until it is acknowledged | It needs a new message, and a stored list of those that are owed. |
| **The other end asks** | Chosen. At a start and every two windows, it repeats that the ask waits for a person. An asker that has saved the ask's failure answers with that, as it does a grant. No format changes. |

An asker that knows of no failure says nothing. It may have lost an open that was never saved, and its client may yet repeat that. So an ask with no
request's record, such as a node's own, still ends at its expiry if the news is lost.

**Cost.** Each waiting ask takes one more read and message in two windows. Its asker already repeats it once a window. A failed request's record names no contract, so a
counterparty that guesses any request's id learns whether it failed, and its code. A model found that in review. Mending it would change the record's format.

**Tests.** Four in `RejectionsTest` failed without the fix, from `anEndThatMissedAWithdrawalLearnsOfIt` to `aWithdrawnInvitationEndsToo`.

## Two small bugs of the same imports

The limit of 30 s on a call covered a file's upload and all its saves. It now starts again with each piece of the upload, and ends once the file is
in (`SlowUploadsTest`). Matching ran on a virtual thread, which on one core held up health checks and dials. Each pass now borrows a platform thread.
