package org.keelrow.keeper.client;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.Sealer;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Transport;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * The one log of a node process. A batch is <em>saved</em> once it and every earlier batch are
 * synced to disk at a quorum of the node's keepers. All methods may be called from any thread, and
 * none waits for a keeper unless it says so.
 */
public interface KeeperLog extends AutoCloseable {
  /** The most that one batch may hold, counting keys, values and six bytes a write. */
  int MAX_BATCH_BYTES = 12 << 20;

  /** The same once it is sealed, which adds up to 40 bytes a write. */
  int MAX_SEALED_BYTES = 15 << 20;

  /**
   * Fences earlier copies of this node and brings the cache up to date. Blocks for as long as that
   * takes, which needs a quorum of current keepers. They admit the node by the transport's
   * identity.
   *
   * @throws IllegalStateException if a newer copy of the node starts meanwhile
   * @throws StartRefused if an operator must choose which records to go on from
   */
  static KeeperLog open(
      Transport transport, LogKey key, List<Endpoint> keepers, Cache cache, Listener listener)
      throws InterruptedException {
    return open(
        transport, key, () -> keepers, cache, Takeover.unasked(key, cache), cache, listener);
  }

  /**
   * The same, for a node that keeps its newest records in front of its cache.
   *
   * @param keepers is asked again and again, also during the start. The log moves to those keepers
   *     once they have caught up.
   * @param from as {@link FollowedLog#untilDue} gave it
   * @param saved the cache's records and every batch that the listener has been told of
   */
  static KeeperLog open(
      Transport transport,
      LogKey key,
      WantedKeepers keepers,
      Cache cache,
      Takeover from,
      Store saved,
      Listener listener)
      throws InterruptedException {

    ReplicatedLog log = new ReplicatedLog(transport, key, keepers, cache, from, saved, listener);
    try {
      log.start();
      return log;
    } catch (InterruptedException | RuntimeException e) {
      log.close();
      throw e;
    }
  }

  /** Returns its argument, or throws {@link IllegalArgumentException}. */
  static List<Endpoint> checked(List<Endpoint> keepers) {
    if (keepers.size() < Membership.FEWEST
        || keepers.size() > Membership.MOST
        || Membership.union(keepers, List.of()).size() < keepers.size()) {
      throw new IllegalArgumentException("a node needs three to six different keepers");
    }
    return keepers;
  }

  /**
   * Seals a batch, on the caller's thread. It must then be appended, and before any batch that was
   * sealed later and shares a key with it.
   *
   * @throws IllegalArgumentException if it is over {@link #MAX_BATCH_BYTES} or {@link
   *     #MAX_SEALED_BYTES}
   */
  Sealer.Batch seal(List<Write> batch);

  /** A record as it was last sealed, whether or not that is saved yet. */
  byte @Nullable [] lastSealed(byte[] key);

  /**
   * Adds a batch, which is kept whole or not at all.
   *
   * @return its ticket: 1 for the first after a start, then one more each time
   */
  long append(Sealer.Batch batch);

  /**
   * Says that the node has work which may write. {@link Listener#gather} is called when a commit is
   * next due, so the work can wait until then and no thread need wake sooner.
   */
  void expectWrites();

  /** Seals and appends one batch. */
  default long append(List<Write> batch) {
    return append(seal(batch));
  }

  /** Whether so much waits to be saved that the node must refuse new work for now. */
  boolean isFull();

  /** Whether more waits to be saved than keepers are sent at once. */
  boolean isCongested();

  /** Whether even its quickest saves have lately been slow, as they are if keepers are distant. */
  boolean areKeepersFar();

  /** The time between commits while a node's only core stays behind with its work, or else 0. */
  long gapWhenBehindNanos();

  /** Whether two keepers say that the node has stored too much, so that it should open nothing. */
  boolean isOverQuota();

  /** Whether two keepers say that it has used three quarters of its room. */
  boolean isNearQuota();

  /** How many more bytes it can store before two keepers say so. Unlimited until they have told. */
  long room();

  /** The keepers that the last saved entry names. */
  Membership keepers();

  /** Whether enough keepers are in step for a save. */
  boolean hasQuorum();

  /** How many keepers answer, are current and keep up. */
  int keepersInStep();

  /** The keepers that are away, behind, or say what cannot be true. */
  List<Endpoint> keepersOutOfStep();

  /**
   * Asks the keepers, and waits a moment for their word that no newer copy of this node had started
   * when this was called. Only then do its saved records hold all that has been confirmed.
   */
  boolean isLatestCopy() throws InterruptedException;

  /** This run's number. A later run has a higher one. */
  long epoch();

  StandbyState standby();

  /** Tells the keepers that this run is over, so that a standby takes over at once. */
  void resign();

  /** It also resigns. */
  @Override
  void close();

  /**
   * Notes a stop in good order. It comes after {@link #close}, once the cache has every saved
   * batch.
   */
  void noteClosed();

  /** Called on a network thread, so none of these may take long. */
  interface Listener {
    /**
     * Every batch up to {@code ticket} is saved. The saved records must show them on return. An
     * entry that only changes the keepers repeats the last ticket, or has 0.
     *
     * @param watermark for the {@link Cache} to store once it holds all those batches
     */
    void onSaved(long ticket, byte[] watermark);

    /**
     * A commit is due. It is made when the argument is run, on any thread, or else after a moment,
     * so the node can first do the work that waits.
     */
    default void gather(Runnable commit) {
      commit.run();
    }

    /**
     * An entry is being made of the batches up to this ticket. It gives any more that the entry
     * must have, sealed and not appended, of under 4 MB in all. They count as part of that ticket.
     */
    default List<Sealer.Batch> endEntry(long ticket) {
      return List.of();
    }

    /** A newer copy of this node has started. Nothing more will be saved, so this one must stop. */
    void onFenced();

    /** A node that does not see the ledger saves no heartbeat, so its standby takes over. */
    default boolean seesLedger() {
      return true;
    }

    /** The keepers have lost the log. A stop in good order and a new start will refill them. */
    default void onKeepersLost() {}

    /** Says what a start that is taking long waits for. */
    default void onWaiting(String needed) {}
  }
}
