# The closing checks of 0.10.0: the scripts of known bugs

A model ran these on `8dcfe514`, with the servers' cache on, 6 to 17 at once on 8 to 18 cores of a busy machine. **None showed a regression.** Fifteen commits that change
the product's sources had landed by the end of the run, up to `185a58cd`, and no script ran on them then. The 16 that replace a keeper, change a blotter, pay from a treasury or approve a proposal ran again on `a371ef08`, and hold.

| scripts | all | hold | show | no verdict | not run |
|---|---|---|---|---|---|
| For the bugs of 0.9.0, and limit-8 | 86 | 85 | 1 | 0 | 0 |
| For earlier bugs | 265 | 251 | 0 | 10 | 4 |

A script that holds only in a port counts as holding. Of the 70 that [were not run on 0.9.0](closing-checks-of-0.9.0.md), all hold but exit-7.

**Not run** were swamp-1, 2, 3 and 4, which need eight cores each. Only 13 controls were run, and all hold: caller-6; chaser-5, 6; news-5, 6; office-1, 2, 5, 6, 7, 13, 14; sly-2.

## Scripts that did not simply hold

| script | what happened | verdict |
|---|---|---|
| limit-8 | It shows. | [A known issue](bugs/limit-8.md) |
| brink-1 | Its 20,000 trades took 313 s, and the margin call then outlasted their term. It holds on a planned network with a term ten times as long. It was not run again as it is. | Load |
| tape-2 | It waits 120 s for a height near `back_by`, which was 896 blocks away, against 171 on 0.9.0. It holds with a wait of 300 s. | A sound change: since `0e54a6cb`, `back_by` allows at least four minutes for an overload, which matters only on a fast clock. |
| caveat-6 | The same wait ran out. It holds with a wait of 300 s. | The same change |
| sly-2 | The liar was never asked, since a node on an empty disk now first follows the keepers that answer a `Watch`. Once the liar answers that too, it sends four false copies, and the script holds. | A sound change |
| brink-2, 4, 5, 6; news-3, 7 | Python lacked `grpc`. They hold with it. | The machine |
| chaser-2 | It first said that it held, though its program had died for lack of `grpc`. With that, the program's call succeeds, and it holds. | A weak script |
| strain-1 | Its audit was clean, but it had 984 of the 1,170 blocks that it needs, with 16 scripts at once. With at most five beside it, it had 1,203 and held. | Load |
| exit-7 | Only 38,691 of its 58,000 contracts opened in time, with 16 scripts at once. It needs eight cores. A second run was stopped at once, for lack of time. | No verdict, probably by load |
| chain-1, 4, 5, 6; desk-5, 6; member-3, 7; tape-3 | They give no verdict, as on 0.9.0. They were neither ported nor traced again. | No verdict |
| spec-1, 2, 7; twin-14 | They hold, but did not reach their triggers on 0.9.0 either. | They prove little. |

## Ports

| scripts | change |
|---|---|
| chaser-5, 10; warden-2; ops-8; spec-1; store-9; the libraries of `warden`, `ends`, `exit`, `ops`, and `twin_sites` | The first `up` of a planned machine has `--begin`, and no later one has. |
| The libraries of `chain`, `known`, `record`, `stress` and `swamp`; chaser-5's control; ops-10; spec-1 | They start machines by `keelrow run`, so each node and replica is told to begin through its monitor, once. |
| chaser-5 | `recover` needs a running machine. The node is paused and its folder copied as soon as its note changes, and `recover` must exit with 0. The keepers' disks are copied just after. |
| chaser-6 | The note no longer gets the flag that the script waits for, as a run that waited 120 s showed. The node is paused as soon as its note changes. It then refused the yes, since a keeper's connection had ended. |
| caller-6 | It gives `--accept-word remark=*`. |
| limit-1, twin-10 | They greet first. In limit-1 the keeper's log has `Refused Append`, and in twin-10 the agent refuses the field `flags`, so both reach their triggers. |
| libs-4 | Another call comes before the stream, and fails as `UNREACHABLE`. The script now also requires that, and that the client spoke only HTTP/2. |
| design-1 | It imports `Proposal`. |
| store-5 | It watches a replica that can be dialled. |
| brink-1, caveat-6, sly-2, tape-2 | As above |

A second model read the ports, and found the first forms of chaser-5 and chaser-6 weaker than their scripts, and those of libs-4 and limit-1 unproven. The table has what was
done about that, which nobody else has read. Both pauses still race with the node, by about a millisecond of polling. No port was run on a release that has its bug.
