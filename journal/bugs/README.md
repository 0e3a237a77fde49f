# Bugs

Each page says how a bug showed, its cause, its fix, its test and what that cost.

## Bugs of 0.9.0, and of the fixes to it

- [a-lost-unit](a-lost-unit.md): A value that is posted just after the upgrade from edition 1 loses its unit.
- [appraiser-1](appraiser-1.md): A slip that had been corrected was sealed into the next curve.
- [appraiser-2](appraiser-2.md): One lot of a month that had ended held up a close-out.
- [appraiser-3](appraiser-3.md): A row for a month's last days was taken for the whole month.
- [appraiser-4](appraiser-4.md): Rows that their own columns marked as dead still opened.
- [appraiser-5](appraiser-5.md): The check of a correction named the wrong price, and refused a file for the node's own.
- [auditor-1](auditor-1.md): An approval and its repeat had different codes.
- [brink-1](brink-1.md): A day of busy trading makes a node refuse its counterparty's margin steps.
- [brink-2](brink-2.md): Marks that waited for a sleeping counterparty silenced every stream of their token.
- [brink-3](brink-3.md): A stranger's stuck leases keep out a large margin step.
- [brink-4](brink-4.md): One sleeping counterparty locked out every desk of a node.
- [brink-5](brink-5.md): Repeats of over 10,000 pending requests filled their token's audit trail.
- [brink-6](brink-6.md): One GetBook could kill a node with a long history.
- [brink-7](brink-7.md): A burst of settlements through a slow hub sent half of their leases to the ledger.
- [brink-8](brink-8.md): Sixteen waiting trades keep the margin step from being asked.
- [caller-21](caller-21.md): Behind nginx, the console never followed a takeover from a copy that was down.
- [caller-22](caller-22.md): With TLS, the command line still waited out a frozen copy.
- [caller-23](caller-23.md): After the upgrade, the repeat of a portfolio's open was `FAILED`, and the portfolio opened.
- [caller-24](caller-24.md): A curve that 0.9.0 had posted was `FAILED` when it was repeated on 0.10.0.
- [chaser-1](chaser-1.md): One unfinished request keeps a machine's /ready from answering.
- [chaser-2](chaser-2.md): The Python client sent its token in clear through the environment's proxy.
- [chaser-3](chaser-3.md): Behind nginx, pending payments hold up a Python program's other calls.
- [chaser-4](chaser-4.md): A replaced operator's token worked again after a takeover.
- [chaser-5](chaser-5.md): After `recover` on a node that never ran, an old folder began a second log.
- [chaser-6](chaser-6.md): A `recover` whose start hung undid what its standby confirmed later.
- [chaser-7](chaser-7.md): Replicas that went back to their planned folders began a second ledger.
- [chaser-8](chaser-8.md): An open that waited for its turn could not be withdrawn.
- [chaser-9](chaser-9.md): After a publisher's silence of 30 days, a call could not be met.
- [chaser-10](chaser-10.md): `status --all` passed while a planned node was missing from its host.
- [chaser-11](chaser-11.md): A token was changed with no second approval while its party's key was missing.
- [chaser-12](chaser-12.md): A treasury paid a reference twice over a gap in its history.
- [chaser-13](chaser-13.md): A mark that was done was `FAILED` when a read-only token repeated it.
- [chaser-14](chaser-14.md): Revoked tokens' proposals keep their places.
- [chaser-15](chaser-15.md): A signed step stayed undecided if its node went off just after three keepers were replaced.
- [chaser-16](chaser-16.md): A restored copy that could not bind its API stopped the copy that worked, and both stayed down.
- [chaser-17](chaser-17.md): The runbook's copy of a replica's data could stop the ledger.
- [chaser-18](chaser-18.md): An ask that was refused as overload began its lifetime again.
- [chaser-19](chaser-19.md): A curve that was dated tomorrow was taken, and shut out today's.
- [chaser-20](chaser-20.md): Another index's curve closed a portfolio out at known prices.
- [closer-1](closer-1.md): After earlier settlements, a dead hub was never noticed.
- [crossing-1](crossing-1.md): Lost proposals closed an honest channel.
- [delta-1](delta-1.md): After an upgrade, one flipped bit made a node serve an old balance.
- [delta-2](delta-2.md): One flipped bit and a switchover spoilt a node, its standby and all four keepers.
- [delta-3](delta-3.md): One flipped bit in `data/edition` kept a process down.
- [delta-4](delta-4.md): A standby whose disk ended no sync said that it was ready.
- [doubter-1](doubter-1.md): A yes to recover undid a later recovery that it had not shown.
- [doubter-2](doubter-2.md): A hung copy that a restore replaced refills blank keepers.
- [fitter-1](fitter-1.md): In the middle of an upgrade, a hung copy of 0.9.0 can pay again after a restore.
- [fitter-2](fitter-2.md): A restore into a volume that was killed could be neither repeated nor started.
- [fitter-3](fitter-3.md): Giving a keeper another address, as the guide said, took it out of service.
- [flake-2](flake-2.md): A test expected a proposal to be saved within two seconds.
- [flake-3](flake-3.md): A test listed a file that RocksDB was deleting.
- [flake-4](flake-4.md): A test read a keeper's address while it had none.
- [gadfly-1](gadfly-1.md): One lying keeper kept a standby from taking over.
- [gadfly-2](gadfly-2.md): One lying keeper turned a restart of a node with a standby into an outage.
- [gadfly-3](gadfly-3.md): A portfolio's second end tied up five stakes of the first end's.
- [gadfly-4](gadfly-4.md): A portfolio's second end chose the first end's hubs.
- [gadfly-5](gadfly-5.md): A second end that was a block behind took the freeing of a month for a trade.
- [gadfly-6](gadfly-6.md): One member could fill the heaps of all its keepers.
- [gauger-1](gauger-1.md): Machines that are too slow for their margin calls still close honest portfolios out.
- [known9-1](known9-1.md): Overload closed out honest portfolios.
- [known9-10](known9-10.md): A report of a day before the upgrade to 0.9.0 could be wrong.
- [known9-11](known9-11.md): `portfolio open` stated twice the move that can bring a call.
- [known9-16](known9-16.md): An approver was told `DONE` for a settlement that had expired.
- [known9-18](known9-18.md): A slow switchover reported failure, and `status` misread its census.
- [known9-28](known9-28.md): A burst of opens through an overloaded hub fails.
- [laggard-1](laggard-1.md): A restart of the other end let a burst of settlements past the hubs' credit.
- [laggard-2](laggard-2.md): An end that was back a window before a deadline did not hand off a live lease.
- [laggard-3](laggard-3.md): A dead hub behind a live one held up the steps that left it.
- [late-excuse](late-excuse.md): A neighbour that said it was late put off a hub's collection.
- [logbook-1](logbook-1.md): A revoked approver's word still made a token.
- [logbook-2](logbook-2.md): After 50,000 small payments every cent needed a second approval.
- [logbook-3](logbook-3.md): With a standby's address, an async call from a callback stops the Java client.
- [logbook-4](logbook-4.md): With a standby's address, a call from a future's callback stops the Python client.
- [margin-1](margin-1.md): A waiver lasted ten minutes.
- [margin-2](margin-2.md): A quarter gave other prices once its first month was over.
- [margin-3](margin-3.md): A curve that was corrected in time still moved cash.
- [margin-4](margin-4.md): A month that curves left out drew no margin.
- [margin-5](margin-5.md): After a hand-off margin steps stopped, and the move that brings a call was misstated.
- [margin-6](margin-6.md): A slip in a month's first curve settled a forward past trust's limit.
- [margin-7](margin-7.md): A small slip in any curve went uncounted by trust.
- [news-1](news-1.md): `portfolio settle` gave away a sealed curve's gain.
- [news-2](news-2.md): A stalled reader of the logs stops the supervisor.
- [news-3](news-3.md): A CallFailed in a worker process hangs a Python program.
- [news-4](news-4.md): A treasury paid two spellings of one reference.
- [news-5](news-5.md): With `--index`, a curve was sealed without its bad rows.
- [news-6](news-6.md): A period of `11/01/2027` was November, whatever `--date-order` said.
- [news-7](news-7.md): A forked worker hangs if its parent has a Python client open.
- [news-8](news-8.md): The new command line said that a running node of 0.8.0 could not be reached.
- [notary-2](notary-2.md): A hub that had lost its keepers had settlements refused on healthy paths too.
- [office-1](office-1.md): `post-curve --index` dropped rows, or posted another column.
- [office-2](office-2.md): A blotter's quarter opened as one month.
- [office-3](office-3.md): A file with no `book` wiped the books of its trades.
- [office-4](office-4.md): At a month's end, a forward's gain was listed as $0.
- [office-5](office-5.md): A curve's quarter still priced one month.
- [office-6](office-6.md): A value that was dated by an instant went to the wrong day.
- [office-7](office-7.md): A row under a renamed header opened with its collaterals swapped.
- [office-8](office-8.md): Ten seconds of a slow clock across a midnight rewrote two closed days.
- [office-9](office-9.md): A curve passed in the wrong unit, after one in the right unit.
- [office-10](office-10.md): `profit` for a closed month gave today's realised gain.
- [office-11](office-11.md): A desk that went off after signing kept a settled contract in its books.
- [office-12](office-12.md): `portfolio settle` gave away the newest curve's gain with no question.
- [office-13](office-13.md): A blotter's row opened though it named another index, counterparty or size.
- [office-14](office-14.md): Rows with the remarks `subs failed` and `declined by client` opened.
- [office-15](office-15.md): After a late trade, a portfolio was closed out with no event `CLOSING`.
- [prober-1](prober-1.md): A standby that waited for its operator's token stopped the command line.
- [prober-2](prober-2.md): A treasury forgot a payment that it had reported as paid.
- [prober-3](prober-3.md): A treasury paid twice for references that looked the same.
- [prover-1](prover-1.md): A row that 0.9.0 had amended could not be amended back, and the refusal gave a false reason.
- [prover-2](prover-2.md): The manual promised too much of an older file.
- [restorer-1](restorer-1.md): A copy that a recovery had replaced came back, and stopped the recovered one.
- [restorer-2](restorer-2.md): An old copy stopped the one at work, once that had changed three of its keepers.
- [restorer-3](restorer-3.md): A portfolio trade for a quarter blanked the console's proposals and margin calls.
- [restorer-4](restorer-4.md): A restored copy that could not work stopped the working one at that one's next restart.
- [restorer-5](restorer-5.md): A second approver read that a small settlement took all of a collateral.
- [restorer-6](restorer-6.md): `restore` refused the empty folder that `status` said to restore.
- [retrier-1](retrier-1.md): After going back to 0.9.0, a signed payment was FAILED and then paid.
- [retrier-2](retrier-2.md): The audit trail named whoever repeated a revoked approver's request.
- [retrier-3](retrier-3.md): A payment that a restart had lost could not be rejected.
- [retrier-4](retrier-4.md): Going back to 0.9.0 could lift the day's amount.
- [room-1](room-1.md): A margin step that needed a higher price did not ask its owner.
- [room-2](room-2.md): A margin step tried the same full paths again and again.
- [room-3](room-3.md): A stranger can keep a margin step off hubs that do not lend to its contract.
- [screen-1](screen-1.md): The desk did not show a margin call.
- [screen-2](screen-2.md): An approver was told "done" of a payment that failed.
- [screen-3](screen-3.md): Only four of six curves were drawn.
- [screen-4](screen-4.md): An approver was shown raw fields.
- [screen-5](screen-5.md): A payment that waited left no trace, and its twin no flag.
- [screen-6](screen-6.md): A proposal outlived the ask that it would approve.
- [screen-7](screen-7.md): A close-out was shown as a settlement at maturity.
- [screen-8](screen-8.md): A portfolio's settlement went at an outdated figure.
- [screen-9](screen-9.md): Figures on the desk disagreed with no reason given.
- [screen-10](screen-10.md): A margin call offered buttons that could only fail.
- [screen-11](screen-11.md): A portfolio's first open was refused with no time given.
- [screen-12](screen-12.md): Outcomes that came together could not be read.
- [seeds-3](seeds-3.md): Two ends dated an open differently if it was signed in block 0.
- [seeds-4](seeds-4.md): A move that was withdrawn came back under the same id.
- [sly-1](sly-1.md): One claim blinded all of a sleeper's keepers.
- [sly-2](sly-2.md): One lying keeper crashed a node that had lost its disk.
- [sly-3](sly-3.md): A hub that kept a trader's mail old could withhold its payout.
- [spare-behind](spare-behind.md): A spare keeper could not keep up with a busy node.
- [square-1](square-1.md): An open failed in the block that paid a lone withdrawal.
- [squeezer-1](squeezer-1.md): Opens that had failed gave a token reserved places.
- [squeezer-3](squeezer-3.md): A dear path hid a cheap one, and the portfolio was closed out.
- [steward-1](steward-1.md): `backup` and its rehearsal passed a file that lacked a party's key.
- [steward-2](steward-2.md): A restore that was given up stopped the later copy, whenever its machine came back.
- [steward-3](steward-3.md): A crash dropped up to a minute of payments from the audit trail.
- [steward-4](steward-4.md): An old backup restored an old state, once keepers that a `recover` gave up had come back.
- [steward-5](steward-5.md): A restore onto a nearly full disk stopped the copy that worked, and both stayed down.
- [steward-6](steward-6.md): After a full disk, `join` said to run it again, and then refused for good.
- [steward-7](steward-7.md): After a restore and a `recover`, the replaced copy came back with its old keepers, and both copies paid.
- [teller-21](teller-21.md): An older file brought back a trade that was amended and then cancelled.
- [teller-22](teller-22.md): A hub that answered but could not save held up settlements on other paths.
- [teller-23](teller-23.md): A revoked token's blotter rows were still signed.
- [teller-24](teller-24.md): A treasury paid a reference again when its `ø` was typed as `o`.
- [upgrade-3](upgrade-3.md): An open failed if its second end restarted for 10 to 12 s.
- [upgrade-pause](upgrade-pause.md): A node with no standby pauses while it restarts.
- [warden-1](warden-1.md): 0.8.0 served on a folder of 0.9.0, and the node's contracts were then destroyed.
- [warden-2](warden-2.md): A node that was restored beside another kept its old API port, and one of the two stayed down.
- [warden-3](warden-3.md): `replan` took a standby with a full disk for the serving copy.
- [warden-4](warden-4.md): A standby that lacked the added rules passed `status`, took over and kept serving.
- [warden-5](warden-5.md): `replan` left a returned keeper with a node's old identity.
- [warden-6](warden-6.md): `replan` let a standby give its leaked identity to a keeper.
- [wire-1](wire-1.md): A repeat that the API found invalid was told `FAILED`, though its payment was made.
- [wire-2](wire-2.md): The command line waits out a frozen copy.
- [wire-3](wire-3.md): Behind nginx, the Java client cuts its own streams after 1,000 calls.
- [wire-4](wire-4.md): Pending payments were `FAILED` when their token was revoked.
- [wire-5](wire-5.md): A restored node called a good token revoked.
- [wire-6](wire-6.md): One token paid the day's amount again and again, with no approver.
- [wire-7](wire-7.md): A trading token got its daily limit back after each open.
- [wire-8](wire-8.md): The Python client took a proxy's own 404 for the node's refusal.
- [wire-9](wire-9.md): A client with short waits never heard an outcome from a busy node.
- [wire-10](wire-10.md): The shell example takes a lost connection for a failure.
- [witness-1](witness-1.md): The audit trail named tokens as approvers that had only repeated an approval.
- [witness-2](witness-2.md): A restart used up the approval of a payment that it lost.
- [witness-3](witness-3.md): At a switchover, a token was listed as having used none of its limit.
- [witness-4](witness-4.md): A finished ask was pending again whenever its contract was busy.

