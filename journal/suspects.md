# What became of the suspects of 0.7.0

Models made two lists of suspects for 0.7.0. One has what its journal, manual and marked tests admitted. The other has the leads that its testers noted and did not
follow up. This page gives each a line, and splits one whose parts ended differently. A model drew it up from the bugs' pages and from other models' reports, and ran
nothing for it. [Open bugs](open-bugs.md) has the later leads.

| verdict | meaning |
|---|---|
| shown and fixed | A script or a test showed it, and 0.8.0 has a fix. Its page gives any remainder. |
| shown and open | A script or a test showed it, and it is still there. |
| did not show | A run looked for it and did not find it. Most had only one run. |
| outside the stated trust | It needs a replica that lies, more faulty keepers than are allowed for, or a party with no defender. |
| not tried | No report has a run that looked for it since 0.7.0's release. It may well be real. |

"By reading" marks what no run supports. A suspect that was changed without being shown counts as not tried.

## Runs that failed

| suspect | what it is | verdict | evidence |
|---|---|---|---|
| k3-1 | The audit of `naps.toml` found stale verdicts. | shown and fixed | The causes were a late claim of a pot ([sleep-3](bugs/sleep-3.md)) and the audit itself ([surge-5](bugs/surge-5.md), [unshown-versions](bugs/unshown-versions.md)). Two later runs had clean audits. |
| k3-2 | `BooksOnNetworkTest` failed under load. | shown and fixed | Its blocks were too short ([ci-4](bugs/ci-4.md)). |
| k3-3 | The browser check missed a returned redemption. | shown and fixed | [ci-5](bugs/ci-5.md), [console-8](bugs/console-8.md) |
| k3-5 | `HistoryTest` and the demo timed out under heavy load. | not tried | Neither failure was traced. |

## Admitted in the design journal

| suspect | what it is | verdict | evidence |
|---|---|---|---|
| k1-1 | Keepers take minutes to vote after a power cut. | not tried | |
| k1-2 | A large hub's exit has a long, unexplained tail. | not tried | |
| k1-3 | A node's planned folder starts a second log. | shown and fixed | [limit-3](bugs/limit-3.md) |
| k1-4 | A power cut in `replica remove` stops elections. | shown and fixed | [chain-6](bugs/chain-6.md) |
| k1-5 | A liar and an old disk, or two liars, hide saves. | outside the stated trust | By reading |
| k1-6 | A TLS identity is enough to spoil keepers' copies. | shown and fixed | [limit-1](bugs/limit-1.md) |
| k1-7 | Views go stale as thousands of clients start. | not tried | |
| k1-8 | Renewals collapse as many sleepers wake on full cores. | not tried | A mass waking showed another bug, [surge-1](bugs/surge-1.md). |
| k1-9 | Honest channels close in an overloaded `naps.toml`. | shown and fixed | One overloaded run closed four, with no loss, and was not traced. The simulator showed [a cause with that symptom](bugs/swamp-4.md). One overloaded run after its fix closed none. |
| k1-10 | Restarts keep putting off a claim. | shown and fixed | [restarted-waits](bugs/restarted-waits.md) |
| k1-11 | An old node's stolen identity is also its log's key. | not tried | [log-key-1](bugs/log-key-1.md) |
| k1-12, one account | A flood of claims crowds out honest ones. | shown and fixed | It was tested on the ledger's rules alone, and needs edition 4 ([read-2](bugs/read-2.md)). |
| k1-12, many accounts | The same flood is spread over many senders. | not tried | It is open by argument, and [read-2](bugs/read-2.md) says why no rule ends it. |
| k1-13 | Unpaid pots exhaust the replicas' heaps. | not tried | |
| k1-14 | A new replica counts before it has the finished records. | not tried | By reading, the gate of [chain-1](bugs/chain-1.md) now waits for them. |
| k1-15 | An empty replica's start grows with the ledger's age. | not tried | |
| k1-16 | A failed change leaves a follower without entries. | not tried | |
| k1-17 | An open took 30 s across a quick takeover. | not tried | |
| k1-18 | A large hub's replaced copy is slow to stand by. | not tried | |
| k1-19 | A relay delays mail and is never left. | not tried | |
| k1-20 | A stale channel stands while a party and its keepers are away. | outside the stated trust | By reading |
| k1-21 | A node shares its host with its fourth keeper. | not tried | |
| k1-22 | `recover` understates a loss after a crash. | not tried | It did so after a clean stop, which is fixed ([quorum-4](bugs/quorum-4.md)). |
| k1-23 | A stranger buys every place at a keeper. | not tried | |
| k1-24 | A withdrawn match still attracts paths. | not tried | |
| k1-25 | Early comers use up the share for matches. | not tried | |
| k1-26 | Money loses its date while one replica is away. | not tried | |
| k1-27 | A hub's books are off after a lone withdrawal. | did not show | The totals added up in two testers' runs. A later claim did upset the locks, which is fixed ([lone-10](bugs/lone-10.md)). |
| k1-28 | A quote offers a path that is all lent. | not tried | |
| k1-29 | A thaw undoes a `settle-alone` that was `DONE`. | shown and fixed | [a-thaw-after-done](bugs/a-thaw-after-done.md) |
| k1-30 | A signed release rules out a thaw for good. | not tried | By reading it is real and documented, and loses nothing. |
| k1-31, the repeat | A done joint mark is pending after a restart. | shown and fixed | [caveat-7](bugs/caveat-7.md), but for a last mark from before the upgrade |
| k1-31, the bond | Claiming the version below a joint mark costs no bond. | not tried | |
| k1-32 | A restart in an open locks the stake until it is voided. | not tried | |
| k1-33 | A cheat gets the grace that is meant for sleepers. | not tried | |
| k1-34 | Repayment is slow when failures pile up. | not tried | |
| k1-35 | Each start is sent all finished leases. | not tried | |
| k1-36 | An old, large hub's start is untested. | not tried | |
| k1-37, an honest export | An export stops verifying once replicas are replaced. | shown and fixed | [sifter-9](bugs/sifter-9.md). One with no signer left in a seat still needs a kept invitation. |
| k1-37, a false export | Retired keys and one replica sign another history. | outside the stated trust | By reading, it is still possible. |
| k1-38 | Members do not learn a replica's new address. | not tried | |
| k1-39 | A failed name service keeps a process from dialling. | not tried | |
| k1-40 | A full replica evicts keepers as strangers. | not tried | |
| k1-41 | A lying keeper drags out its node's start. | not tried | |
| k1-42 | A long garbage collection starts a takeover. | not tried | |
| k1-43 | A takeover was slow when a site was cut off. | not tried | In small runs of cuts, updates went on within 6 s. None was at that size. |
| k1-44 | Slow keepers starve work during an exit. | not tried | Slow keepers with no exit showed [clerk-1](bugs/clerk-1.md). |
| k1-45 | A waiting request does not name who withholds a signature. | not tried | |
| k1-46 | The largest runs are old, or lack audits. | not tried | |
| k1-47 | Loosened audits could pass a wrong payout. | not tried | [Several allowances](strict-checks.md) are narrower now, the voided first term's among them. That found no bug. |
| k1-48 | The promise check never meets shards, forgeries or stale claims. | not tried | |
| k1-49 | A drill ignores its `# expect` lines. | not tried | |
| k1-50 | An overloaded scrubber is late to find damage. | not tried | |

