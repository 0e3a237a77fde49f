package org.keelrow.keeper.quorum;

/**
 * What a {@link Writer} says of its next entry, for the seal.
 *
 * @param saved the last entry that it knows to be saved in this epoch, or 0
 */
public record Draft(Position previous, long epoch, long saved, Membership members) {
  public Position position() {
    return new Position(epoch, previous.seq() + 1);
  }
}
