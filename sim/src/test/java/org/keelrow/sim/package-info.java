/**
 * The simulator of parties, which docs/internals/simulator.md says how to run.
 *
 * <h2>Schedules</h2>
 *
 * <p>One schedule in 19 is <i>long</i>. Its faults go on for ten lease lengths after the trading,
 * which is longer than a mandate. Its honest parties pack their history, and its cheats mostly keep
 * their papers for a random time before they use them. In those and in two more of the 19, a
 * stranger sends every transaction again after each block, until it expires.
 *
 * <p>In about a third of the schedules, traders also keep portfolios, whose day is 3 to 24 blocks.
 * Their publisher may be late, wrong or silent, and its prices may jump past the stakes.
 *
 * <p>One party in three restarts as its standby would, whose disk is current, old or empty. {@code
 * TakeoversTest} does that at each step of a renewal and a dispute.
 *
 * <p>In a quarter of the schedules with faults, one honest party saves to four real keepers. They
 * crash and come back on old or empty disks, and in half of those schedules one of them lies. Every
 * other party's keepers are one honest store, which in over half of the schedules also answers from
 * writes that are not saved.
 *
 * <p>From one party to all but one are cheats, and they share all that they see. They can:
 *
 * <ul>
 *   <li>combine any mandates with any deadline;
 *   <li>withhold, replay and forge messages, and sign again from an old disk;
 *   <li>show the ledger any document that they can complete, hand off invented leases, and withdraw
 *       alone by any version;
 *   <li>read every write through one of their victim's keepers, and restart its node so that only
 *       that keeper has the write;
 *   <li>strike when their victim is down, cannot save or cannot see the ledger;
 *   <li>follow plots of several steps, such as closing a lease twice, switching an ask after it was
 *       read, or underpaying a hub;
 *   <li>ask for a portfolio's steps at the wrong curve or from the wrong lease, and move back onto
 *       a lease that owes a payment;
 *   <li>undo a lower rate by an extension, and spoil notices by emptying their channels;
 *   <li>try each of the harms, and each way to keep an end waiting or overpaying.
 * </ul>
 *
 * <p>It makes no account after genesis, and packs no events. A party's own invariants fail the
 * seed, with one exception. A copy that has been replaced, or a cheat's party, can hear of a
 * withdrawal that it never signed and so find itself in debt. The simulator stops that copy and
 * goes on.
 */
package org.keelrow.sim;
