package org.keelrow.node;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.client.Start;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.net.Problem;
import org.keelrow.net.Problems;
import org.keelrow.net.ProcessConfig;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Urgency;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * A running node, as the client API sees it. Any thread may call any method. Callbacks come on the
 * node's own threads, so they must only hand the news on.
 */
public interface Host {
  ProcessConfig config();

  Network network();

  /** Empty until the node has first heard from the ledger. */
  Directory directory();

  LedgerClient ledger();

  /** The accounts hosted now. A key that is registered later adds its account. */
  Set<Integer> accounts();

  /**
   * Gives a command to a party, which takes them in order. It does not block. The callback gets
   * exactly one reply, at once if the node refuses: {@code OVERLOADED} while it is starting, full
   * or stopping, and {@code NOT_FOUND} for an account that it does not host. {@code OVERLOADED}
   * says nothing of what became of an earlier try with the same request id.
   */
  void submit(int account, String requestId, Command command, Consumer<Reply> callback);

  /**
   * The same for a client's request. New work waits for room, so it may be overtaken or refused.
   *
   * @param urgency a protective one is never refused for room, so the caller must bound those
   * @param callback may be {@link Revocable}
   */
  default void offer(
      int account, String requestId, Command command, Urgency urgency, Consumer<Reply> callback) {
    submit(account, requestId, command, callback);
  }

  /**
   * The saved records of all hosted parties. Reads may wait for the disk.
   *
   * @throws Refused {@code OVERLOADED} unless the node is {@link State#SERVING}
   */
  Store store();

  /**
   * One party's saved records. A read of a contract or lease may wait for a save.
   *
   * @throws Refused as {@link #store} does, or {@code NOT_FOUND}
   */
  Views views(int account);

  /** The number of a party's latest saved event, or 0. Cheap enough to poll. */
  long lastEvent(int account);

  AuditTrail trail();

  Health health();

  /** The same as in {@link #health}, and cheap enough to ask for each request. */
  default State state() {
    return health().state();
  }

  /** Whether its keepers say that it has stored too much. */
  boolean isOverQuota();

  /** The node's other copy, as its config names that now. */
  default ProcessConfig.@Nullable OtherCopy otherCopy() {
    return config().standby();
  }

  /** Saves a record that is no party's. The answer comes on a network thread. */
  CompletableFuture<?> save(Write write);

  /** The number of this run while it serves, or else 0. A later run has a higher one. */
  default long epoch() {
    return 0;
  }

  /** The latest epoch that it has heard of while it stands by, or else 0. */
  default long othersEpoch() {
    return 0;
  }

  /**
   * Stops serving, and waits a moment for the standby to begin.
   *
   * @return whether it has. If not, whichever copy can will serve in a few seconds.
   * @throws Refused if no standby is ready, in which case nothing has changed
   */
  default boolean switchOver() {
    throw Refusal.WRONG_STATE.because("this node has no standby");
  }

  /**
   * Whether its keepers confirm that no newer copy of the node had started at this call, so that
   * the saved records hold all that was confirmed before it. It waits a moment for them.
   */
  boolean isLatestCopy();

  /** Pings a hub for a party. False comes at once if it is known to be silent, or in seconds. */
  CompletableFuture<Boolean> answers(int account, int hub);

  /** All that keeps the node or a party of it from its job, its {@link Health#problem} too. */
  Problems problems();

  Counters counters();

  Vitals vitals();

  enum State {
    /** Standing by, or fencing its earlier self and catching up from its keepers. */
    RESTORING,
    /** Waiting for the ledger, and then loading its parties. */
    LOADING,
    SERVING,
    /** A newer copy of this node has started, so this one does nothing more. */
    FENCED,
    STOPPED
  }

  /**
   * @param height the latest block that the node has
   * @param ledgerLag how long ago that was last known to be the ledger's latest
   * @param fresh whether the lag is short enough for parties to sign
   */
  record Health(State state, long height, Duration ledgerLag, boolean fresh, Keepers keepers) {
    /** Whether a command can be carried out now. */
    public boolean isReady() {
      return state == State.SERVING && fresh && keepers.hasQuorum();
    }

    /** Why no command can be carried out now, or null. */
    public @Nullable Problem problem() {
      return switch (state) {
        case RESTORING -> Problem.waitingFor("keepers", "its keepers, to catch up");
        case LOADING -> Problem.waitingFor("ledger", "the ledger, to load its parties");
        case FENCED -> Problem.fault("fenced", "has stopped, as a newer copy of it has started");
        case STOPPED -> Problem.waitingFor("stopped", "a restart");
        case SERVING -> {
          if (!fresh) {
            yield Problem.waitingFor("ledger", "news from the ledger");
          }
          yield isReady()
              ? null
              : Problem.waitingFor("keepers", "a quorum of its keepers" + Start.WAY_OUT);
        }
      };
    }
  }

  /** How many keepers the node has, how many count for saves now, and whether those are enough. */
  record Keepers(int listed, int inStep, boolean hasQuorum) {}

  /** Totals since the process started, except for {@code commandsWaiting}. */
  record Counters(
      long signaturesMade,
      long signaturesChecked,
      long commands,
      long commandsOverloaded,
      long commandsWaiting,
      long messagesSent,
      long messagesReceived,
      long messagesDropped,
      long recordsWritten,
      long bytesWritten,
      long submissions,
      long submissionsRefused,
      long renewals) {}
}
