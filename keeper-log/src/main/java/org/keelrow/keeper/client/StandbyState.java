package org.keelrow.keeper.client;

/** What a serving node's keepers say of another copy that follows its log. */
public enum StandbyState {
  ABSENT,
  /** It is catching up or loading, or does not see the ledger. */
  BEHIND,
  READY
}
