# Mail for a full core

**Problem.** Once [hubs had left the one-core machines](exit-on-small-machines.md), an exit's tail was the traders' machines that were full before it began. One kind is simply slow. The other lost power 70 s
earlier, and still runs unoptimised code at about twice the cost. Those machines also refused all the updates that failed in the exit.

**How we knew.** One restarted machine was full for two minutes. Its parties had 30% of the core, and the optimising compiler, which needs some 25 s, had 6%. The sockets' thread had 12%, the tunnel and the kernel about
20%, and the host took 12%, against 1% when the compiler alone filled the core. So packets cost over a third of it, at 700 a second each way for 300 messages. Its profile was otherwise flat: the cipher was 5%.

The gap between its commits was at its limit of 60 ms. But it has 39 peers that each get eight messages a second, so nearly every message still had a packet and an acknowledgement to itself.

## The trial

On 115 machines, under 26,000 even updates a second, fifteen traders' nodes were killed at once, three times, 100 s apart. Each machine had each setting once. The book had 100,000 contracts, and the run was not
audited. [The switches](alternatives/full-core-switches.patch) named the fifteen to their peers beforehand, so this is what a perfect signal would gain.

| median of 15, with the worst | as it was | a gap of up to 250 ms | and peers gather its mail for 400 ms |
|---|---|---|---|
| Packets sent a second, from 25 to 45 s | 1,071 | 839 | 570 |
| The sockets' thread then, % | 12.5 | 10.3 | 8.6 |
| The parties and the optimising compiler then, mean % | 34 | 39 | 43 |
| The mean update since the restart, s | 6.4 (18.3) | 4.4 (16.6) | 3.9 (9.2) |
| Updates refused | 862 (9,142) | 779 (12,092) | 777 (1,381) |

The median refusals are mostly of updates with the other fourteen. On the three slowest machines they were 6,781, 4,663 and 9,142, and then 1,218, 1,381 and 1,275 with both changes. **The longer gap alone did not help
those three.**

## Choice

Both. A single core that stays behind lengthens its gap to 250 ms. From edition 6 on its frames then also ask for its mail to be gathered, for one and a half gaps. Its next plain frame ends that.

| who says when to gather | why not |
|---|---|
| The sender, from how long its rounds take | Distance and a slow hub further on also make rounds long, and gathering would then add half to a far network's latency. |
| The sender, when the peer has said that it is late | Large hubs say so in every exit, and for 16 s afterwards. Their packets are cheap, and each step of a repayment would wait. |
| The receiver, by not reading its sockets | The packets arrive all the same. |

A node can delay only its own mail, and by 400 ms at most. Over 8 KB does not wait.

**The cost** is latency on a node that has just caught up. An update takes a second or so there, until the gap has shrunk, which takes about 6 s under load. A second model saw that a node which then went quiet kept it, so an idle gap now ends it. A node with several cores never does any of this.