## Admitted in the bugs' pages, the manual and the tests

| suspect | what it is | verdict | evidence |
|---|---|---|---|
| restarted-waits (deadline) | Short runs never add up to a claim on a dead hub. | shown and fixed | A test showed it ([restarted-waits](bugs/restarted-waits.md)). |
| restarted-waits (payout) | Each start gives a hub a new hour to pay. | shown and fixed | [caveat-6](bugs/caveat-6.md) |
| k2-1 | An end that is off leaves a free option, or a lease that earns. | shown and fixed | [caveat-1](bugs/caveat-1.md) and [caveat-2](bugs/caveat-2.md), from edition 4 |
| k2-2, a mark | Keepers are not shown the last mark. | shown and fixed | [caveat-9](bugs/caveat-9.md) |
| k2-2, a payment | A payee dies between its two writes. | not tried | By reading, only the payer can undo its own `DONE` ([unsaved-signatures](bugs/unsaved-signatures.md)). |
| k2-3 | It is k1-3 again. | shown and fixed | [limit-3](bugs/limit-3.md) |
| k2-4 | It is k1-5 again. | outside the stated trust | By reading |
| log-key-1 | It is k1-11 again. | not tried | [log-key-1](bugs/log-key-1.md) |
| k2-5 | One replica's key creates money. | shown and fixed | [limit-2](bugs/limit-2.md), which also says what a stolen key's votes can still do |
| read-1 | A flood of stale claims outruns the answers. | not tried | [read-1](bugs/read-1.md) |
| read-2 | It is k1-12 again. | shown and fixed | Only for one account ([read-2](bugs/read-2.md)) |
| read-12 | A restart beside a dead replica stops the ledger. | shown and open | `status` now names the way on ([read-12](bugs/read-12.md)). |
| k2-6 | Parties past a place's hundredth go undefended. | shown and fixed | [member-1](bugs/member-1.md) |
| k2-7 | New disks in turn lose a segment of history. | shown and fixed | [limit-4](bugs/limit-4.md) |
| catching-up (votes) | A liar voids slow keepers' votes. | not tried | [catching-up](bugs/catching-up.md) |
| catching-up (slow source) | A slow liar stays the source of a copy. | not tried | [catching-up](bugs/catching-up.md) |
| catching-up (bounds) | Unfinished copies and answers to probes have no bound. | not tried | By reading, the fix of [spec-7](bugs/spec-7.md) bounds the answers. |
| catching-up (false fork) | A liar raises `log_forked`. | not tried | [catching-up](bugs/catching-up.md) |
| books-4 | A late pot pays a settled contract again. | outside the stated trust | It showed once, with both ends off and every keeper on an old disk ([books-4](bugs/books-4.md)). The way in through packing is fixed ([sleep-1](bugs/sleep-1.md)). |
| k2-8 | `replan` believes any host, and the operator's key picks keepers. | not tried | That key could also pass JVM flags, which is fixed ([twin-10](bugs/twin-10.md)). |
| k2-9 | One stranger's keepers pass for independent. | outside the stated trust | By reading, the harm needs two that collude. |
| k2-10 | `restore` leaves keys unencrypted. | shown and fixed | [limit-14](bugs/limit-14.md), for backups of 0.8.0 |
| k2-11 | `restore` does not follow a change of keepers. | shown and fixed | [limit-10](bugs/limit-10.md) |
| k2-12 | After a power cut, one absent keeper stops its nodes. | shown and open | [limit-8](bugs/limit-8.md) shows that no rule ends the wait and keeps every save. |
| record-7 | A reply's callback throws, and ends the node. | did not show | 16,215 random commands crashed nothing on 0.7.0. They left out streams, blotters and closes of channels ([record-7](bugs/record-7.md)). |
| read-7 | An upgrade blinds an absent member's keepers. | shown and fixed | [limit-6](bugs/limit-6.md), [porter-1](bugs/porter-1.md) |
| admin-1, recheck-1 | A restore or a standby honours a revoked token. | shown and fixed | [sifter-3](bugs/sifter-3.md), [sifter-4](bugs/sifter-4.md), [rivet-2](bugs/rivet-2.md). Such a token still reads a standby's status, and revocations of 0.5.0 were not tried. |
| k2-13, takeovers | An unreachable node, or one with a far standby, is never replaced. | shown and fixed | [limit-12](bugs/limit-12.md), [limit-13](bugs/limit-13.md) |
| k2-13, recovery | Recovering the wrong copy loses saves. | not tried | It is unchanged. |
| late-boot, store-7, an empty disk | A failed machine fences its replacement. | shown and fixed | [limit-11](bugs/limit-11.md) |
| late-boot, store-7, a slow clock | An older copy beats the replacement. | not tried | [store-7](bugs/store-7.md) |
| converting-a-machine | The upgrade puts a keeper on its node's machine. | not tried | [converting-a-machine](bugs/converting-a-machine.md) |
| one-shared-keeper | A liar hands over a state that was never saved. | not tried | [one-shared-keeper](bugs/one-shared-keeper.md) |
| unshown-first-terms | Leases were judged on less than their first ends held. | shown and fixed | The audit was changed, and not the protocol ([unshown-versions](bugs/unshown-versions.md)). The latest run needed no such excuse. |
| k2-14 | Hubs undo a lower rate by an old mandate. | shown and fixed | [caveat-11](bugs/caveat-11.md), from edition 4 |
| read-12-freeze, path-1, books-2, step-2 | A short absence during a step freezes a contract. | not tried | [read-12-freeze](bugs/read-12-freeze.md) |
| files, wordings | A cancellation or a currency slips past the reader. | shown and fixed | [caveat-5](bugs/caveat-5.md), [broker-2](bugs/broker-2.md). A remark with no listed word still passes. |
| files, far settlements | Only clients question a far price. | not tried | By reading it was so in 0.7.0. The node now [weighs each price](one-market.md). |
| hold-4, hold-5 | The directory changes between two reads. | not tried | [hold-4](bugs/hold-4.md), [hold-5](bugs/hold-5.md) |
| step-costs, file-3, moves | A token's limit misses the node's own moves. | shown and fixed | [caveat-4](bugs/caveat-4.md) |
| step-costs, file-3, the rest | It misses a failed command's later interest, and interest after maturity. | not tried | By reading, the first was so in 0.7.0 ([step-costs](bugs/step-costs.md)). |
| exit-7 | One record outgrows an entry. | not tried | [exit-7](bugs/exit-7.md) |
| archive-1 | Cheap failing items fill the archive. | not tried | [archive-1](bugs/archive-1.md) |
| check-6 | Strangers repeat handshakes without limit. | not tried | [check-6](bugs/check-6.md) |
| waking-ends | After a short pause an end closes an honest channel. | not tried | Its waits were rewritten with [restarted-waits](bugs/restarted-waits.md). |
| stale-standbys | Parties start from a view older than their records. | not tried | [stale-standbys](bugs/stale-standbys.md) |
| suspended-views | A resumed machine signs on an old view. | not tried | [suspended-views](bugs/suspended-views.md) |
| reads-below-the-cache, store-3 | Some of the database's files are never scrubbed. | not tried | Other gaps in scrubbing are fixed ([quorum-2](bugs/quorum-2.md), [library-leads](bugs/library-leads.md)). |
| retry-4 | A replica exits once its open log file is gone. | shown and fixed | [limit-9](bugs/limit-9.md) |
| keep-2 | A node restarts on half of a copy. | shown and fixed | [limit-15](bugs/limit-15.md). Overwritten tables were not tried. |
| mend-2 | Pruning deletes the last copy of a save that was set aside. | not tried | It is open by reading ([mend-2](bugs/mend-2.md)). |
| vault-2 | A replaced keeper counts on its old log. | did not show | In one run on 0.7.0, the node waited for the true holders ([vault-2](bugs/vault-2.md)). |
| k2-15 | Replicas that are emptied in turn lose the archive. | shown and fixed | [limit-5](bugs/limit-5.md) |
| audit-8-stale, sum-1 | A stale version of 0.5.0 has a stake counted twice. | shown and fixed | The records cannot tell, so the node gives the sum and the payout as in doubt ([audit-8-stale](bugs/audit-8-stale.md)). |
| file-4 | A mark under an id of 0.5.0 is `DONE` and not made. | shown and fixed | It is `TOO_OLD` ([file-4](bugs/file-4.md)). |
| notices | An end misses an ask's withdrawal. | shown and fixed | Tests showed it ([notices](bugs/notices.md)). |
| restarted-waits (withdrawal) | A withdrawal expires while its node is down. | shown and fixed | A test showed it ([restarted-waits](bugs/restarted-waits.md)). |
| k2-16 | A cheat occupies the window for lone withdrawals. | not tried | |
| opens-in-a-lone-window | Such a window costs an open a try. | not tried | [opens-in-a-lone-window](bugs/opens-in-a-lone-window.md) |
| proof-1 | An end stalls a channel by declining its own leases. | not tried | [proof-1](bugs/proof-1.md) |
| store-6 | Replies go to a moved node's old copy. | not tried | [store-6](bugs/store-6.md). A relative is fixed ([wild-5](bugs/wild-5.md)). |
| disagreements (audit trail) | A crash loses the trail's last entries. | not tried | A hung disk lost far more, which is fixed ([ledgerbook-1](bugs/ledgerbook-1.md)). |
| disagreements (look-ups) | A flipped bit makes a look-up wrong. | not tried | [disagreements](bugs/disagreements.md) |
| ends-3 | Money that moved during an absence is booked late. | did not show | A lost stake had its true block in one run on 0.7.0. The other cases were not tried ([ends-3](bugs/ends-3.md)). |
| told-1 | An open that showed as failed later stands. | outside the stated trust | By reading, it needs a claim that nobody answers ([told-1](bugs/told-1.md)). |
| book-1 | The locks differ from the totals. | shown and fixed | The one lasting difference in a run was half-signed money ([broker-6](bugs/broker-6.md)). |
| promise-1, known-5 | An old mark's outcome is unknown, or its id is taken. | not tried | [promise-1](bugs/promise-1.md), [known-5](bugs/known-5.md) |
| read-10 | A strip's state grows too long to unwind. | not tried | [read-10](bugs/read-10.md) |
| desk-1 | An unwind frees no collateral in a full channel. | not tried | [desk-1](bugs/desk-1.md) |
| read-6, known-12 | Cheap accounts keep newcomers out. | not tried | [read-6](bugs/read-6.md), [known-12](bugs/known-12.md) |
| choosing-hubs | An honest hub is passed over. | not tried | [choosing-hubs](bugs/choosing-hubs.md) |
| k2-17 | It is k1-25 again. | not tried | |
| path-2 | Opens fail together though there is room. | not tried | [path-2](bugs/path-2.md) |
| torn-on-credit | Moves that a hub's death tears are unexamined. | not tried | [torn-on-credit](bugs/torn-on-credit.md) |
| read-8 | Small heaps may not outlast a mass exit. | not tried | [read-8](bugs/read-8.md) |
| k2-18 | It is k1-1 and k1-2 again. | not tried | |
| known-7 | A clock that went back fences a node with a new disk. | not tried | [known-7](bugs/known-7.md) |
| k2-19 | Keepers cannot be refilled over a slow line. | shown and fixed | Tests showed it for segments ([history-leads](bugs/history-leads.md)). The log's records were not tried. |
| k2-20 | A replica's address, or a node's quota, does not follow a move. | not tried | |
| ops-13, the pot | A node without the rules does not collect. | shown and fixed | [teller-5](bugs/teller-5.md) |
| ops-13, the maturity | Such a node's API gives a maturity of 0. | shown and fixed | It was shown in a test. A replica without the rules was not tried ([ops-13](bugs/ops-13.md)). |
| known-6 | Wrong clocks unbalance a day's statement. | shown and fixed | It adds up, though the event keeps its wrong date ([teller-4](bugs/teller-4.md)). |
| client-7 | One edit of the publishers undoes another. | shown and fixed | [teller-3](bugs/teller-3.md). The command line replaces the list, as documented. |
| known-3 | A failed deal stays counted after a crash. | not tried | [known-3](bugs/known-3.md) |
| promise-5 | Old contracts' shared reference can be taken. | not tried | [promise-5](bugs/promise-5.md) |
| k2-21 | A blotter's row drops a notice that it owes. | not tried | |
| client-5, read-11 | One client's streams or large requests hold things up. | not tried | [client-5](bugs/client-5.md), [read-11](bugs/read-11.md) |
| check-2, ci-1-faults | Three old failures have no known cause. | not tried | [check-2](bugs/check-2.md), [ci-1-faults](bugs/ci-1-faults.md) |
| store-5, store-9, outcome-leads, client-12 | Four fixes lack tests. | not tried | |
| console-2 | The console is unchecked on TLS and the default clock. | did not show | The browser check now has both. Only its takeover found faults ([console-takeover](bugs/console-takeover.md)). |
| card-1, file-1 | A card has no usable address, and two title lines stop a good file. | not tried | [card-1](bugs/card-1.md), [file-1](bugs/file-1.md) |
| the quota, by history | History fills a member's place, and its saves stop. | shown and fixed | [limit-7](bugs/limit-7.md) |
| the quota, by records | A member that ignores the fault fills the rest. | not tried | It is open by arithmetic ([limit-7](bugs/limit-7.md)). |

