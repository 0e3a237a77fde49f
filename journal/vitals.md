# Saying whom a request waits for

**Problem.** A request that timed out said only "no outcome yet". A hub with $100 million lent across a dead neighbour showed no problem, and one that refused half of its opens was never told.

## Finding whom a request waits for

Only the last was built.

| option | why not, or why |
|---|---|
| Stamp each request at each step | Every update would pay for what few need. An open's end also sees only its first hub, so it would blame that one for a dead third. |
| Blame whichever party of the path has been quiet | All are quiet while one is dead, and the last message of a round has no reply. |
| **Look at a request once it has waited a quarter of a second, and ping those that it needs** | A quick request costs a place in a queue and one timing. The timing took 110 ns, with its two looks at the clock. A ping names the dead hub wherever it is on the path. |

A party that answers pings and signs nothing is not singled out. The request then names all that it needs.

A result that is `DONE` does not carry the delay, since a repeat must get the same result. `GetVitals` has it, and the command line asks after 5 s.

## A silent neighbour

The party's own count of silence moves once in ten minutes, since it decides when to close a channel. The engine's detector pings at every block, but only hubs that an open has lately chosen.
Using that for all neighbours would be 15,000 pings a second at 30,000 members. So the node has a third, on which nothing acts. It goes by node, and pings only after quiet, so busy neighbours cost nothing.

## Refusals and idle money

Counting declines as they leave the node needed no change to the party, but gave only the code, and `NO_CAPACITY` has eight causes with different remedies. So the party counts them with their words.

A channel's `locked` looked like what is lent, but it includes for good whatever was handed off. The party keeps a running sum by channel instead.

## The details in 0.7.0

The node looks at 256 waiting requests a second, so in an overload it cannot say of each what it waited for. Bulk marks are left out. A hub's refusals
include re-routes. An open that took another path, or found none, never reached the hub and is not counted. For `neighbour_silent`, a hub pings a
neighbouring hub that has been quiet for 5 s, and a trader does so after 20 s.
