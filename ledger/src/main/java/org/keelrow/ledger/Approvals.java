package org.keelrow.ledger;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.keelrow.ledger.wire.Request;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refusal;

/**
 * The changes of issuers or seats that this replica's operator has asked for. One is made only once
 * the operators of a majority have, so that no single key is enough. A restart forgets them, which
 * is how an operator takes one back.
 */
final class Approvals {
  private static final Duration LIFE = Duration.ofDays(1);
  private static final int MOST = 64;

  private final ReplicaLinks links;
  private final Cache<Hash, Boolean> given =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MOST)
          .expireAfterWrite(LIFE)
          .build();

  Approvals(ReplicaLinks links) {
    this.links = links;
  }

  boolean has(Hash change) {
    return given.getIfPresent(change) != null;
  }

  /**
   * Notes this operator's approval, and fails with {@code NEEDS_APPROVAL} unless it has a majority.
   *
   * @param change names the state that it starts from too, so that no approval counts a second time
   */
  CompletableFuture<Void> approve(Out change) {
    Hash id = Hash.of(change);
    given.put(id, true);
    List<Integer> seats = links.members();
    int needed = seats.size() / 2 + 1;
    var approving = new AtomicInteger();
    var verdict = new CompletableFuture<Void>();
    var _ =
        CompletableFuture.allOf(
                seats.stream()
                    .map(
                        seat ->
                            isApprovedAt(seat, id)
                                .thenAccept(
                                    yes -> {
                                      if (yes && approving.incrementAndGet() == needed) {
                                        verdict.complete(null);
                                      }
                                    }))
                    .toArray(CompletableFuture[]::new))
            .thenRun(
                () ->
                    verdict.completeExceptionally(
                        Refusal.NEEDS_APPROVAL.because(
                            "it is approved at %d of the %d replicas, and needs %d that are running"
                                .formatted(approving.get(), seats.size(), needed))));
    return verdict;
  }

  /** It dials the seat's address, so a copy of that replica's key elsewhere cannot answer. */
  private CompletableFuture<Boolean> isApprovedAt(int seat, Hash change) {
    return seat == links.self()
        ? CompletableFuture.completedFuture(has(change))
        : links.ask(seat, new Request.AskApproval(change), In::flag).exceptionally(_ -> false);
  }
}
