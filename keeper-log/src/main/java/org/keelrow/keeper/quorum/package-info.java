/**
 * The decisions behind a node's replicated log, with no I/O, clock or threads: {@link Writer} at
 * the node and {@link Acceptor} at each keeper. journal/keeper-quorum.md gives the argument for
 * them.
 *
 * <p>While saves usually take 4 ms or more, an entry goes at once only to the quorum that saved the
 * last one. The others get theirs within 200 ms, or as soon as a save takes twice as long as usual.
 *
 * <p>After a start a keeper votes only once it is <i>current</i>. For that it needs all that a
 * quorum of current keepers hold, counting itself unless it has lost its files and is <i>blank</i>.
 * All the keepers will also do, if at least half are not blank.
 *
 * <p>Starts and catch-ups wait 2 s more for a keeper that is connected but slow. A start that has
 * waited for over 5 s stops if a copy with a later epoch is running. Epochs follow the clock, so
 * this alone needs the two machines' clocks to agree roughly.
 *
 * <p>What a party writes in one step is a <i>batch</i>, which is saved whole or not at all. A batch
 * over 8 MB is first saved in <i>instalments</i> that each fit an entry. A start finishes the batch
 * if its last instalment is there, and otherwise drops it.
 */
@NullMarked
package org.keelrow.keeper.quorum;

import org.jspecify.annotations.NullMarked;
