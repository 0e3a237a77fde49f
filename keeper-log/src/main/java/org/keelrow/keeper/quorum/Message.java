package org.keelrow.keeper.quorum;

import java.util.List;
import org.keelrow.net.Endpoint;

/**
 * What a node and its keepers say about the node's log. A keeper sends nothing before all that it
 * has taken in is on its disk.
 */
public sealed interface Message {
  /**
   * Node to keeper: take nothing more from an epoch below this one. First on a connection.
   *
   * @param keepers all that the node talks to, so that a new one can copy from the others
   */
  record Fence(long stamp, Promise promise, List<Endpoint> keepers) implements Message {}

  /**
   * Node to keeper: more of the log. With no entries it only asks for a {@link State}.
   *
   * @param adopted the end of the log that this epoch continues
   * @param oldest the first entry that the node can still send
   * @param saved the last entry known to be on a quorum
   * @param reinstate whether the keeper is current once it has an entry of this epoch. The node has
   *     then heard all its keepers, and this one on this connection.
   */
  record Append(
      long stamp,
      long epoch,
      Position adopted,
      long oldest,
      long saved,
      boolean reinstate,
      List<Entry> entries)
      implements Message {}

  /**
   * Keeper to node, in answer to a {@link Fence} or an {@link Append}.
   *
   * @param stamp that of the request
   * @param session changes when this keeper restarts, or helps another to become current
   * @param promise has its proof only if it is above the sender's epoch
   * @param matched the last entry that it shares with the sender, or {@link #NO_MATCH}
   * @param filesAside whether it is blank, and has set damaged files aside
   */
  record State(
      long stamp,
      long session,
      Status status,
      Promise promise,
      Position head,
      long matched,
      boolean filesAside)
      implements Message {
    public static final long NO_MATCH = -1;

    /** In place of a match, to an earlier epoch: the copy with the promised one is running. */
    public static final long RIVAL_RUNS = -2;
  }

  /**
   * Keeper or node to keeper: asks for a {@link Summary}.
   *
   * @param incarnation new at each start of a keeper, if it wants an answer by which it can become
   *     current; else {@link #CASUAL}
   */
  record Probe(long incarnation) implements Message {
    public static final long CASUAL = 0;
  }

  /**
   * How far a keeper's copy has come.
   *
   * @param incarnation the probe's, if the keeper began a new session before this answer
   * @param members those of its head. Like the next, it is only for showing to an operator.
   * @param filesAside whether the keeper has set damaged files aside
   * @param damaged whether its records differ from their seal
   */
  record Summary(
      long incarnation,
      Status status,
      Promise promise,
      Position head,
      Membership members,
      boolean filesAside,
      boolean damaged)
      implements Message {
    /** Of sound records. */
    public Summary(
        long incarnation,
        Status status,
        Promise promise,
        Position head,
        Membership members,
        boolean filesAside) {
      this(incarnation, status, promise, head, members, filesAside, false);
    }
  }

  /**
   * Standby to keeper: asks for a {@link Report}.
   *
   * @param at by the standby's own clock
   * @param ready whether it could take over at once
   */
  record Watch(long at, boolean ready) implements Message {}

  /**
   * Keeper to standby: how the log's writer fares.
   *
   * @param silentTicks tenths of a second since the last new epoch or later save
   * @param heard whether the copy with the promised epoch has spoken in the last second
   * @param resigned whether that copy has stopped in good order
   */
  record Report(
      long askedAt,
      Status status,
      Promise promise,
      Position head,
      long silentTicks,
      boolean heard,
      boolean resigned)
      implements Message {}

  /** Node to keeper: this epoch is over, so a standby need not wait for its silence. */
  record Resign(long epoch) implements Message {}

  /** Keeper to node: about twice a second while a standby watches. */
  record StandbySeen(boolean ready) implements Message {}

  /** Keeper to node: once a second while the node has stored too much. */
  record OverQuota(String reason) implements Message {}

  /**
   * Keeper to node, once a second: how much more it can store before it has stored too much, and
   * how much it has.
   */
  record Room(long bytes, long held) implements Message {}

  /**
   * Node or keeper to keeper: asks for the {@link Entries} after the first of these positions that
   * it can continue from, or else for the first {@link Copy}.
   */
  record Fetch(List<Position> after) implements Message {}

  /** The next entries of a log that ends at {@code head} and is saved up to {@code committed}. */
  record Entries(Position head, long committed, List<Entry> entries) implements Message {
    public static final Entries NONE = new Entries(Position.START, 0, List.of());
  }

  /**
   * One part of all the records as they were at a position. Parts count from 0. A node sends it
   * unasked to a keeper that it refills.
   */
  @SuppressWarnings("ArrayRecordComponent") // Too large to copy, and never changed.
  record Copy(Position position, int part, boolean last, byte[] writes) implements Message {}

  /** Asks for the next part of the {@link Copy} under way on this connection. */
  record NextPart() implements Message {}
}
