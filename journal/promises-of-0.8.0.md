# Where 0.8.0 promises less than 0.7.0

Models listed the promises of 0.7.0's documents before this release's fixes. Another compared today's manual with that list, and a third read the code and
the bugs' pages for each difference. Nothing was run for this page. The ids are those of the list, which is not in the repository.

## What is weaker

| the promise | what holds today | the reason |
|---|---|---|
| `money` gives the latest height at which each lock is free (P31, R28). | That holds only while the node runs. | Keepers cannot close a channel or collect a pot, and a waking node must first give its neighbour time. 0.7.0 missed such heights too ([tape-2](bugs/tape-2.md)). |
| A node that starts gives its hub an hour for a missed deadline or an overdue payout (A9). | It does after an absence of over an hour. Otherwise it gives two windows, or one for a payout. | An end that kept restarting never closed a cheat's channel, and a brief restart broke its `back_by` ([restarted-waits](bugs/restarted-waits.md)). |
| Hubs extend a sleeper's lease unless they leave or ask more (A1, A5). | Nor does one that has signed an unfinished renewal at a lower price. The lease is handed off. | An extension of the earlier term undid the lower rate ([caveat-11](bugs/caveat-11.md)). |
| A hub deposits again what it withdrew alone (A21). | In a matched channel it deposits only what matching allows. | Putting it all back let two newcomers draw more than the share for matches, which is promised too ([lone-2](bugs/lone-2.md)). |
| A mark with distant keepers takes three round trips (P47). | Its reply takes four. | With three, a `DONE` mark was `PENDING` again after a kill. No quicker rule is sound ([caveat-7](bugs/caveat-7.md)). |
| Senders share a lane by their money (P42, L9). | A tenth of the claims are shared equally. | One rich account held up everyone else's claims ([read-2](bugs/read-2.md)). |
| Keepers can read only signed versions (P48, K10). | They can also read the terms in a notice. | They must send those to act for an end that is off ([notices](notices.md)). |
| A keeper cannot spend a party's money (K10). | A stale notice costs its owner a cent if two keepers send it, such as a liar and one that missed its deletion. | With no fee, anyone could fill the ledger's disks ([notices](notices.md)). |
| A keeper answers from every unsaved value of a record (K9). | It uses the latest 64, and sends a log's 16 highest answers at a time. | A guest could kill its keepers or drown a true answer ([spec-2](bugs/spec-2.md), [spec-1](bugs/spec-1.md)). An honest party's answers only rise, so it should lose nothing. |
| A node over its quota only takes no new contract or lease (K13). | It also imports no blotter. A token that has added 1 MB to the day's trail can only look after what is open, and leave. | History filled the room that the member needed to leave ([limit-7](bugs/limit-7.md)). |
| A place defends 100 of a node's parties, and the node goes on with more (J9). | It defends them all, but past 100 the node opens nothing. | The others traded undefended ([member-1](bugs/member-1.md)). |
| A copy on an empty disk replaces one that runs (K3, O4). | Only the copy that `restore` makes does. | A failed machine that booted empty stopped its replacement for good ([limit-11](bugs/limit-11.md)). |
| A planned node begins its log, and `recover` works on a stopped machine (K7, K24). | More starts need `recover`. Beside a standby it needs the machine to run. | An old note let a node go on without confirmed saves ([what a note proves](what-a-note-proves.md), [porter-2](bugs/porter-2.md)). |
| `restore` needs only the backup and its passphrase (J6). | It also needs `KEELROW_PASSPHRASE_FILE` if the keys were encrypted. | Without one it could only leave those keys on the disk in clear ([limit-14](bugs/limit-14.md)). |
| Only a mark gets `TOO_OLD` (R3, R5). | So can another step of an earlier release, once its record has expired. | That release kept no digest of the step, so the node cannot tell a repeat from a new request. It used to say `REQUEST_REUSED` ([teller-2](bugs/teller-2.md)). |
| Commands get `OVERLOADED` only at the listed bounds (S14). | So does a third mark for an end that has not answered for a window, and any command once 8 MB wait for a stalled save. | Such marks blocked all of a desk's commands, and such mail killed a node ([surge-3](bugs/surge-3.md), [surge-2](bugs/surge-2.md)). |
| An unwind counts only for what it gives up (D34, S6). | At the first end it also counts up to 17 days' interest. | A token's unwinds cost interest beyond its limit ([caveat-4](bugs/caveat-4.md)). |
| A token's band covers only unwinds and settlements (S7). | It covers opens and blotters' rows too. | A token opened at ten times the index ([gauge-1](bugs/gauge-1.md)). |
| `issuer return` exits with 0 once it is carried out (I9). | It exits with 5 if the redemption ended before edition 4. | The ledger has no record of how that one ended, and 0 was also given for one that was paid out ([lone-8](bugs/lone-8.md)). |
| `replica replace` always works, and members learn of it (O8). | It will not unseat one of a bare majority that serves. Members do not follow it if most replicas deny it. | One operator split the ledger and issued money ([gauge-2](bugs/gauge-2.md)). |
| A replica that cannot be dialled takes part (L15). | Until it is proven it cannot lead, and counts only after 3 s without a majority. | It cannot be told from a copy of its key ([limit-2](bugs/limit-2.md)). |
| `archive_filling` is a warning (L22, O18). | The replica still serves, but is not ready. | New disks lost the history while `status` passed ([limit-5](bugs/limit-5.md)). |
| The ledger goes on after an upgrade, though a member is away (O9, O3, L1). | It makes no block until an operator names that member. | A stale claim took the money of one whose keepers were left behind ([holding an upgrade](holding-an-upgrade.md)). |
| A program that follows the manual keeps working (G5). | [The changelog](../CHANGELOG.md#what-breaks-in-080) lists breaks under the same `keelrow.v1`. | Each is part of a fix, and has its upgrade step there. |

## What only looked weaker

[Arranging the manual by task](manual.md) had moved many rules to this journal, which promises nothing, and had dropped a few. The code still has them, so the
manual has them again. Most are in [the timings](../docs/reference/timings.md) and [the rules of funding](../docs/reference/funding.md).

Four limits that looked new were in 0.7.0 too. They are the bound on waiting opens by the keepers' room ([known-12](bugs/known-12.md)), half a token's
share for streams, 10,000 waiting updates a contract, and the hand-off of a lease whose close is five minutes old.

## Where the documents disagreed

Most of these pairs lacked only a condition or a link, which they now have. In these cases the stronger statement is not kept.

| the stronger statement | what holds | why |
|---|---|---|
| Parties trust nobody. | They trust replicas, publishers, issuers, all keepers but one, and whoever chooses those keepers. | Raft bears no liar, and no signature shows that an index value or a bank balance is true. |
| An answer lands under any load. | One that is in the queue does. | Checking it takes CPU, which a cheat can use up at $5 a claim. |
| The ledger decides an unanswered step within a fixed time. | A richer party's flood can stretch that. | No order of claims gives a ceiling ([read-2](bugs/read-2.md)). |
| Nobody holds an option on you for long. | An unanswered mark is never claimed, though under `forward.1` it sets the payout if no value is ever posted. | Claiming marks froze half of a busy book after a short absence ([unanswered-signatures](unanswered-signatures.md)). A rule for `forward.1` alone looks possible, and was not built. |
| A hub leaves with no spare money. | It advances what a neighbour's debt has left a closed channel short of. | The neighbour could otherwise block the hand-off with a cent ([lone-withdrawals](lone-withdrawals.md)). |
| No stranger can have its hub's channels count as funded. | A matched trader that becomes a hub keeps what is lent of its match until those leases end. | Only free money can be withdrawn. |
| A sleeper's channel is never closed. | It is after a missed deadline, or for a debt that cannot be withdrawn or is 90 days old. | A late hand-off needs a closed channel, and only a close removes a proxy without the neighbour. |
| A save is never lost, and nothing waits for one keeper. | That holds with one faulty keeper, except at a first start or after a stop of everything. | A keeper cannot tell an old disk from a current one. Nor can a node whose every disk goes back to before its first start ([sifter-5](bugs/sifter-5.md)). |
| A repeat is safe for 90 days. | A mark may be forgotten after 15 minutes, and so is a request in a segment that was given up. | Marks are too many to keep, and that segment has no copy left. |
| Two desks' clocks may be 12 hours apart (B12). | Their maturities may. A row waits while its node's clock is over an hour from the ledger's. | The node cannot tell which is wrong, and a wrong clock opened a forward that matured before its month ([known-6](bugs/known-6.md)). |
| A standby takes over within seconds. | It waits for an election, and is slower in a large exit. | It may sign nothing before it has the ledger's view of its channels and leases. |
| A quota follows a node to its new keeper. | It does with `keeper replace`, and not with `replan`. | We found no recorded reason. It was so in 0.7.0, and `keeper quota` sets one. |
| A replica's heap does not grow with age. | Finished leases leave the heap, but it was 167 MB after 10 million, and 56 MB new. | Bounded buffers fill, such as 64 MB of recent blocks ([ledger-memory](ledger-memory.md)). We did not account for the rest. |
| The network carries its full market within the goals. | [The figures](figures-of-0.8.0.md) miss three goals. | This release did no work on speed. |