## The testers' leads

| suspect | what it is | verdict | evidence |
|---|---|---|---|
| seam lead 1 | A draft of a close makes a hub lock too much. | shown and fixed | The simulator showed it ([seam-lead-1](bugs/seam-lead-1.md)). |
| seam lead 2 | A copied claim follows a thaw and a re-route. | not tried | By reading, it has the cause of [seam-1](bugs/seam-1.md), which is fixed. |
| seam lead 3 | A queued claim lands after a thaw. | not tried | By reading, it has the cause of [seam-4](bugs/seam-4.md), which is fixed. |
| seam lead 4 | A lone withdrawal begins without its fee and bond. | not tried | |
| seam lead 5 | A lease is packed during a lone withdrawal. | not tried | By reading, the fix of [sleep-1](bugs/sleep-1.md) covers it. |
| seam lead 6 | An empty disk misses a packed lease's late pot. | not tried | |
| seam lead 7 | One peer crowds out others' early mail. | not tried | |
| seam lead 8 | A hub pays twice to prove one proxy. | shown and fixed | Tests showed it, and edition 4 refuses the repeat ([seam-1](bugs/seam-1.md)). |
| spec lead 1 | A huge entry number makes summaries unreadable. | shown and fixed | A test showed it ([spec-7](bugs/spec-7.md)). |
| spec lead 2 | A large `CREDIT` frame cuts a callee from its relay. | shown and fixed | A test showed it ([a-credit-with-a-body](bugs/a-credit-with-a-body.md)). |
| spec lead 3 | Millions of segment records fill a keeper's heap. | not tried | It was changed by reading, so that the list is streamed. |
| spec lead 4 | A slow guest holds up everyone's history. | shown and fixed | A test showed it ([history-leads](bugs/history-leads.md)). |
| spec lead 5 | Slow guests hold every place for copies. | not tried | It was changed by reading, so that guests take turns ([spec-6](bugs/spec-6.md)). |
| spec lead 6 | A `keeper serve` line names another's log. | shown and fixed | [sifter-1](bugs/sifter-1.md) |
| spec lead 7 | A segment with a 19-digit number escapes the quota. | shown and fixed | `GuestsTest` showed it. |
| spec lead 8 | A passphrase loses letters outside UTF-8. | shown and fixed | [wild-3](bugs/wild-3.md) |
| spec lead 9 | The TOML reader drops half a character. | shown and open | A direct call showed it in guests' own host names. |
| spec lead 10 | Some private ranges get no `relays` warning. | not tried | It is open by reading, as wild lead 6 is. |
| limit lead 1 | An unsigned entry deletes defended records. | not tried | By reading, the fix of [limit-1](bugs/limit-1.md) covers it. |
| limit lead 2 | One replica's key changes the seats. | shown and fixed | `OneKeyTest` covers it ([limit-2](bugs/limit-2.md)). |
| limit lead 3 | A guest over its quota makes keepers unready. | shown and fixed | [member-5](bugs/member-5.md) |
| limit lead 4 | Records count late towards a quota. | shown and fixed | [limit-7](bugs/limit-7.md) |
| limit lead 5 | It is k1-14 again. | not tried | By reading, the gate of [chain-1](bugs/chain-1.md) covers it. |
| limit lead 6 | A switchover to a far standby fails. | not tried | By reading, the fix of [limit-13](bugs/limit-13.md) covers it. |
| limit lead 7 | Unmounted volumes start a second log. | shown and fixed | [sifter-5](bugs/sifter-5.md) |
| limit lead 8 | Old keepers are blind before `replica upgrade`. | shown and fixed | The ledger now holds from its first block ([limit-6](bugs/limit-6.md), [porter-1](bugs/porter-1.md)). |
| limit lead 9 | It is mend-2 again. | not tried | It is open by reading ([mend-2](bugs/mend-2.md)). |
| limit lead 10 | It is k1-4 again. | shown and fixed | [chain-6](bugs/chain-6.md) |
| library lead 1 | A bad sector under the cache stops every start. | shown and fixed | It was shown in single classes ([library-leads](bugs/library-leads.md)). |
| library lead 2 | `lost+found` blocks an old archive's conversion. | shown and fixed | It was shown in single classes ([library-leads](bugs/library-leads.md)). |
| library lead 3 | A short read condemns sound files. | shown and fixed | It was shown in single classes ([library-leads](bugs/library-leads.md)). |
| library lead 4 | A lone replica ignores its good cached copy. | shown and fixed | It was shown in single classes ([library-leads](bugs/library-leads.md)). |
| library lead 5 | A failed write of the seats is not repeated. | shown and fixed | It was shown in one class ([unsaved-seats](bugs/unsaved-seats.md)). |
| library lead 6 | A passing read error is reported as lost history. | shown and fixed | [a-passing-read-error](bugs/a-passing-read-error.md) |
| library lead 7 | A slow newcomer fails an admission of two. | not tried | By reading, the fix of [chain-4](bugs/chain-4.md) covers it. |
| library lead 8 | `recover` reads an old position from a running node. | shown and fixed | [It reads as a secondary](bugs/a-code-for-one-epoch.md#reading-the-disk-of-a-node-that-runs). |
| library lead 9 | Any error rebuilds the index of finished records. | not tried | |
| library lead 10 | An export is reported before its folder is synced. | not tried | It was fixed by reading, and has no test ([library-leads](bugs/library-leads.md)). |
| sleep lead 1 | An old mandate is used against an end that lacks its history. | not tried | |
| sleep lead 2 | A waking end declines by a stale term. | not tried | |
| sleep lead 3 | Rounding makes hubs refuse a renewal. | not tried | |
| sleep lead 4 | Hubs set a far deadline through the ledger. | not tried | |
| sleep lead 5 | A renewal that a claim shows leaves hubs without signatures. | not tried | By reading, the rule of [sleep-2](bugs/sleep-2.md) covers it. |
| sleep lead 6 | A rejected ask puts off a thaw. | shown and fixed | [caveat-12](bugs/caveat-12.md) |
| lone lead 1 | A second end loses a match that it was using. | not tried | |
| lone lead 2 | `--match 0` empties channels in use. | not tried | By reading, it still makes their target 0. The same harm by `--unfund` was shown and fixed ([caveat-13](bugs/caveat-13.md)). |
| lone lead 3 | A repeated withdrawal overwrites why a channel closed. | not tried | |
| lone lead 4 | A node that was off reopens with a cheat. | shown and fixed | The simulator showed it, and the fix needs edition 4 ([lone-9](bugs/lone-9.md)). |
| lone lead 5 | Money that was withdrawn alone is not put back. | shown and fixed | [surge-1](bugs/surge-1.md) |
| lone lead 6 | A quote counts half-signed money. | shown and fixed | [broker-12](bugs/broker-8.md) |
| caveat lead 1 | Stalled re-routes double the first end's interest. | not tried | By reading, each now needs that end's consent ([caveat-3](bugs/caveat-3.md)). |
| caveat lead 2 | A withdrawn open's lease earns more than its token counted. | not tried | By reading, keepers now hand such a lease off ([caveat-2](bugs/caveat-2.md)). |
| caveat lead 3 | Other repeats wait behind a pending mark. | not tried | By reading, the fix of [caveat-7](bugs/caveat-7.md) covers it. |
| caveat lead 4 | A channel that is older than the offer gets no match. | shown and fixed | [lone-12](bugs/lone-12.md) |
| caveat lead 5 | An empty request id pays each time. | shown and fixed | [empty-request-id](bugs/empty-request-id.md) |
| caveat lead 6 | A done unwind's repeat is refused as a slip. | shown and fixed | [gauge-4](bugs/gauge-4.md). Such repeats then held on real processes. |
| caveat lead 7 | `api.url` is empty during a start. | shown and fixed | It was seen once on 0.7.0. By reading, `AddressFile` now renames a whole draft into place. |
| caveat lead 8 | It is k1-29 again. | not tried | Four runs never reached the moment. |
| quorum lead 1 | A start lets a held change of keepers go on. | not tried | One run failed in its set-up. By reading, the fix of [sifter-7](bugs/sifter-7.md) covers it. |
| quorum lead 2 | An unreadable old audit file blocks all packing. | not tried | It was fixed beside [quorum-6](bugs/quorum-6.md), whose script used a damaged file. |
| quorum lead 3 | `recover` leaves the history at the old keepers. | shown and fixed | [sifter-7](bugs/sifter-7.md) |
| quorum lead 4 | A token's deals wait for audit segments. | not tried | It is open by reading, since its limits need the last day of the trail. |
| quorum lead 5 | `lost_segments` deletes a sound segment. | shown and fixed | [sifter-8](bugs/sifter-8.md) |
| quorum lead 6 | A segment never arrives over a slow line. | shown and fixed | [limit-4](bugs/limit-4.md), [history-leads](bugs/history-leads.md) |
| quorum lead 7 | Records that are set aside lose their segments. | shown and fixed | A test showed it ([history-leads](bugs/history-leads.md)). |
| twin lead 1 | An old backup knows of no standby. | shown and fixed | [sifter-6](bugs/sifter-6.md). By reading, such a copy still exits if it is replaced, but warns first. |
| twin lead 2 | An unsaved revocation does not reach the standby. | not tried | |
| twin lead 3 | `replan` does not tell returning keepers of a new identity. | not tried | |
| twin lead 4 | `replan` picks a dead keeper. | not tried | |
| twin lead 5 | A copy with a hung disk is never replaced. | not tried | |
| twin lead 6 | A moved standby lacks added rules. | not tried | |
| twin lead 7 | A standby is planned with too little heap. | not tried | |
| twin lead 8 | `replan` cuts six keepers to four. | not tried | |
| chain lead 1 | A large block stalls a keeper on a slow line. | not tried | By reading, the fix of [chain-8](bugs/chain-8.md) covers it. No such keeper was run in an exit. |
| chain lead 2 | The leader dies as four replicas become three. | did not show | It was run in one process, after the fix of [chain-6](bugs/chain-6.md). |
| chain lead 3 | The leader dies while newcomers have the longest logs. | did not show | Three to six was run in one process, after the fixes of [chain-1](bugs/chain-1.md) and [chain-6](bugs/chain-6.md). |
| chain lead 4 | A stale replica brings back a replaced key. | not tried | By reading, the fixes of [limit-2](bugs/limit-2.md) and [gauge-2](bugs/gauge-2.md) cover it. |
| chain lead 5 | One replacement spoils an export with two signers. | shown and fixed | [sifter-9](bugs/sifter-9.md) |
| chain lead 6 | A lost first state shortens an export in silence. | shown and fixed | [a-lost-first-state](bugs/a-lost-first-state.md) |
| chain lead 7 | `replica add` drops `archive_days`. | not tried | It is open by reading. |
| chain lead 8 | A copied `data` seats a removed founder. | not tried | It is open by reading. |
| chain lead 9 | A lost file of seats is not written again. | shown and fixed | It was shown in one class ([unsaved-seats](bugs/unsaved-seats.md)). |
| chain lead 10 | A waiting replacement says that it was removed. | not tried | |
| member lead 1 | Commands dial only the first replicas. | shown and fixed | [chain-3](bugs/chain-3.md) |
| member lead 2 | One wrong card keeps the other keepers starting. | not tried | |
| member lead 3 | An offline restore keeps an old list of keepers. | shown and fixed | A test showed it ([limit-10](bugs/limit-10.md)). |
| member lead 4 | A damaged audit file is cut in silence. | shown and fixed | [quorum-6](bugs/quorum-6.md) |
| member lead 5 | A forgotten node is admitted again. | not tried | |
| member lead 6 | A killed restore leaves keys in clear. | not tried | By reading, the fix of [limit-14](bugs/limit-14.md) covers it. |
| member lead 7 | A founder's node gets a guest's limits. | not tried | |
| member lead 8 | `keeper forget` of an old identity claims to have worked. | shown and fixed | [sifter-10](bugs/sifter-10.md) |
| caller lead 1 | A date with a month's name ignores the stated order. | shown and fixed | [caveat-10](bugs/caveat-10.md) |
| caller lead 2 | A respelt posting counts as a correction. | shown and fixed | [broker-8](bugs/broker-8.md) |
| caller lead 3 | An old view gives an early cut-off. | not tried | By reading, the fix of [caller-7](bugs/caller-7.md) covers it. |
| caller lead 4 | A waiting month locks a strip's later ones. | shown and fixed | [broker-10](bugs/broker-8.md) |
| caller lead 5 | `bulk approve` opens at any price. | shown and fixed | [caveat-8](bugs/caveat-8.md) |
| caller lead 6 | A reference hides a formula behind a semicolon. | shown and fixed | No spreadsheet was tried ([empty-request-id](bugs/empty-request-id.md)). |
| caller lead 7 | It is caveat lead 6 again. | shown and fixed | [gauge-4](bugs/gauge-4.md) |
| caller lead 8 | A starting node denies a newer token. | not tried | It showed at a standby, and by reading that fix covers it ([twin-8](bugs/twin-8.md)). |
| caller lead 9 | An invalid request by reference uses up its id. | shown and fixed | [broker-9](bugs/broker-8.md) |
| caller lead 10 | It is caveat lead 5 again. | shown and fixed | [empty-request-id](bugs/empty-request-id.md) |
| tape lead 1 | Renewal events go back a term, so the recipe for interest counts twice. | shown and fixed | The events are true, and the recipe was at fault ([terms-that-go-back](bugs/terms-that-go-back.md)). |
| tape lead 2 | A hub's own withdrawals make it close a sleeper's channel. | shown and fixed | [endless-rebalancing](bugs/endless-rebalancing.md) for the policy's, and [scribe-3](bugs/scribe-3.md) for the owner's |
| tape lead 3 | A passing error is saved as an unknown reference. | did not show | Payments by reference held in one run with no quorum of keepers. |
| tape lead 4 | A party pays itself. | did not show | Two testers got `INVALID`. |
| tape lead 5 | A read during a stop gets `INTERNAL`. | shown and fixed | [newcomers-first-hour](bugs/newcomers-first-hour.md) |
| tape lead 6 | An ended strip's maturities move. | shown and fixed | [broker-11](bugs/broker-8.md) |
| surge lead 1 | The heap grows with each segment of events. | shown and fixed | [a-heap-of-runs](bugs/a-heap-of-runs.md) |
| surge lead 2 | A neighbour is blamed for another hub's torn opens. | not tried | |
| surge lead 3 | A start fetches too many postings for its heap. | did not show | On 0.7.0, 200 parties with 120,000 transfers started in 128 MB. |
| surge lead 4 | Unmerged garbage puts a small member over its quota. | not tried | |
| surge lead 5 | A replica runs out of open files. | not tried | [surge-4](bugs/surge-4.md) was the same at a keeper. |
| surge lead 6 | One outage bars large leases for days. | not tried | |
| wild lead 1 | A node picks relays that outsiders cannot dial. | not tried | It is open by reading. |
| wild lead 2 | Attachments evict a hub's own traders. | not tried | That code is unchanged. |
| wild lead 3 | Attachments fill a proxied hub's connections. | not tried | That code is unchanged. |
| wild lead 4 | A hub cannot reach its own relay without a hairpin. | not tried | It is open by reading. |
| wild lead 5 | `standby` refuses a member with no address. | shown and open | It was seen once on 0.7.0, and is unchanged by reading. |
| wild lead 6 | Some private addresses get no `relays` warning. | not tried | It is open by reading. |
| wild lead 7 | `join`, `restore` and `standby` ignore the proxy. | not tried | A standby now gets it, which a test asserts. By reading, the other two are open. |
| wild lead 8 | A fenced copy's invitation displaces the new one's. | not tried | It is open by reading. |
| wild lead 9 | A retired identity goes on using a relay. | not tried | It is open by reading. |