## Bugs of 0.8.0

- [backlog-1](backlog-1.md): A slow hub was sent ever more, and opens through it expired.
- [backlog-2](backlog-2.md): A swamped node with many parties did not recover.
- [console-10](console-10.md): A blotter's row was not checked for a slip.
- [console-11](console-11.md): An unwind that freed nothing, a closed contract and a settlement's gain were shown wrongly.
- [firm-1](firm-1.md): Rows of one blotter opened over a dearer path.
- [firm-2](firm-2.md): A top-up that both ends had agreed failed, and neither was told.
- [firm-3](firm-3.md): A row was refused as too dear on a path that had become cheaper.
- [firm-4](firm-4.md): To avoid a rise of 0.01 points, a row paid 16.5 more.
- [probe-1](probe-1.md): An approved ask that a freeze undid had no `ASK_FAILED`.
- [seeds-1](seeds-1.md): A term that came after the verdict put off an end's claim.
- [seeds-2](seeds-2.md): An unanswered open was renewed above the price of its path.
- [a-half-signed-top-up](a-half-signed-top-up.md): A half-signed top-up stayed locked past its promised height.
- [an-unshown-acceptance](an-unshown-acceptance.md): An end that died as it accepted a step left the proposer a choice.
- [herald-3](herald-3.md): A hub used up a sleeper's notice, and a settled lease earned for 16 more days.
- [herald-4](herald-4.md): A hub undid a sleeper's lower rate by claiming its pot with no version.
- [herald-8](herald-8.md): A stream of extensions undid a lower rate, though the first end ran.
- [a-strangers-noise](a-strangers-noise.md): A stranger could push a node's lines out of its log.
- [tiny-pieces](tiny-pieces.md): A body that came a byte at a time cost a hundred times what it was charged.
- [libs-1](libs-1.md): One API connection with no token ran a node out of memory.
- [libs-2](libs-2.md): One failed write of its term left a replica a candidate for good.
- [libs-3](libs-3.md): A certificate that could not be served shut the API.
- [libs-4](libs-4.md): The Java client cut its own stream after a fall-back to HTTP/1.1.
- [roam-1](roam-1.md): A proxy's empty 200 passed for the node's answer.
- [scribe-3](scribe-3.md): A hub closed an honest sleeper's channel.
- [stacked-waits](stacked-waits.md): A cheat had one wait for a move, and another for its lease.
- [swamp-1](swamp-1.md): One trader with too many marks held up the repayment of its hubs.
- [swamp-2](swamp-2.md): A node with more marks than it could do almost stopped, and stayed so.
- [swamp-3](swamp-3.md): Stale claims stood while keepers on thin lines read an exit's hand-offs.
- [a-herd-of-starts](a-herd-of-starts.md): The tests of kept machines failed by chance.
- [swamp-4](swamp-4.md): A burst of marks closed honest channels.
- [a-late-first-snapshot](a-late-first-snapshot.md): `FaultsTest` once counted three of its four transfers.
- [promises-1](promises-1.md): A settlement moved to a later day's result once its contract was claimed.
- [promises-2](promises-2.md): A request that waited for admission was answered `FAILED`, and then paid.
- [skeptic-1](skeptic-1.md): A curve's new month was not checked for a slip unless its file had the month before.
- [skeptic-2](skeptic-2.md): Seconds of a slow ledger clock rewrote every earlier day's result.
- [breaker-1](breaker-1.md): An offer that waited for admission outlived its lifetime.
- [breaker-2](breaker-2.md): A revoked token's open was taken after its revocation.
- [two-races-of-a-kept-machine](two-races-of-a-kept-machine.md): `KeptMachineTest` had two races with the new price limits.
- [console-12](console-12.md): A settled forward left the positions, and its gain with it.
- [console-13](console-13.md): A settlement's preview put the whole contract's gain beside the lots that were left.
- [roam-6](roam-6.md): A disk that hung was blamed on the ledger.
- [herald-5](herald-5.md): Payments that had waited for 90 days were paid again.
- [herald-6](herald-6.md): An unwind was signed at five times the interest that its approver was shown.
- [herald-7](herald-7.md): `issuer return` took an open redemption for ended, behind 1,000 older ones.
- [a-lost-first-state](a-lost-first-state.md): A first state that every replica had lost shortened the archive in silence.
- [a-thaw-after-done](a-thaw-after-done.md): A thaw undid a `settle-alone` that was `DONE`.
- [a-heap-of-runs](a-heap-of-runs.md): A node's heap grew with each segment of events.
- [terms-that-go-back](terms-that-go-back.md): Renewal events went back a term, and the recipe for interest counted twice.
- [a-passing-read-error](a-passing-read-error.md): A passing read error was reported as lost history.
- [a-refusal-in-a-gap](a-refusal-in-a-gap.md): A signature that a missed block had refused was `DONE`.
- [roam-2](roam-2.md): Dates that were written as instants landed a day early.
- [roam-3](roam-3.md): No option let a clean export in.
- [roam-4](roam-4.md): April's price settled a quarter, and March.
- [roam-5](roam-5.md): A disk with no inodes raised no problem, and one that hung was blamed on the ledger.

