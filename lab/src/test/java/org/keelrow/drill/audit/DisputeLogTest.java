package org.keelrow.drill.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.keelrow.drill.market.Roster;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;

class DisputeLogTest {
  private static final Hash LEASE = new Hash(1, 2, 3, 4);
  private static final Status.Window WINDOW = new Status.Window(0, 10, 40);
  private static final LeaseVersion TERM = new LeaseVersion.Active(3, 0, 100, List.of());

  private final DisputeLog log = new DisputeLog(new Roster(1, 2, 3));

  @Test
  void aHandOffThatNothingOvertakesIsNotStale() {
    log.onStatus(handOff(1, TERM, WINDOW), 10);
    assertThat(log.open()).isEqualTo(1);
    log.onStatus(handOff(1, TERM, null), 40);
    assertThat(log.open()).isZero();
    assertThat(report(Set.of()).path("stale_claims").asInt()).isZero();
  }

  @Test
  void aHandOffOfAClosedLeaseIsStale() {
    log.onStatus(handOff(1, TERM, WINDOW), 10);
    log.onStatus(handOff(1, new LeaseVersion.Closed(0, 5, List.of()), null), 13);
    ObjectNode disputes = report(Set.of());
    assertThat(disputes.path("stale_claims").asInt()).isEqualTo(1);
    assertThat(disputes.path("answered_in_window").asInt()).isEqualTo(1);
    assertThat(disputes.path("slowest_answer_blocks").asInt()).isEqualTo(3);
  }

  @Test
  void anAnswerThatWasStillTooLowDoesNotCount() {
    log.onStatus(handOff(1, new LeaseVersion.Active(1, 0, 100, List.of()), WINDOW), 10);
    log.onStatus(handOff(1, TERM, WINDOW), 11);
    ObjectNode disputes = report(Set.of(LEASE));
    assertThat(disputes.path("stale_claims").asInt()).isEqualTo(1);
    assertThat(disputes.path("answered_in_window").asInt()).isZero();
  }

  @Test
  void strangersDisputesAreLeftOut() {
    log.onStatus(handOff(4, TERM, WINDOW), 10);
    assertThat(report(Set.of()).path("claims").asInt()).isZero();
  }

  @Test
  void theAuditWaitsForAChallengeToBeAnsweredButNotForThePotToBeJudged() {
    Status.Window later = new Status.Window(0, 11, 41);
    log.onStatus(unjudged(null, null), 10);
    assertThat(log.open()).isZero();
    log.onStatus(unjudged(null, later), 11);
    assertThat(log.open()).isEqualTo(1);
    log.onStatus(unjudged(new LeaseVersion.Active(2, 0, 9, List.of()), later), 12);
    assertThat(log.open()).as("a version that ended before the hand-off").isEqualTo(1);
    log.onStatus(unjudged(TERM, later), 13);
    assertThat(log.open()).isZero();
    assertThat(log.unjudged()).isEqualTo(1);
  }

  @Test
  void aFastHandOffOfAClosedLeaseIsStale() {
    log.onStatus(unjudged(null, null), 10);
    LeaseVersion.Closed closed = new LeaseVersion.Closed(0, 5, List.of());
    log.onStatus(
        new Status.Lease(LEASE, List.of(1, 0, 2), closed, null, null, closed.verdict(), null, 0),
        11);
    assertThat(report(Set.of()).path("stale_claims").asInt()).isEqualTo(1);
    assertThat(log.unjudged()).isZero();
  }

  private static Status.Lease unjudged(
      @Nullable LeaseVersion shown, Status.@Nullable Window window) {
    Status.Unjudged bond = new Status.Unjudged(1, 0, 100);
    return new Status.Lease(
        LEASE, List.of(1, 0, 2), shown, window, new Status.Pot(0, 10), null, null, 0, bond, false);
  }

  private ObjectNode report(Set<Object> staleWon) {
    ObjectNode disputes = JsonNodeFactory.instance.objectNode();
    log.report(disputes, staleWon);
    return disputes;
  }

  private static Status.Lease handOff(
      int firstEnd, LeaseVersion shown, Status.@Nullable Window window) {
    return new Status.Lease(
        LEASE, List.of(firstEnd, 0, 2), shown, window, new Status.Pot(0, 10), null, null, 0);
  }
}
