package org.keelrow.ledger;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.keelrow.ledger.client.Editions;
import org.keelrow.ledger.client.Seats;
import org.keelrow.ledger.raft.Membership;
import org.keelrow.ledger.raft.ReplicatedLog;
import org.keelrow.ledger.wire.Frames;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.Endpoint;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.rules.Refusal;

/**
 * Checks that the ledger can do without those that an operator removes, and with those admitted.
 */
record SeatChanges(
    Membership membership,
    ReplicaLinks links,
    ReplicatedLog<?> log,
    Approvals approvals,
    BooleanSupplier isWhole,
    Supplier<Editions> editions) {
  /**
   * Completes once the leader has been asked. It refuses with {@code NOT_READY} until it can be.
   */
  CompletableFuture<byte[]> begin(Seats next) {
    Seats now = membership.settled();
    requireNext(now, next);

    List<CompletableFuture<?>> checks = new ArrayList<>();
    List<Seats.Seat> staying = new ArrayList<>();
    for (Seats.Seat seat : next.seats()) {
      if (now.numbers().contains(seat.number())) {
        staying.add(seat);
      } else {
        checks.add(requireWaiting(seat).thenCompose(_ -> requireRules(seat.holder())));
      }
    }
    if (staying.size() < now.seats().size()) {
      checks.add(requireMajorityWhole(staying, next.seats().size()));
    }
    return CompletableFuture.allOf(checks.toArray(CompletableFuture[]::new))
        .thenCompose(_ -> approvals.approve(change(now, next)))
        .exceptionallyCompose(
            refused -> {
              // This very change may have been made during the checks, which voids them.
              requireNext(membership.settled(), next);
              return CompletableFuture.failedFuture(refused);
            })
        .thenCompose(_ -> log.propose(next));
  }

  private static void requireNext(Seats now, Seats next) {
    Refusal.NOT_READY.unless(next.version() == now.version() + 1, "the replicas have just changed");
  }

  /**
   * It leaves out what differs between operators: their clocks, and how they dial the present
   * replicas.
   */
  private static Out change(Seats now, Seats next) {
    Out out = new Out().text("seats").count(next.version());
    for (Seats.Seat seat : next.seats()) {
      out.count(seat.number()).bytes(seat.fingerprint().bytes());
      out.text(now.numbers().contains(seat.number()) ? "" : seat.holder().address().toString());
    }
    return out;
  }

  private CompletableFuture<Integer> requireWaiting(Seats.Seat newcomer) {
    return links
        .askStranger(
            newcomer.holder(),
            new Request.Greet(),
            in -> ReplicatedLog.seatClaimedIn(in.bytes(Frames.MAX_BYTES)))
        .handle(
            (claimed, _) -> {
              Refusal.NOT_READY.unless(
                  claimed != null,
                  newcomer.holder() + " does not answer as a replica of this ledger");
              Refusal.WRONG_STATE.unless(
                  Objects.equals(claimed, newcomer.number()),
                  newcomer.holder()
                      + " was made for another seat. Make one with 'keelrow replica add', without --replaces");
              return claimed;
            });
  }

  private CompletableFuture<Void> requireRules(Endpoint newcomer) {
    Edition inForce = editions.get().inForce();
    return links
        .askStranger(newcomer, new Request.AskEditions(), Editions::read)
        .thenAccept(
            theirs ->
                Refusal.WRONG_STATE.unless(
                    theirs.supported().includes(inForce),
                    "the newcomer at %s has only %s, and the ledger follows %s. Give it the other replicas' release and rules folder, and start it again"
                        .formatted(newcomer.address(), theirs.supported(), inForce)));
  }

  /** Or the ledger would stop in mid-change, or its history would leave with the leavers. */
  private CompletableFuture<Void> requireMajorityWhole(List<Seats.Seat> staying, int of) {
    Set<Endpoint> unready = ConcurrentHashMap.newKeySet();
    return CompletableFuture.allOf(
            staying.stream()
                .map(
                    seat ->
                        isWholeAt(seat.number())
                            .thenApply(whole -> whole || unready.add(seat.holder())))
                .toArray(CompletableFuture[]::new))
        .thenRun(
            () ->
                Refusal.NOT_READY.unless(
                    staying.size() - unready.size() > of / 2,
                    "too many of the replicas that would stay are down or still copying the archive: "
                        + unready));
  }

  private CompletableFuture<Boolean> isWholeAt(int seat) {
    return seat == links.self()
        ? CompletableFuture.completedFuture(isWhole.getAsBoolean())
        : links.ask(seat, new Request.AskWhole(), In::flag).exceptionally(_ -> false);
  }
}