## Bugs that the closing checks of 0.9.0 found

- [finds-1](finds-1.md): A sweep took what a hub was to put back into a channel.
- [flake-1](flake-1.md): A waiting node deleted a table of a backup that had been restored into its folder.
- [paired-keepers](paired-keepers.md): A node's keepers were on a hub's machine and on its standby's.
- [upgrade-1](upgrade-1.md): An open failed because a party on its path restarted.
- [upgrade-2](upgrade-2.md): A portfolio was closed out with no event.

## Bugs of custody, found before its release

- [roller-1](roller-1.md): A bulk update that was no mark stopped the node.
- [roller-2](roller-2.md): A mark paid $60,000, with no approval and past a token's limit.
- [roller-3](roller-3.md): An approval covered a trade that its approver was never shown.
- [roller-4](roller-4.md): An import's approval covered other statuses, and any lifetime.
- [roller-5](roller-5.md): An approval that was answered `FAILED` stood, and paid.
- [roller-6](roller-6.md): Payments into a treasury made it pay a reference twice.

## Bugs of portfolios, found before their release

- [payer-1](payer-1.md): A portfolio's asks were weighed at yesterday's curve for four hours each day.
- [payer-2](payer-2.md): A token raised the hubs' price on stakes that then grew, far past its limit.
- [payer-3](payer-3.md): A trading token's re-route of a portfolio failed with "number out of range".
- [payer-4](payer-4.md): A portfolio was closed out for a call that a corrected curve had undone.
- [ledgerdesk-1](ledgerdesk-1.md): A curve's quarter was read as its first month, and a column of dates was ignored.
- [ledgerdesk-2](ledgerdesk-2.md): An index's first curve passed in the wrong unit.
- [ledgerdesk-3](ledgerdesk-3.md): A hub never listed a channel that was opened and claimed while it was away.
- [ledgerdesk-4](ledgerdesk-4.md): A try that waited for admission kept its token's old limits.
- [ledgerdesk-5](ledgerdesk-5.md): A mark with no age that had long been pending could act twice.
- [ledgerdesk-6](ledgerdesk-6.md): A month among other words was not compared with its row's.
- [ledgerdesk-7](ledgerdesk-7.md): One day's fixings with the year first were posted for another date.

## Bugs of 0.7.0

