package org.keelrow.protocol.engine;

import org.keelrow.protocol.party.Party;
import org.keelrow.protocol.party.Setup;

/** A party, and what its engine keeps about it. */
final class Hosted extends Rota.Member {
  final int account;
  final Party party;

  /** How many of its flushes wait at the barrier. */
  int unsavedFlushes;

  /** The weight of its unread mail, when the engine last looked. */
  int unread;

  long lastEvent;

  Hosted(Setup setup) {
    this.account = setup.account();
    this.party = new Party(setup);
  }

  @Override
  boolean hasInput() {
    return party.hasInput();
  }

  @Override
  boolean hasBacklog() {
    return party.hasBackgroundWork();
  }

  @Override
  int statusesWaiting() {
    return party.statusesWaiting();
  }
}
