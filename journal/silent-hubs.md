# Leaving a silent hub when nobody gives the word

## The problem

Every measured exit began with the drill telling each neighbour to close its channel. Without that, a dead hub's neighbours waited for each lease's
renewal to fail, up to two days, and the channel with its deposit stayed open. The time that matters runs from the hub's death.

## Options

Only the chosen one was built. The others were rejected on paper.

| option | why not |
|---|---|
| Claim when the connection drops | The party has no connections, and a hub's restart takes 5 to 14 s in the drills. Each would end 390,000 leases. |
| Claim when a proposal has gone unanswered | An idle channel has none, and one with only updates has no channel traffic at all. |
| Claim when the last message is so many blocks old | A hub that was paused, or cut off from the ledger, wakes to find everyone silent and closes every channel. |
| Follow other hubs' claims | It would be quickest, but a few cheats could start a run on a healthy hub. |
| Watch traders too | Their nodes are off for hours, a claim closes the channel for good, and 30,000 would need pings. Their leases already end when a renewal fails. |
| **Count rounds of unanswered pings, while at least half of the neighbours answer** | Chosen. |

A round is a sixth of the wait. Time without a fresh view passes no rounds. Asking for half of the neighbours means that the small side of a partition claims nothing.
If the market is cut exactly in two for the whole wait, both sides claim, and nobody loses money. Parties in one process answer each other with no network, so a process
that hosts most of a hub's neighbours can fool that test; it still needs a fresh view of the ledger.

## The default

Waiting loses nothing: the leases earn interest until their deadlines. A wrong claim closes the channel, costs a cent and a bond for each lease, and ends their interest.
So the default is long, an hour, which covers an upgrade or a rebuild on another machine. It is still a 24th of the time to the next renewal.
With every pair of 200 hubs linked and idle, that is at most 19,900 pairs and four messages in 20 minutes: 66 a second in the whole market.

I first made the setting a time. The simulator's blocks are ten minutes, so an hour was one window there, and any ledger with slow blocks would have had the same trouble.
It is now in blocks, like every other deadline, and the command line and console convert it.

## Measured

`exit-unprompted.toml --scale 0.01` (3,900 leases, a wait of 20 s), on a machine with a load of over 100 on 32 cores: the last pot was drawn 22.7 s after the kill, and the hubs were
repaid at 29.5 s. Exactly the five channels between the dead hub and other hubs closed.

The simulator's random schedules keep the default, which is longer than they are. Only `SilentHubsTest` and the drills reach a claim.

## A hub was left too soon

A drill with a wait of 4 s once repaid after 3.9. The count began with the first quiet round, in which an idle neighbour has not been pinged yet. So a hub that died just before that ping
was left a sixth of the wait early, which by default is ten minutes. It now begins with the first ping that goes unanswered. The simulator's test had allowed two rounds either way, and now kills the hub at each block between two pings.

## The details in 0.7.0

A hub pings the neighbouring hubs that it has not heard from, several times in each wait. It may close the channel up to a third later than the wait,
and only if that carries a lease in which both are hubs, whether or not they still have offers. The event `CHANNEL_DISPUTED` then gives the silence as its reason.
A hub that cannot save answers no ping, so it counts as silent too.

- **The wait starts again whenever fewer than half of those neighbours answer**, since the hub's own network may be what is down. A hub with few hubs
  for neighbours also asks some of its traders.
- The wait also starts again when the hub restarts. Time in which it was paused, or could not see the ledger, hardly counts.
- **Traders are never left for being silent**, since their nodes may be [off for weeks](../docs/desk.md#switching-off). Nor is a hub that answers pings but signs nothing. Their leases
  are handed off when they can no longer be renewed or extended.