- [a-code-for-one-epoch](a-code-for-one-epoch.md): A start that could not save kept beginning epochs, and so spoiled the code of `recover`.
- [a-credit-with-a-body](a-credit-with-a-body.md): A caller could cut a member from its relay with one large credit.
- [a-dead-candidate](a-dead-candidate.md): A leader that was elected with an unsent change, and then died, blocked all elections.
- [a-distant-follower](a-distant-follower.md): A follower 100 ms from the others got heartbeats, and no entries.
- [a-second-header](a-second-header.md): A row under a second header cancelled a trade by the first header's columns.
- [a-second-majority](a-second-majority.md): An election during `replica remove` could leave two majorities, and lose confirmed entries.
- [a-signers-own-redemptions](a-signers-own-redemptions.md): A busy issuer's signer was not shown its own open redemptions.
- [a-trickling-replica](a-trickling-replica.md): A follower stayed with a very slow replica while others were fast.
- [admitted-but-refused](admitted-but-refused.md): `replica admit` could ask for more approvals of a change that it had just made.
- [an-offer-before-its-save](an-offer-before-its-save.md): A killed first end can forget a lease that its hubs have begun.
- [anvil-1](anvil-1.md): An unproven replica made no majority for a block, so any one death stopped the ledger.
- [anvil-2](anvil-2.md): Deleting `operator.token` before a restored pair's first start left the old token in force.
- [anvil-3](anvil-3.md): A standby that lacked a party's key was ready, and then kept serving without that party.
- [anvil-5](anvil-5.md): A damaged `operator.replaces` kept a node down.
- [back-by-before-a-verdict](back-by-before-a-verdict.md): A lease's promised height left no time for a late verdict.
- [broker-1](broker-1.md): broker-1: `bulk` refused any file of over about 200 rows.
- [broker-2](broker-2.md): broker-2, 3 and 5: three ways past a file's doubts.
- [broker-4](broker-4.md): broker-4: any price passed as near the market if its loser had no collateral.
- [broker-6](broker-6.md): broker-6: the totals still called half-signed money free.
- [broker-8](broker-8.md): broker-8 to 12, and clerk-3: six small wrong answers.
- [caller-1](caller-1.md): caller-1: after a top-up, `COLLATERAL_LOW` never came again.
- [caller-2](caller-2.md): A strip with no lots in its later months paid interest until its end.
- [caller-3](caller-3.md): A far mark needed no yes, and then turned the other guards off.
- [caller-4](caller-4.md): caller-4: a second title line undid `Cancelled trades`.
- [caller-5](caller-5.md): caller-5: two ditto marks joined two rows.
- [caller-6](caller-6.md): caller-6: one Windows-1252 byte garbled every accent of a UTF-8 file.
- [caller-7](caller-7.md): A forward that was opened during its node's start matured early.
- [caller-8](caller-8.md): caller-8: a freeze or a close that was pending at a restart never got its outcome.
- [caller-9](caller-9.md): An amount that was left out was taken as $0.
- [caller-10](caller-10.md): caller-10: a size's unit was dropped.
- [caller-11](caller-11.md): caller-11: a counterparty's reference stopped `bulk approve`.
- [caller-12](caller-12.md): Trust opened a month whose price was known.
- [caveat-1](caveat-1.md): A desk that switched off after signing gave the other end a free option.
- [caveat-2](caveat-2.md): Hubs extended a settled contract's lease for 17 days if its ends switched off.
- [caveat-3](caveat-3.md): The second end could run up the first end's interest by re-routing.
- [caveat-4](caveat-4.md): A token's unwinds cost interest that its limit did not count.
- [caveat-5](caveat-5.md): caveat-5: rows with remarks such as `Client cancelled` opened.
- [caveat-6](caveat-6.md): A member that was never on for a whole hour did not get back what a dead hub owed it.
- [caveat-7](caveat-7.md): caveat-7: with far keepers, a done mark was pending again after a restart.
- [caveat-8](caveat-8.md): An open at a tenth of the index needed no yes.
- [caveat-9](caveat-9.md): Keepers were not shown an end's last accepted mark.
- [caveat-10](caveat-10.md): caveat-10: `25-Dec-01` was read with its day first, whatever order was stated.
- [caveat-11](caveat-11.md): A hub could undo a complete renewal at a lower rate.
- [caveat-12](caveat-12.md): A rejected settlement kept a frozen contract from thawing.
- [caveat-13](caveat-13.md): caveat-13: `--unfund` emptied a hub's side of a channel that was in use.
- [chain-1](chain-1.md): Newcomers that restarted during `replica admit` stopped the ledger for good.
- [chain-2](chain-2.md): `ledger verify` rejected an honest ledger that had an added kind of contract.
- [chain-3](chain-3.md): After a change of replicas, commands went by a config's first list.
- [chain-4](chain-4.md): A newcomer that died while it copied blocked every later change of replicas.
- [chain-5](chain-5.md): `replica remove` counted a new replacement as having served for 14 days.
- [chain-6](chain-6.md): The leader's death during `replica remove` stopped the ledger.
- [chain-7](chain-7.md): One wrong clock pruned the archive.
- [chain-8](chain-8.md): A node behind a line of 2 Mbit/s never got a large directory.
- [chain-9](chain-9.md): A replica behind a line of 3 Mbit/s was sent the same part of a snapshot for ever.
- [chain-10](chain-10.md): A replica copied a lost file of its archive until its disk was full.
- [chain-11](chain-11.md): `replica admit` seated replicas that lacked the ledger's rules.
- [ci-5](ci-5.md): The browser check waited for a row that was gone within a second.
- [ci-6](ci-6.md): A test of host names found its port taken.
- [ci-7](ci-7.md): ci-7: a test took a short page for a fault.
- [clerk-1](clerk-1.md): Keepers on a slow line resent spent notices until no answer got through.
- [clerk-2](clerk-2.md): clerk-2: a payee that had its keepers back before the ledger read a payment that had failed.
- [console-3](console-3.md): An amount typed as `50.000` was sent as $50.00.
- [console-4](console-4.md): The worst settlement had the weakest warning.
- [console-5](console-5.md): New trade did not check its price.
- [console-6](console-6.md): A form that was left open brought back an old rate.
- [console-7](console-7.md): "Top up" could cut the collateral without saying so.
- [console-8](console-8.md): What became of a redemption or transfer could not be seen.
- [console-9](console-9.md): Small faults in the console's words and buttons.
- [console-takeover](console-takeover.md): An open console did not follow a takeover.
- [copied-saves](copied-saves.md): A keeper that caught up from its peers delayed a takeover.
- [empty-request-id](empty-request-id.md): An empty `--request-id` paid at every run, and a reference could hide a formula.
- [ferry-1](ferry-1.md): `recover` from an older log brought back a replaced operator's token.
- [ferry-2](ferry-2.md): ferry-2: after `recover` onto keepers with no room, no other keepers could take their place.
- [gauge-1](gauge-1.md): gauge-1: a trading token opened at ten times the index, by a blotter or in two steps.
- [gauge-2](gauge-2.md): One operator split the ledger with `replica replace`, and members followed it.
- [gauge-3](gauge-3.md): gauge-3: trust opened a month that had ended, if its last dates had no value.
- [gauge-4](gauge-4.md): gauge-4: the repeat of a done command was taken for a slip once the index had moved.
- [gauge-5](gauge-5.md): gauge-5: a strip that the nodes settled by the index was shown as settled by agreement.
- [gauge-6](gauge-6.md): gauge-6: trust sold at $0 while its publisher had posted nothing.
- [herald-1](herald-1.md): While a change of keepers waited, notices named keepers that lacked them.
- [herald-2](herald-2.md): A notice that was given before the open took confirmed payments back.
- [history-between-tail-and-records](history-between-tail-and-records.md): A keeper on a new disk could say that it had the history before it had any.
- [history-leads](history-leads.md): History was held up by slow lines and slow guests, and deleted from under records that were set aside.
- [inquiry-cut-short](inquiry-cut-short.md): An old version could cut an inquiry short, and a chain of inquiries kept a sleeper's notice out.
- [latch-1](latch-1.md): latch-1 and 2: two things that an unsigned `keeper serve` line can still do (open).
- [ledgerbook-1](ledgerbook-1.md): A node whose syncs hang goes on paying, with no audit trail and no warning.
- [ledgerbook-2](ledgerbook-2.md): A token that is revoked on a full disk works again after a restart.
- [ledgerbook-3](ledgerbook-3.md): A standby whose folder's disk is full says that it is ready, takes over, and fails every call.
- [library-leads](library-leads.md): Five assumptions about files that their libraries do not make.
- [limit-1](limit-1.md): limit-1: a node's TLS identity alone could ruin its copies at all its keepers.
- [limit-2](limit-2.md): A copy of one replica's key named an issuer, and so made money.
- [limit-3](limit-3.md): A planned folder began a second, empty log at new keepers.
- [limit-4](limit-4.md): limit-4: keepers were ready before they had the history.
- [limit-5](limit-5.md): New disks, one at a time, lost the ledger's history while `status` passed.
- [limit-6](limit-6.md): An upgrade blinded an absent member's keepers, and windows ran.
- [limit-7](limit-7.md): limit-7: a member whose history outgrew its place could no longer move its money.
- [limit-8](limit-8.md): limit-8: after a power cut, one keeper that does not come back stops its nodes.
- [limit-9](limit-9.md): A replica whose open log file was deleted looked healthy, and exited at the next election.
- [limit-10](limit-10.md): limit-10: `restore` never found the log of a node that had left its backup's keepers.
- [limit-11](limit-11.md): A failed machine that booted on an empty disk stopped its replacement for good.
- [limit-12](limit-12.md): A hub that no other node could reach was never replaced by its standby.
- [limit-13](limit-13.md): A standby on a slow link said that it was ready, and never took over.
- [limit-14](limit-14.md): A restore wrote encrypted keys in clear.
- [limit-15](limit-15.md): limit-15: a node restarted on half of a copy, and set the good files aside.
- [lone-1](lone-1.md): lone-1: a hub with marks could not withdraw alone from a sleeper, and closed its channel.
- [lone-2](lone-2.md): lone-2: two newcomers drew 95% of a hub's account into matches.
- [lone-3](lone-3.md): lone-3: a hub that was back did not refill the channel that a trader reopened.
- [lone-4](lone-4.md): lone-4: a transfer could spend a channel's fee reserve during a withdrawal.
- [lone-5](lone-5.md): lone-5: a stake in a half-signed version was reported as free.
- [lone-6](lone-6.md): lone-6: with the usual marks, a hub answered a reopened channel of $1 with $20,000,000.
- [lone-7](lone-7.md): lone-7: a hub never left a dead neighbouring hub while its traders slept.
- [lone-8](lone-8.md): lone-8: `issuer return` exited with 0 for a redemption that was paid out.
- [lone-9](lone-9.md): lone-9: a hub that caught a stale lone withdrawal kept the cheat's channel open.
- [lone-10](lone-10.md): lone-10: a claim made money that a hub had withdrawn alone look locked again.
- [lone-11](lone-11.md): lone-11: `--unfund` emptied a hub's side of a channel that another hub had opened.
- [lone-12](lone-12.md): lone-12: a newcomer that came while the hub had no offer was never matched.
- [member-1](member-1.md): member-1: keepers saved for a node's parties past the hundredth, and did not defend them.
- [member-2](member-2.md): A backup with absolute paths in its config could not be restored.
- [member-3](member-3.md): member-3: a keeper that was restored from its backup dropped the members that it had admitted.
- [member-4](member-4.md): member-4: `upgrade` skipped a node whose keys were on another volume.
- [member-5](member-5.md): member-5: a keeper that a member had left was never ready after its next restart.
- [member-6](member-6.md): member-6: after a keeper had moved, a restart of the keepers stopped their admitted members.
- [member-7](member-7.md): After the ledger had moved, a new backup restored a node that could not find it.
- [member-8](member-8.md): `keys new-identity` gave up after a minute, and cut a large node's parties off.
- [member-9](member-9.md): member-9: the repeat of an open from 0.4.0 named a contract that does not exist.
- [member-10](member-10.md): A restored node kept the lost machine's address.
- [member-11](member-11.md): member-11: `restart` took down a process with a slip in its policy or offer.
- [member-12](member-12.md): member-12: `keeper serve` took away an admitted member's quota.
- [member-13](member-13.md): member-13: `restore` did not follow keepers that had moved.
- [notary-1](notary-1.md): A standby that was far from its keepers was never ready while its node was busy.
- [notice-costs-a-claim](notice-costs-a-claim.md): A notice took no bond, yet made the other end pay a fee and post one.
- [notice-left-by-a-crash](notice-left-by-a-crash.md): A crash left a notice with the keepers for good.
- [notice-of-a-failed-move](notice-of-a-failed-move.md): Two stale keepers froze a healthy contract by the notice of a move that had failed.
- [one-days-date](one-days-date.md): A file of one day, dated 27-Jan-08, was read as 2008.
- [plumb-2](plumb-2.md): Two forms of a total in euros raised no doubt.
- [plumb-4](plumb-4.md): A payment that was long pending was paid twice, since its id's 90 days ran from the first try.
- [plumb-6](plumb-6.md): The other end chained inquiries, and kept a sleeper's spare lease earning.
- [porter-1](porter-1.md): porter-1: a member's former keepers lifted the upgrade's hold.
- [porter-2](porter-2.md): porter-2: a decision of `recover` stayed in force while the standby went on.
- [porter-3](porter-3.md): porter-3: `backup` reported success with damaged keys, and `restore` never brought the node back.
- [porter-4](porter-4.md): porter-4: a crash in `keeper use` left a first start that needed `recover`.
- [porter-5](porter-5.md): porter-5: a node waited for good once keepers that were declared lost came back empty.
- [quorum-1](quorum-1.md): A packed lease paid out a second time.
- [quorum-2](quorum-2.md): Segments were checked only in the page cache.
- [quorum-3](quorum-3.md): `recover` on a standby was accepted, and did nothing.
- [quorum-4](quorum-4.md): `recover` said "That loses no save" on the word of an old disk.
- [quorum-5](quorum-5.md): quorum-5: a segment that was given up went on blocking reads.
- [quorum-6](quorum-6.md): A damaged audit file was converted in part.
- [rivet-1](rivet-1.md): A stopped token worked again, if the node died while it waited for its keepers.
- [rivet-2](rivet-2.md): A replaced operator's token could still stop other tokens at the standby.
- [rivet-3](rivet-3.md): The command line sent one copy's operator's token to the other.
- [rivet-4](rivet-4.md): The console did not open while the ledger was away.
- [rivet-5](rivet-5.md): An operator's token that was replaced on a full disk worked again after a takeover.
- [rivet-6](rivet-6.md): A standby's operator's token outlives a later replacement, and then revokes it.
- [scribe-1](scribe-1.md): A node that was cut off from the ledger gave old index values as current.
- [scribe-2](scribe-2.md): The Java client went back to a copy that it knew to be replaced.
- [seam-1](seam-1.md): After a thaw, a copy of an end's own claim undid its payments.
- [seam-2](seam-2.md): One contract's thaw cleared another's claim.
- [seam-3](seam-3.md): Ends that both stopped during a joint mark stayed on different versions.
- [seam-4](seam-4.md): A paused replica passed on an honest claim after the thaw.
- [seam-lead-1](seam-lead-1.md): seam-lead-1: one unsigned draft of a close made a hub lock 77% of a lease.
- [sifter-1](sifter-1.md): A newcomer's `keeper serve` line fenced another member's log for good.
- [sifter-2](sifter-2.md): sifter-2: a damaged key passed `backup` and `status`.
- [sifter-3](sifter-3.md): A backup from just after `join` brought back a replaced operator's token.
- [sifter-4](sifter-4.md): A replaced operator's token stopped other tokens while a restored node waited for its keepers.
- [sifter-5](sifter-5.md): A node whose volumes all failed to mount over a planned folder began a second log.
- [sifter-6](sifter-6.md): A node that was restored from a backup older than its standby refilled its keepers from an old disk.
- [sifter-7](sifter-7.md): After `recover`, a node left the only keepers that had its history.
- [sifter-8](sifter-8.md): An idle `lost_segments` line deleted a sound segment at every keeper.
- [sifter-9](sifter-9.md): An honest export with two signers stopped verifying once one of them was replaced.
- [sifter-10](sifter-10.md): `keeper serve` with the name that `keeper offer` lists shut an admitted member out.
- [sifter-12](sifter-12.md): `replica upgrade --undefended` said "Nothing was changed" after it had lifted the hold for good.
- [simulators-false-alarms](simulators-false-alarms.md): The simulators failed four runs in which nothing was wrong.
- [sleep-1](sleep-1.md): A closed lease was packed while its mandate still ran.
- [sleep-2](sleep-2.md): A lease that armed on the ledger left its hubs with no mandates.
- [sleep-3](sleep-3.md): An end whose close had lost to a hand-off did not claim its pot in time.
- [sleep-4](sleep-4.md): A hub's decline was sent once, and a failed move was not tried again.
- [sleep-5](sleep-5.md): A waking first end paid a new rate for the days that it had slept.
- [sleep-6](sleep-6.md): A second end that had missed a lower rate would not sign the close.
- [sleep-7](sleep-7.md): sleep-7: depositing what `MANDATE_SHORT` asked for did not make the next mandate whole.
- [spec-1](spec-1.md): spec-1: a guest's forged answers drowned a hub's true one.
- [spec-2](spec-2.md): spec-2: one frame of small writes killed a member's keepers, at every start.
- [spec-3](spec-3.md): Preflights with no token ran a node out of memory.
- [spec-4](spec-4.md): A card that `replica admit` refused kept a replica's rights.
- [spec-5](spec-5.md): One frame of pings killed a hub's node.
- [spec-6](spec-6.md): spec-6: a copy from a peer ignored the quota, and filled the keeper's disk.
- [spec-7](spec-7.md): spec-7: keepers that a guest named could fill a keeper's memory for buffers.
- [strict-1](strict-1.md): A replica on a healthy disk stopped, and said that it could not write its term.
- [strict-2](strict-2.md): strict-2: the promise check failed hubs for extending a lease whose close had not reached them.
- [strict-3](strict-3.md): strict-3: a lease was renewed 100 blocks after its contract had settled.
- [strict-4](strict-4.md): strict-4: the promise check wanted an approval for a settlement at maturity.
- [strict-5](strict-5.md): strict-5: a strip that was settled early and then claimed showed index prices for its later months.
- [strict-6](strict-6.md): strict-6: a short stall had a switchover refused.
- [strict-7](strict-7.md): strict-7: the promise check expected a strip's months to mature in the calendar's order.
- [surge-1](surge-1.md): A hub forgot to deposit again what it had withdrawn alone.
- [surge-2](surge-2.md): surge-2: a node that waited for its keepers ran out of heap.
- [surge-3](surge-3.md): surge-3: marks for a counterparty that was off blocked all of a desk's commands.
- [surge-4](surge-4.md): surge-4: with 512 open files, a keeper died of age and never started again.
- [surge-5](surge-5.md): surge-5: the drill's audit reported `STALE_WON` for a renewal that had never counted.
- [tally-1](tally-1.md): tally-1 and 3: an earlier `keeper serve` line, or an old copy's, shut a node's present identity out.
- [tally-2](tally-2.md): A restore and a `recover` from an older log brought back a replaced operator's token.
- [tally-3](tally-3.md): An old copy of a node gave a new keeper an identity that had been replaced.
- [tally-4](tally-4.md): A placeholder row hid the cancellations under it.
- [tape-1](tape-1.md): tape-1: a deposit's result gave the channel's id where a height is promised.
- [tape-2](tape-2.md): tape-2: after a restart, money stayed locked past the height that the node gave.
- [tape-3](tape-3.md): tape-3: a signature that lost a race failed with `EXPIRED`, and held up its party's transfers.
- [teller-1](teller-1.md): After any standstill of the ledger, `keelrow events` gives every earlier event a wrong time, for good.
- [teller-2](teller-2.md): After 90 days, the exact repeat of a done payment is `FAILED`, as "used for a different request".
- [teller-3](teller-3.md): The console's policy form trusts a removed publisher again.
- [teller-4](teller-4.md): After the replicas' clocks were wrong, a day's statement does not add up to its closing balance.
- [teller-5](teller-5.md): A node without a rules jar says "Your node collects at maturity", gives block 0 for it, and does not collect.
- [twin-1](twin-1.md): Every takeover revoked the operator's token, once it had been replaced.
- [twin-2](twin-2.md): `recover` never got a standby to serve.
- [twin-3](twin-3.md): A copy that had lost the ledger was not replaced while a client sent it commands.
- [twin-4](twin-4.md): A replaced copy answered about tokens and the audit trail from its old state.
- [twin-5](twin-5.md): A client with both addresses went to a replaced copy that answered first.
- [twin-6](twin-6.md): A read that was under way at a takeover ended the replaced copy's process.
- [twin-7](twin-7.md): Each turn that a copy had served stayed on its heap.
- [twin-8](twin-8.md): A standby gave final answers from its old file of tokens.
- [twin-9](twin-9.md): After a change of replicas, a new standby never reached the ledger.
- [twin-10](twin-10.md): An agent ran any JVM flags that it was sent.
- [twin-11](twin-11.md): twin-11: `replan` never finished while one trader was short of fees.
- [twin-12](twin-12.md): A copy that was stopped in good order often failed to hand over.
- [twin-13](twin-13.md): A node that got its standby while it was down refilled keepers from its old disk.
- [twin-14](twin-14.md): `restore` of a node with a standby made a third copy that served nothing.
- [unsaved-seats](unsaved-seats.md): A failed write of the seats counted as done at the second try.
- [usher-1](usher-1.md): A leader behind NAT that cannot be dialled locks out each follower that restarts.
- [usher-2](usher-2.md): One operator's respelling of the replicas' addresses resets every replica's 14 days, and `replica remove` is refused elsewhere.
- [usher-3](usher-3.md): `replica admit` does not end, and says that the newcomer is copying, when the newcomer can be dialled but cannot dial out.
- [usher-4](usher-4.md): With one follower behind NAT that cannot be dialled, the leader's death stops the ledger.
- [wild-1](wild-1.md): Hubs that nobody could dial took all of a member's relays.
- [wild-2](wild-2.md): Once a member behind a router had changed its address, its hub's mail to it stayed relayed.
- [wild-3](wild-3.md): A passphrase that was not typed in UTF-8 lost its letters.
- [wild-4](wild-4.md): A slow clock made a forward mature late.
- [wild-5](wild-5.md): Peers did not follow a takeover by a standby behind a router.
- [wild-6](wild-6.md): A backup was locked with the secret of the machine that it should outlive.
- [wild-7](wild-7.md): With a round trip of just over a second, a payment stayed unsigned for minutes.
- [yield-1](yield-1.md): yield-1: a starting copy could fence the copy that had just beaten it.

