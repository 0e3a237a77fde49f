package org.keelrow.node;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

@Timeout(20)
class MissedPostingsTest {
  private static final Refused SILENT = Refusal.OVERLOADED.because("no reply");
  private static final Refused AWAY = Refusal.NOT_READY.because("a replica is away");
  private static final List<Posting> GAP = List.of(Posting.gap(0));
  private static final List<Posting> PAID =
      List.of(new Posting(7, new Status.Balance(2, 10, 0, 0, 0, 0), List.of(), List.of()));

  @Test
  void aSilentArchiveDoesNotHoldUpANodeWhileTheLedgerRuns() throws Exception {
    var missed =
        new MissedPostings(_ -> failedFuture(SILENT), () -> completedFuture(9L), Duration.ZERO);
    assertThat(missed.of(List.of(2), 5, List.of())).isEqualTo(Map.of(2, GAP));
  }

  @Test
  void noDateIsGivenUpWhileTheLedgerIsOutOfReach() throws Exception {
    var tries = new AtomicInteger();
    var missed =
        new MissedPostings(
            _ ->
                tries.incrementAndGet() < 4 ? failedFuture(SILENT) : completedFuture(List.of(PAID)),
            () -> failedFuture(SILENT),
            Duration.ZERO);
    assertThat(missed.of(List.of(2), 5, List.of())).isEqualTo(Map.of(2, PAID));
  }

  @Test
  void onePartysMissingPostingCostsNoOtherItsDates() throws Exception {
    var missed =
        new MissedPostings(
            asked ->
                asked.getFirst().account() == 1
                    ? failedFuture(AWAY)
                    : completedFuture(List.of(PAID)),
            () -> completedFuture(9L),
            Duration.ofSeconds(4));
    assertThat(missed.of(List.of(1, 2), 5, List.of())).isEqualTo(Map.of(1, GAP, 2, PAID));
  }
}
