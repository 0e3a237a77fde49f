package org.keelrow.ledger.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.exceptions.ReconfigurationTimeoutException;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Seats;
import org.keelrow.protocol.rules.Refusal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The leader's part in a change of seats. It makes one at a time, and says why one has failed. */
final class GroupChanges {
  private static final Logger LOG = LoggerFactory.getLogger(GroupChanges.class);
  private static final Duration GLANCE = Duration.ofMillis(100);

  /** A command asks several times a second, so after this it has been interrupted. */
  private static final Duration UNATTENDED = Duration.ofSeconds(5);

  private final RaftServer.Division division;
  private final Membership membership;
  private final Standing standing;
  private final PeerRpc rpc;
  private final Peers peers;
  private final Executor threads;
  private volatile boolean displaced;

  // Guarded by this.
  private List<Integer> latest = List.of();
  private long askedNanos;
  private boolean underWay;
  private @Nullable String failure;

  GroupChanges(
      RaftServer.Division division,
      Membership membership,
      Standing standing,
      PeerRpc rpc,
      Peers peers,
      Executor threads) {
    this.division = division;
    this.membership = membership;
    this.standing = standing;
    this.rpc = rpc;
    this.peers = peers;
    this.threads = threads;
  }

  /**
   * Begins to move to these seats, unless it is doing so. It refuses if it cannot, or could not.
   */
  synchronized void request(Seats next) {
    boolean attended = System.nanoTime() - askedNanos < UNATTENDED.toNanos();
    boolean repeat = next.numbers().equals(latest);
    if (underWay && !repeat) {
      displaced = displaced || !attended;
      throw Refusal.NOT_READY.because("another change of replicas is under way");
    }
    String failed = failure;
    failure = null;
    if (failed != null && repeat && attended) {
      throw Refusal.WRONG_STATE.because(failed);
    }
    latest = next.numbers();
    askedNanos = System.nanoTime();
    if (!underWay) {
      begin(next);
    }
  }

  private void begin(Seats next) {
    Seats settled = membership.settled();
    Refusal.NOT_READY.unless(
        division.getInfo().isLeaderReady(), "the replicas are electing a leader");
    Refusal.NOT_READY.unless(
        next.version() == settled.version() + 1, "the replicas have just changed");
    if (!next.numbers().contains(membership.self())) {
      standing.resign("it is to be removed");
      throw Refusal.NOT_READY.because("a replica that stays has yet to take the lead");
    }
    underWay = true;
    displaced = false;
    var _ =
        Background.call(threads, () -> carryOutInSteps(settled, next))
            .whenComplete((why, thrown) -> end(thrown == null ? why : Optional.empty(), thrown));
  }

  private synchronized void end(Optional<String> why, @Nullable Throwable thrown) {
    underWay = false;
    failure = why.orElse(null);
    if (failure != null || thrown != null) {
      LOG.warn(
          "A change of replicas was given up: {}",
          failure == null ? String.valueOf(thrown) : failure);
    }
  }

  /**
   * Removes one replica at a time, so that every majority of a group meets every majority of the
   * next. No voter then has to hold out for a candidate that may be dead (see {@link Endorsement}).
   */
  private Optional<String> carryOutInSteps(Seats settled, Seats next)
      throws IOException, InterruptedException, ExecutionException {
    Seats now = settled;
    while (settled.numbers().containsAll(next.numbers())
        && now.seats().size() > next.seats().size() + 1) {
      Seats step = withoutTheLaggard(now, next);
      var _ = ask(now, step).get();
      while (membership.settled().version() < step.version()) {
        if (!division.getInfo().isLeader()) {
          throw new IOException("has lost the lead");
        }
        Thread.sleep(GLANCE);
      }
      now = step;
    }
    return carryOut(now, new Seats(now.version() + 1, next.seats()));
  }

  /** A leaver that is down goes first, since the group in between may have no majority with it. */
  private Seats withoutTheLaggard(Seats now, Seats next) {
    Seats.Seat leaver =
        now.seats().stream()
            .filter(seat -> !next.numbers().contains(seat.number()))
            .max(Comparator.comparingLong(seat -> rpc.silenceMs(seat.number())))
            .orElseThrow();
    return new Seats(
        now.version() + 1, now.seats().stream().filter(seat -> !seat.equals(leaver)).toList());
  }

  /** Gives what is wrong with a newcomer, if the change has failed for that. */
  private Optional<String> carryOut(Seats settled, Seats next)
      throws IOException, InterruptedException, ExecutionException {
    List<Newcomer> newcomers =
        next.seats().stream()
            .filter(seat -> !settled.numbers().contains(seat.number()))
            .map(Newcomer::new)
            .toList();
    membership.invite(next);
    rpc.prepare(newcomers);
    try {
      CompletableFuture<RaftClientReply> reply = ask(settled, next);
      while (!reply.isDone()) {
        if (displaced) {
          rpc.prepare(List.of());
        }
        for (Newcomer newcomer : newcomers) {
          newcomer.ask(peers);
          rpc.review(newcomer.seat.number(), !displaced && newcomer.trouble() == null);
        }
        Thread.sleep(GLANCE);
      }
      var _ = reply.get();
      return Optional.empty();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof ReconfigurationTimeoutException) {
        return newcomers.stream().map(Newcomer::trouble).filter(Objects::nonNull).findFirst();
      }
      throw e;
    } finally {
      rpc.prepare(List.of());
      membership.invite(null);
      // With a newcomer that fails, Ratis also drops each follower whose appender it once
      // restarted.
      if (division.getInfo().isLeader() && !rpc.feedsEveryFollower()) {
        standing.resign("it no longer sends its log to every replica");
      }
    }
  }

  private CompletableFuture<RaftClientReply> ask(Seats settled, Seats next) throws IOException {
    var arguments =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(Groups.peersOf(settled))
            .setServersInNewConf(Groups.peersOf(next))
            .build();
    return division
        .getRaftServer()
        .setConfigurationAsync(
            new SetConfigurationRequest(
                ClientId.randomId(),
                division.getId(),
                division.getMemberId().getGroupId(),
                0,
                arguments));
  }
}