## Bugs of 0.6.0, by kind

- [The quorum rested on one keeper](one-shared-keeper.md): read-4, vault-3, known-9, disk-1 and disk-2.
- [paid-but-failed](paid-but-failed.md): Before 0.7.0 was released, a withdrawal that went alone was reported as failed, though it was paid.
- [deadline-in-the-past](deadline-in-the-past.md): Money that a hub had withdrawn alone was shown as overdue.
- [unsaved-audit](unsaved-audit.md): Before 0.7.0 was released, a crash lost the audit entries that were made without a quorum.
- [waking-ends](waking-ends.md): Before 0.7.0 was released, an end that woke to overdue payouts closed its channel with an honest hub.
- [unreadable-draft](unreadable-draft.md): Before 0.7.0 was released, a draft with a malformed operation stopped the party that got it.
- [opens-in-a-lone-window](opens-in-a-lone-window.md): Before 0.7.0 was released, an open failed while a hub on its path withdrew alone.
- [torn-on-credit](torn-on-credit.md): A torn open that went ahead on credit took over two windows to come back.
- [catching-up](catching-up.md): A burst of writes or one liar kept a keeper from ever catching up.
- [half-a-copy](half-a-copy.md): A crash while a node filled its empty disk could bring a deleted record back.
- [endless-rebalancing](endless-rebalancing.md): A rebalancing that a neighbour never signed kept every other withdrawal out.
- [overpaid-interest](overpaid-interest.md): A cheat's overpayment stayed owed in a closed channel.
- [unsaved-signatures](unsaved-signatures.md): A keeper could read a signature that was not saved, and undo a payment with it (design-1).
- [step-costs](step-costs.md): A step cost more than was counted or shown for it (trader-1, proof-3, front-1, roll-2).
- [withdrawn-due-ask](withdrawn-due-ask.md): A node made its own ask again in the block in which its owner had withdrawn it.
- [choosing-hubs](choosing-hubs.md): Quotes went to dead hubs, and opens past hubs that rebalance (runner-1, runner-2, quote-1).
- [newcomers-first-hour](newcomers-first-hour.md): Before 0.7.0 was released, a restore kept the lost host's addresses, and some refusals misled.
- [first-start](first-start.md): Payments before a party's first start were one sum, with no payer.
- [stale-standbys](stale-standbys.md): A takeover went on from older tokens, or an older view of the ledger, than the log.
- [check-8](check-8.md): The promise check took the interest of an unfinished renewal for too much.
- [proof-1](proof-1.md): One trader's declined opens stopped a channel between hubs.
- [names-and-dials](names-and-dials.md): Recovery needed the name service, and a failed dial was never reported (field-1, field-4, field-9).
- [the-host](the-host.md): A machine took its process ids, JDK, `/tmp` and descriptors for granted (field-5, field-7, field-8, assume-1).
- [files](files.md): One cell changed what others meant, or contradicted its row unread (field-2, field-3, field-6).
- [notices](notices.md): A notice was sent once, and not stored (proof-2, front-4).
- [restarted-waits](restarted-waits.md): Each restart began the wait for a silent hub again.
- [console-2](console-2.md): A repeated trade opened twice, and other faults of the console.
- [strain-1](strain-1.md): A long drill's audit called deleted contracts lost.
- [reads-below-the-cache](reads-below-the-cache.md): Scrubbers read the page cache, and an unreadable snapshot crashed its replica (assume-2, assume-3).
- [a-replicas-start](a-replicas-start.md): A changed number of seats (runner-4), a comma in the path, and another user's file.
- [archive-1](archive-1.md): A member could fill the replicas' disks for no fee, with failing transactions or ever higher answers.
- [converting-a-machine](converting-a-machine.md): The upgrade trusted the folder that it was given.
- [log-key-1](log-key-1.md): An upgraded node's old identity stayed the key to its records after it was replaced.
- [unshown-versions](unshown-versions.md): The drill's audit called a verdict stale for lacking a version that had never left its first end.
- [clients-on-real-links](clients-on-real-links.md): Slow links, certificates, gateways, restarts and IPv6.

