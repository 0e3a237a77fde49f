package org.keelrow.protocol.command;

/**
 * A lease through a hub ran out of time. Its other end may have been to blame, so that counts only
 * for contracts with that end, until it has happened with a second.
 */
public record Stall(int hub, int peer, long until, long forAllUntil) {
  public Stall then(Stall next, long height) {
    boolean second = next.peer != peer && height < until;
    return new Stall(hub, next.peer, next.until, second ? next.until : forAllUntil);
  }

  public boolean countsFor(int otherEnd, long height) {
    return height < (otherEnd == peer ? until : forAllUntil);
  }
}
