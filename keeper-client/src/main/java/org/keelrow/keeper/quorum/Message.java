package org.keelrow.keeper.quorum;

import java.util.List;

/**
 * What a node and its keepers say about the node's log. A keeper sends nothing before all that it
 * has taken in is on its disk.
 */
public sealed interface Message {
  /** Node to keeper: take nothing more from an epoch below this one. First on a connection. */
  record Fence(long round, Promise promise) implements Message {}

  /**
   * Node to keeper: more of the log. With no entries it only asks for a {@link State}.
   *
   * @param adopted the end of the log that this epoch continues
   * @param oldest the first entry that the node can still send
   * @param saved the last entry known to be on two keepers
   */
  record Append(
      long round, long epoch, Position adopted, long oldest, long saved, List<Entry> entries)
      implements Message {}

  /**
   * Keeper to node, in answer to a {@link Fence} or an {@link Append}.
   *
   * @param round the round of the request
   * @param view changes when this keeper restarts or learns that another has
   * @param counts whether this keeper has caught up since it started
   * @param promise has its proof only if it is above the sender's epoch
   * @param matched the last entry that it shares with the sender, or {@link #NO_MATCH}
   */
  record State(long round, long view, boolean counts, Promise promise, Position head, long matched)
      implements Message {
    public static final long NO_MATCH = -1;

    /** In place of a match, to an earlier epoch: the copy with the promised one is running. */
    public static final long RIVAL_RUNS = -2;
  }

  /** What a probe does to its sender's pledge, which {@link Peer} explains. */
  enum Pledge {
    KEEP,
    GIVE,
    TAKE_BACK,
    /** Adds to it that the sender takes no more entries. */
    IDLE
  }

  /**
   * Keeper to keeper: asks for a {@link Summary}. The incarnation is new at each start.
   *
   * @param view a pledge is given only if this is still the receiver's view
   */
  record Probe(long incarnation, Position head, Pledge pledge, long view) implements Message {}

  /**
   * Keeper to keeper: how far its copy has come.
   *
   * @param confirmed the head in the probe, if this keeper held it before it promised a later
   *     epoch; else the start
   * @param holdsPledge whether this keeper holds a pledge that the one that asked gave, in this
   *     life or the one before
   * @param covers whether that is an idle pledge, so that this keeper holds every save
   * @param waitsForThird whether this keeper still has a pledge out to the third, or has set its
   *     files aside and not caught up since. Its head then proves nothing.
   * @param view this keeper's view, or 0 if no pledge is in question
   */
  record Summary(
      Promise promise,
      Position head,
      Position confirmed,
      boolean holdsPledge,
      boolean covers,
      boolean waitsForThird,
      long view)
      implements Message {
    public Summary {
      covers &= holdsPledge;
    }
  }

  /** Node to a keeper that does not count, when it needs it: the last entry sent to any keeper. */
  record Sent(Position last) implements Message {}

  /**
   * Node to keeper, about an identity that it has lost: asks for a {@link Fence} with the last
   * promise to that one. To know the origin of its log shows that the asker has its disk.
   */
  record LastEpoch(long origin) implements Message {}

  /** Keeper to node: once a second while the node has stored too much. */
  record OverQuota(String reason) implements Message {}

  /** Keeper to node, once a second: how much more it can store before it has stored too much. */
  record Room(long bytes) implements Message {}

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