## Bugs of 0.5.0, and of the fixes to it

- [admin-1](admin-1.md): A restore brought back a revoked token.
- [admin-3](admin-3.md): A change of listing was DONE though another took its revision.
- [admin-4](admin-4.md): `hub drain --stop` said that it kept leases, and kept none.
- [admin-5](admin-5.md): A second replacement of a replica stalled on an old invitation.
- [admin-6](admin-6.md): A repeated `keeper replace` printed no `keeper serve` lines.
- [again-1](again-1.md): Trust opened a forward whose cut-off left out most of its dates.
- [again-2](again-2.md): An upgrade told of a strip's waiting month twice.
- [ask-1](ask-1.md): A request that was refused for reusing a mark's id happened on a later repeat.
- [ask-2](ask-2.md): A long request id was refused once a part was added to it.
- [ask-3](ask-3.md): A file could mark a strip and one of its months in either order.
- [ask-4](ask-4.md): A token's failed re-route stopped counting, though its lease had earned interest.
- [ask-5](ask-5.md): Trust settled a `forward.1` at later values that had no unit.
- [audit-1](audit-1.md): A stopping node gave a state that read as zero.
- [audit-2](audit-2.md): A hand-off took a mark's id, and the mark's repeat then failed.
- [audit-3](audit-3.md): A prefix of zeros matched events with no subject.
- [audit-4](audit-4.md): A hub was promised its loan back too early while the lease was installed.
- [audit-5](audit-5.md): The totals left out the reserve of a lease that was being recovered.
- [audit-6](audit-6.md): An id that was reused with another price was not refused.
- [audit-7](audit-7.md): A pot was promised back early although a move could still name its lease.
- [audit-8](audit-8.md): A summary counted a block's payouts twice.
- [audit-8-stale](audit-8-stale.md): A summary counted twice a stake that a stale close gave back.
- [book-1](book-1.md): `ListMoney` left out a channel whose claim was in no block yet.
- [books-1](books-1.md): An asker that could not save signed on an approval, and sent that minutes later.
- [books-2](books-2.md): An end that could not save still repeated its approval.
- [books-3](books-3.md): The version that replaced a refused mark carried an unwind, on old mail.
- [books-4](books-4.md): Nobody collected the pot of a lease that had already closed.
- [books-5](books-5.md): A save that was stuck counted as one that had just been made.
- [card-1](card-1.md): `keelrow cards` gave an address that nobody can dial.
- [check-1](check-1.md): The drill's audit let a FAILED request take effect.
- [check-2](check-2.md): A seed that ran out of heap counted as passed.
- [check-3](check-3.md): The simulator was blind to a late hand-off.
- [check-4](check-4.md): The party's invariants were off in real processes.
- [check-5](check-5.md): A fix that only a pinned seed held.
- [check-6](check-6.md): Thirteen bounds had never been tried past their limit.
- [check-7](check-7.md): Changes to tests that no other model had reviewed.
- [ci-1](ci-1.md): Merged files that were never deleted.
- [ci-1-faults](ci-1-faults.md): `FaultsTest` once waited in vain for a first start.
- [ci-2](ci-2.md): Keepers' tests in two JVMs could take the same ports.
- [ci-3](ci-3.md): A test of identities ran ahead of `keeper forget`.
- [ci-4](ci-4.md): Two tests on real networks needed a quick machine.
- [client-1](client-1.md): A repeat by reference turned DONE or PENDING into FAILED.
- [client-2](client-2.md): A token's FAILED was not final.
- [client-3](client-3.md): A token that ended during the wait gave "refused".
- [client-4](client-4.md): A trade number named another contract.
- [client-5](client-5.md): A stream that was held back hung its connection.
- [client-6](client-6.md): A command run again under its id was refused.
- [client-7](client-7.md): One change of trust undid another.
- [client-8](client-8.md): A refused file of fixings was posted in part.
- [client-9](client-9.md): A repeat after OVERLOADED was never weighed.
- [client-10](client-10.md): A request id depended on the locale.
- [client-11](client-11.md): `statement` never ended.
- [client-12](client-12.md): A busy client never noticed a dead connection.
- [client-13](client-13.md): Unread events hung every other call.
- [client-14](client-14.md): A blotter row escaped the count for interest.
- [client-15](client-15.md): One `token create` made two tokens.
- [console-1](console-1.md): Faults in the console.
- [core3-1](core3-1.md): An approval that had waited through a pause got an unwind signed for an end that had gone.
- [core3-2](core3-2.md): An idle payee whose keepers' disks had failed still answered a ping.
- [core3-3](core3-3.md): An end had the event of a step that had failed.
- [core3-4](core3-4.md): A blotter's trade did not open after one failed try.
- [core3-5](core3-5.md): A hub counted on a neighbour that could not save.
- [core3-6](core3-6.md): A row stayed unopened after the contract that held its id had ended.
- [core-1](core-1.md): Failed syncs made a node and its keepers discard their records.
- [core-2](core-2.md): A node that waited for its keepers answered no dispute.
- [core-3](core-3.md): A read that failed once made a starting replica discard its open log file.
- [deal-1](deal-1.md): An import cancelled a trade that was live or still on offer.
- [deal-2](deal-2.md): Trust settled a month that the publisher had passed over at later values.
- [deal-3](deal-3.md): A strip's matured month was still valued at today's index.
- [deal-4](deal-4.md): Three ways of writing a cancellation were passed over.
- [deal-5](deal-5.md): A bulk settlement's repeat failed once a strip's month had matured.
- [deal-6](deal-6.md): A repeat under a script's own id failed once its reference was offered again.
- [deal-7](deal-7.md): A row could open for three days after its month had ended.
- [deal-8](deal-8.md): A mark's failure gave back the count of a deal under its id.
- [deal-9](deal-9.md): A token could use up the blotter's own request ids.
- [desk-1](desk-1.md): An unwind's collateral stayed locked.
- [desk-2](desk-2.md): Posting an unchanged value again restarted its correction time.
- [desk-3](desk-3.md): An expired blotter row opened if its node was off when it expired.
- [desk-4](desk-4.md): Trust sold at $0 when the asker chose a coarse rounding step.
- [desk-5](desk-5.md): A strip's matured month was priced again.
- [desk-6](desk-6.md): A strip that was settled at $2,100 showed $2,400.
- [desk-7](desk-7.md): A strip's month that waited for a fixing told neither end.
- [desk-8](desk-8.md): A top-up that put a final gain at risk counted for nothing.
- [desk-9](desk-9.md): Two blotters never matched after the seller corrected a slip.
- [desk-10](desk-10.md): Cancelled blotter trades opened from ordinary files.
- [desk-11](desk-11.md): A handed-off contract went back to hubs above its accepted price.
- [disagreements](disagreements.md): Where the documents of 0.5.0 disagreed.
- [disk-1](disk-1.md): Keepers whose files were put back by hand still did not count.
- [disk-2](disk-2.md): Three keepers that set their files aside did not count again while their node ran.
- [disk-3](disk-3.md): A keeper counted on the head that its peer gave while that one's files were aside.
- [disk-4](disk-4.md): A node that refused to start answered no dispute.
- [disk-5](disk-5.md): A copy of a disk passed as stopped in good order, though it lacked confirmed payments.
- [ends-1](ends-1.md): With the archive lost, past days looked empty.
- [ends-2](ends-2.md): A transfer was netted with a pot's payout in the same block.
- [ends-3](ends-3.md): Money that arrived while a node was off was booked at its next start.
- [ends-4](ends-4.md): A locale's digits hid a keeper's log.
- [ends-5](ends-5.md): A frozen contract settled past its collateral, and was not shown as settled.
- [ends-6](ends-6.md): One flipped bit in the archive stopped every statement.
- [exit-1](exit-1.md): A hub handed off from the wrong hop while its left neighbour was away.
- [exit-2](exit-2.md): A first deposit spent its own channel's fee reserve.
- [exit-3](exit-3.md): A hub lent 14 times its cap when opens arrived together.
- [exit-4](exit-4.md): A neighbour cost a hub $20 in fees against a bound of 64 cents.
- [exit-5](exit-5.md): A hub never left a silent hub once either had withdrawn its offer.
- [exit-6](exit-6.md): Rebalancing never funded a low channel.
- [exit-7](exit-7.md): Many pots pay an end together, and its node never starts again.
- [exit-8](exit-8.md): Posts of fixings that arrive together end the node.
- [exit-9](exit-9.md): Many contracts mature with their other end away, and the node dies after each start.
- [file-1](file-1.md): A title that listed the columns was taken for a file's header.
- [file-2](file-2.md): A sale said that it was waiting after its offer had been rejected by hand.
- [file-3](file-3.md): A token's re-route counted for nothing, though it cost interest.
- [file-4](file-4.md): A mark was done, and not made, under an id that 0.5.0 had filed.
- [file-5](file-5.md): A new mark that named no party stayed pending.
- [file-6](file-6.md): The audit trail gave the whole of an import that was cut short.
- [file-7](file-7.md): A blotter overrode a withdrawal or rejection that came before its next pass.
- [file-8](file-8.md): A test of a token's share waited for a state that could pass.
- [front-1](front-1.md): A withdrawn open cost interest that its token did not count.
- [front-2](front-2.md): A row still differed after the other side's had been amended and then cancelled.
- [front-3](front-3.md): A done mark of 0.5.0 was failed if `accept_rate` had taken its id.
- [front-4](front-4.md): A file that cancelled many differing rows was never saved.
- [hold-1](hold-1.md): A change of collateral tried only the old path, if its own node refused that.
- [hold-2](hold-2.md): A node whose keepers were away blamed the other end for its own unsent mail.
- [hold-3](hold-3.md): A hub closed an absent end's channel for cents of interest.
- [hold-4](hold-4.md): A hub's rise in the middle of a draft was signed with no consent.
- [hold-5](hold-5.md): A hub whose offer was withdrawn in the middle of a draft took any rate.
- [keep-1](keep-1.md): A keeper threw out the files that its operator had put back.
- [keep-2](keep-2.md): A backup that was restored under a refused start gave an empty log.
- [keep-3](keep-3.md): An older set of files that was put back counted for a node that had saved since.
- [keep-4](keep-4.md): A keeper deleted its only whole files for a larger, stale set.
- [keep-5](keep-5.md): One outage of reads made keepers delete their whole files.
- [keep-6](keep-6.md): A repeat of `keys new-identity` forgot that the old identity was shunned.
- [known-1](known-1.md): An open paid the price of a quote that nobody saw.
- [known-2](known-2.md): A confirmed save was not defended after a power cut.
- [known-3](known-3.md): A token got its limit back after a crash or a restore.
- [known-4](known-4.md): The limit counted one term of a rise in price.
- [known-5](known-5.md): A request that reused a mark's id was DONE and never happened.
- [known-6](known-6.md): One leader's wrong clock spoilt statements and maturities.
- [known-7](known-7.md): A node whose clock went back stopped as fenced.
- [known-8](known-8.md): A log that had forked erased a node's last good disk.
- [known-9](known-9.md): A keeper that was stopped beside an absent one stranded its node.
- [known-10](known-10.md): A trade id with a combining accent did not match its twin, or opened twice.
- [known-11](known-11.md): Replicas with slow disks or links elected nobody.
- [known-12](known-12.md): A stranger's free requests to open put a node over its quota.
- [last-1](last-1.md): One failed read of a table made keepers set their files aside.
- [last-2](last-2.md): Trust settled a forward at values that it could never count.
- [last-3](last-3.md): An expired duplicate stood for a row that had been cancelled.
- [last-4](last-4.md): A cancellation on amended terms did not stop a live line with those terms.
- [late-1](late-1.md): Keepers took old files back over the saves of a node that had just been added.
- [late-2](late-2.md): Files that were put back during an outage were set aside as unused, and deleted.
- [late-3](late-3.md): Keepers counted on empty files for a node that was off their list when they set files aside.
- [late-4](late-4.md): A node whose records were restored under it still ended at once.
- [lead-replicas](lead-replicas.md): Lead-replicas: `plan` printed a stack trace for a wrong number of replicas.
- [log-1](log-1.md): A hub that was late once had its money a few blocks after `back_by`.
- [mend-1](mend-1.md): Files that were put back counted for nodes whose last saves they lacked.
- [mend-2](mend-2.md): The bound on files that are set aside deleted a process's last copy of some saves.
- [mend-3](mend-3.md): The files of an earlier change of identity made a restored node begin an empty log.
- [mend-4](mend-4.md): A node that was restored in the middle of a change went on from a replaced identity.
- [oper-1](oper-1.md): A backup from the middle of a change of identity began an empty log.
- [oper-2](oper-2.md): A node of 0.5.0 began an empty log under a new identity.
- [oper-3](oper-3.md): `keys new-identity` exited with 1 after it had listed some parties.
- [oper-4](oper-4.md): A node that a thief had fenced stayed down under its new identity.
- [oper-5](oper-5.md): The audit trail repeated entries after its disk was full.
- [oper-6](oper-6.md): An election on a full disk made a replica set its whole log aside.
- [oper-7](oper-7.md): A new identity dropped a node's quota at its keepers.
- [oper-8](oper-8.md): `keeper replace` left a keeper running that listened on 0.0.0.0.
- [ops-1](ops-1.md): A change of identity rolled a node back.
- [ops-2](ops-2.md): A repeated change of identity left the leaked one admitted.
- [ops-3](ops-3.md): A node whose parties were listed under another identity said that it was ready.
- [ops-4](ops-4.md): A restored node could not be used with `--as`.
- [ops-5](ops-5.md): After `keys encrypt`, the node could not start again and nothing said so.
- [ops-6](ops-6.md): The start-up cache decided the exit code.
- [ops-7](ops-7.md): A damaged start-up cache crashed every command.
- [ops-8](ops-8.md): A second sponsor was told that it had paid.
- [ops-9](ops-9.md): `keeper serve` commands overwrote each other.
- [ops-10](ops-10.md): After a full disk, `status` called a serving node down.
- [ops-11](ops-11.md): A waiting node ignored the replacement of its keepers.
- [ops-12](ops-12.md): A restored node never published its address.
- [ops-13](ops-13.md): A node that lacks a rules jar dies once such a contract freezes or matures.
- [ops-14](ops-14.md): `keelrow restart` never restarted a frozen process.
- [ops-15](ops-15.md): `keeper serve` rewrote a config's paths.
- [ops-16](ops-16.md): `keys encrypt` left linked keys in clear.
- [outcome-leads](outcome-leads.md): Leads on outcomes and exit codes.
- [path-1](path-1.md): Mail that had waited through a pause got a payment signed for an end that had gone.
- [path-2](path-2.md): Opens that were sent together failed, though a hub that had been busy had room.
- [path-3](path-3.md): An end that could not save still answered a ping, and its contract froze.
- [price-1](price-1.md): An end that resumed from a pause joined a lease under an approval that had lapsed.
- [price-2](price-2.md): A re-route's price overrode a lower rate that was accepted later.
- [promise-1](promise-1.md): A mark acted twice if only its first try gave an age.
- [promise-2](promise-2.md): A renewed blotter row was not counted.
- [promise-3](promise-3.md): A blotter cell that held only a symbol was read as empty.
- [promise-4](promise-4.md): A row could not be cancelled while its open was under way.
- [promise-5](promise-5.md): One party had three live contracts under one reference.
- [promise-6a](promise-6a.md): Events came from before a `from_height` that was still ahead.
- [read-1](read-1.md): A flood of bonded stale claims might outrun the answers (not shown).
- [read-2](read-2.md): A richer party's claims hold up everyone else's (open, and no ceiling is possible against many accounts).
- [read-3](read-3.md): A node that never ran 0.4 took made-up records.
- [read-4](read-4.md): One lying keeper hides a save while its honest holder is away.
- [read-5](read-5.md): The names of the ledger's log files were not synced.
- [read-6](read-6.md): Leases that never armed kept newcomers out, and a restart forgot what a neighbour had cost.
- [read-7](read-7.md): The ledger was upgraded under an old node.
- [read-8](read-8.md): `plan`'s heaps were below what the manual asks for.
- [read-9](read-9.md): A proxy written off twice, and a settled contract that showed a stale version.
- [read-9-torn-rate](read-9-torn-rate.md): The rate of a torn renewal was not in the API.
- [read-10](read-10.md): A large strip opened, and then refused an unwind.
- [read-11](read-11.md): An account that listed another node's identity held up that node's ends.
- [read-12](read-12.md): One dead replica and one restart stop a ledger of three.
- [read-12-freeze](read-12-freeze.md): An honest end that is away for four minutes froze its contract for good.
- [read-13](read-13.md): Two ways out of a double fault dropped confirmed data with no word.
- [recheck-1](recheck-1.md): A token whose revocation was not saved worked again after a restart.
- [recheck-2](recheck-2.md): A row that was cancelled as a duplicate kept its offer.
- [recheck-3](recheck-3.md): A status such as "❌ Cancelled" no longer cancelled a row.
- [recheck-4](recheck-4.md): A trading token's freeze or hand-off was refused when it was repeated after the upgrade.
- [recheck-5](recheck-5.md): A cancellation written as a reversal let the live line open again.
- [recheck-6](recheck-6.md): A mark that 0.5.0 took by reference failed when it was repeated under a reused reference.
- [record-1](record-1.md): An unfinished renewal cost more than the accepted price.
- [record-2](record-2.md): A re-route that kept its price took any.
- [record-3](record-3.md): A replaced node answered from its old state.
- [record-4](record-4.md): `back_by` slid, and was missed when the other end was away.
- [record-5](record-5.md): A re-route's `stay` was ignored.
- [record-6](record-6.md): `money` lost a pending withdrawal, and counted an installing stake twice.
- [record-7](record-7.md): An open in half days under a used id stopped the node.
- [record-8](record-8.md): A hub was promised its interest sooner than it might wait for it.
- [repeat-1](repeat-1.md): A repeated bulk settlement exited with 1 under a new token.
- [repeat-2](repeat-2.md): A repeat exited with 1 once its name meant another contract.
- [repeat-4](repeat-4.md): A pending command's repeat was refused under a weaker token.
- [repeat-5](repeat-5.md): A request became done when a mark of 0.5.0 was filed.
- [retest-1](retest-1.md): A done mark of 0.5.0 was failed after the upgrade.
- [retest-2](retest-2.md): A node with no key confirmed a token's change without saving it.
- [retest-3](retest-3.md): The repeat of a request that named no party was failed.
- [retest-4](retest-4.md): An import that was cut short counted whole against its token.
- [retest-5](retest-5.md): A revoked token cancelled a blotter row.
- [retest-6](retest-6.md): A row that was amended just after a withdrawal forgot the withdrawn terms.
- [retry-1](retry-1.md): One failed read made keepers set whole files aside.
- [retry-2](retry-2.md): A log that had forked erased the keepers' good disks.
- [retry-3](retry-3.md): A node refused its own disk after a power cut in a change of identity.
- [retry-4](retry-4.md): A replica whose open log file was deleted exited.
- [review-1](review-1.md): A printed repeat exited with 1, and its command then happened.
- [review-2](review-2.md): A printed repeat exited with 1 once its reference was shared.
- [review-3](review-3.md): An operator's command that lost its output exited with 1.
- [review-4](review-4.md): A request that the node turned away was called pending.
- [review-5](review-5.md): A change to a token that timed out took effect at the next restart.
- [review-6](review-6.md): A disk that 0.5.0 closed in good order was said not to have been.
- [roll-2](roll-2.md): A deal that fails after the upgrade goes on counting against its token.
- [row-1](row-1.md): A row still differed after the other side had changed its counterparty.
- [row-2](row-2.md): A title was taken for a file's header.
- [row-3](row-3.md): A new keeper had none of the quotas of the one that it replaced.
- [row-4](row-4.md): A seller's notice brought back an offer that it had rejected by hand.
- [row-5](row-5.md): A row still differed after the other side's had been cancelled or had expired.
- [second-1](second-1.md): A publisher that changed its form of an accent starved the other form.
- [second-2](second-2.md): A row's offer outlived its month after the ledger had stood still.
- [second-3](second-3.md): An ended contract kept an offer under the same id from being cancelled.
- [second-4](second-4.md): Dropping a heading's brackets dropped its meaning.
- [second-5](second-5.md): Entries of a new day were hidden after the audit disk was full over midnight.
- [second-6](second-6.md): A trade that was cancelled, booked and cancelled again opened from its first file.
- [second-7](second-7.md): A blotter rewrote an index's name to a form that an old publisher never posts.
- [second-8](second-8.md): An emptied audit file made the list fail.
- [step-1](step-1.md): An open failed as invalid just as a channel was opened.
- [step-2](step-2.md): A change of collateral was signed for an end that had gone.
- [step-3](step-3.md): A pot that was judged late started a hub's wait again.
- [step-4](step-4.md): A starting node could drop the first parts of a large block.
- [store-1](store-1.md): A node served records that had lost a table.
- [store-2](store-2.md): A leader's slow disk shut out every client while blocks went on.
- [store-3](store-3.md): A bad sector in a keeper's log was never mended.
- [store-4](store-4.md): A running replica never checked its open log file.
- [store-5](store-5.md): A leader that nobody could dial went on making blocks.
- [store-6](store-6.md): A moved node took its old copy for itself.
- [late-boot](late-boot.md): A machine that booted late threw out its replacement (runner-3).
- [store-7](store-7.md): An older copy that had been waiting fenced the newer one.
- [store-8](store-8.md): A keeper that had lost tables said that it had caught up.
- [store-9](store-9.md): With archive files missing, sums and lists of events looked whole.
- [store-10](store-10.md): A waiting node never learnt of replaced keepers.
- [store-11](store-11.md): A node refused its own disk from before a change of identity.
- [stress-4](stress-4.md): A post of fixings was FAILED with most values on the ledger.
- [sum-1](sum-1.md): A stake that a stale close lost was booked as returned.
- [suspended-views](suspended-views.md): A view of the ledger did not age while its machine was suspended.
- [told-1](told-1.md): An open that stood was first told as failed.
- [told-2](told-2.md): `keys new-identity` exited with 1 in the middle of a change.
- [trace-1](trace-1.md): A lease that closed after its deadline showed too early an end for its interest.
- [user-1](user-1.md): A renewed row forgot its cancelled terms.
- [user-2](user-2.md): A change of trust that 0.5.0 had made was refused on its repeat.
- [user-3](user-3.md): An import whose token ended was refused, though its rows were entered.
- [user-4](user-4.md): A node that lacked a party's key said that its done transfer had failed.
- [user-5](user-5.md): `keys new-identity` kept a leaked identity after a restore.
- [user-6](user-6.md): A restore with an earlier identity, and then a new one, undid confirmed deals.
- [user-7](user-7.md): A blotter offered a trade again after a person had withdrawn or rejected it.
- [vault-1](vault-1.md): A keeper that served a node again forgot its own pledge.
- [vault-2](vault-2.md): A keeper that a node came back to counted at once, on its old log.
- [vault-3](vault-3.md): A node with a slow disk starts without saves that all three keepers lost.
- [vault-4](vault-4.md): Files that were put back counted for a node that was off the list.
- [vault-5](vault-5.md): A put-back was not noticed when only unlisted nodes had marks.
- [watch-1](watch-1.md): A hub that resumed from a pause closed an honest neighbour's channel.
