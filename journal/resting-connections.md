# Connections that rest

**The problem.** Among 1,000 machines a traders' node has about 460 peers and 50 updates a second, so most of its connections are quiet at any time. Each sent a keep-alive every 1.5 s.
So did the three connections that every node and keeper keeps to the replicas, of which it seldom uses any.

One end of so many idle connections on loopback, over 30 s. The kernel's own keep-alives are not counted.

| | 65 peers | 460 peers |
|---|---|---|
| 0.4.0: writes a second; ms of CPU a second | 44; 2.8 | 307; 11.0 |
| Resting | 0; 0.26 | 0; 0.46 |
| Heap, before and after | 0.3 MB | 2 MB |

**Options.** Only the last was built.

- *Close a connection after some seconds of quiet.* A pair of traders' nodes has an update every 10 s or so, so many updates would pay for a handshake, and p99 would be one.
- *Ask when a frame goes unanswered.* That needs a new kind of frame, on which 0.4.0 closes the connection.
- *Answer every last frame.* That adds a packet and its acknowledgement to each update.
- *Count to two.* An end expects to hear once it has written twice, and writes once it has read twice. A proposal and its reply then need nothing more. Parties repeat what goes unanswered, so a dead
  peer soon has its two frames. A keep-alive counts as a read, so an end that still watches, such as one of 0.4.0, gets every second one answered. `LivenessTest` runs both kinds against each other.

**Why TCP's keep-alives, at 20 s.** Some networks forget a path after half a minute, and then take seconds over the next packet. By the rates above, several percent of updates would find their path forgotten,
which would set p99. So a node still costs its machine a small packet or two for each peer every 20 s, until five minutes without mail close the connection. That has not been measured on such a network.

**The price.** A peer that vanishes with no traffic for it is noticed after 40 s, and not 8. With traffic it takes 8 s from the second frame.

**Found on the way.** A node's offer to share a connection went behind the mail that had caused the dial. A quick reply therefore dialled back, and the pair kept two connections.

**Delayed acknowledgements were removed.** They [saved 4% of segments](one-core.md#fewer-packets) and a point of CPU, and moved p99 by less than it varies. With many quiet peers they cost a timer and two system calls for each read.
