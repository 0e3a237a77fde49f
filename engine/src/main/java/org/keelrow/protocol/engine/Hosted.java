package org.keelrow.protocol.engine;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.keelrow.protocol.party.Party;
import org.keelrow.protocol.party.Setup;

/** A party, and what its engine keeps about it. */
final class Hosted extends RunQueue.Member {
  final int account;
  final Party party;
  final Admission.Client client;

  /** Each takes a bulk update to admission. That reads its contract, so they are backlog. */
  final Queue<Runnable> bulk = new ArrayDeque<>(0);

  final Grants grants;
  final Stride inputStride = new Stride();
  final Stride backlogStride = new Stride();

  /** How many of its flushes wait at the barrier. */
  int unsavedFlushes;

  /** The weight of its unread mail, when the engine last looked. */
  int unread;

  int unreadCommands;

  /** The weight of all that it has read. */
  long read;

  long lastEvent;

  /** Whether the node's credits count it as that. */
  boolean isLateInAnExit;

  Hosted(Setup setup, Credits.Account credit, LongSupplier mailIsNewFrom, long nowNanos) {
    this.account = setup.account();
    this.party = new Party(setup.with(credit, mailIsNewFrom));
    this.client = new Admission.Client(account, credit);
    this.grants = new Grants(setup.network().params(), nowNanos);
  }

  @Override
  boolean hasInput() {
    return party.hasInput() || grants.isDue(read);
  }

  @Override
  boolean hasBacklog() {
    return party.hasBackgroundWork() || !bulk.isEmpty();
  }

  @Override
  boolean hasLedgerWork() {
    return party.hasLedgerWork();
  }

  @Override
  boolean isRepaying() {
    return party.isRepaying();
  }

  @Override
  boolean isHandingOff() {
    return party.isHandingOff();
  }
}
