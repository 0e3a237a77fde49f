package org.keelrow.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.LeasePage;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.check.record.Entry;

/** A lease whose only term ran from block 288 to 432, and whose close pays until block 460. */
class InterestRangeTest {
  private static final History HONEST = new History(Lies.honest);
  private static final long YEAR_MS = 365 * 24 * 3600 * 1000L;

  private final Entry listing =
      Lies.honest.reversed().stream()
          .filter(entry -> entry.answer() instanceof LeasePage page && page.getLeasesCount() > 0)
          .findFirst()
          .orElseThrow();
  private final String payer = new History(List.of(listing)).leases.getFirst().party();
  private final Lease.Builder lease =
      Lease.newBuilder()
          .setId("late")
          .setArmBy(288 + HONEST.params().getWindowBlocks())
          .setTerm(1)
          .setDeadline(432)
          .setVerdict(Lease.Verdict.CLOSED)
          .setInterestThrough(460)
          .addInterest(460 - 288);
  private final PartyEvent.Builder unfinished =
      PartyEvent.newBuilder()
          .setNumber(Integer.MAX_VALUE)
          .setKind(PartyEvent.Kind.RENEWAL_UNFINISHED)
          .setSubject("late")
          .setHeight(464);

  InterestRangeTest() {
    lease.addPathBuilder().setName(payer);
    lease.addPathBuilder().setName("hub");
    // These earn a cent a block at the highest rate.
    lease.getStakesBuilder().setFirst(5 * YEAR_MS / HONEST.params().getBlockMs()).setSecond(1);
    unfinished.getTradeBuilder().getEndedTermBuilder().setNumber(2).setFrom(432).setDeadline(598);
  }

  @Test
  void aCloseMayPayForARenewalThatNeverCompleted() {
    assertThat(isOutOfRange()).isFalse();
  }

  @Test
  void butNotACentMore() {
    lease.setInterest(0, lease.getInterest(0) + 1);
    assertThat(isOutOfRange()).isTrue();
  }

  @Test
  void norIfThePayerWasNotToldOfIt() {
    unfinished.setSubject("another");
    assertThat(isOutOfRange()).isTrue();
  }

  @Test
  void norPastTheRenewalsDeadline() {
    unfinished.getTradeBuilder().getEndedTermBuilder().setDeadline(459);
    assertThat(isOutOfRange()).isTrue();
  }

  @Test
  void norPastTheClose() {
    unfinished.setHeight(459);
    assertThat(isOutOfRange()).isTrue();
  }

  @Test
  void norForOneThatALaterTermPassedOver() {
    lease.setTerm(3);
    assertThat(isOutOfRange()).isTrue();
  }

  @Test
  void norAfterAHandOff() {
    lease.setVerdict(Lease.Verdict.HANDED_OFF);
    assertThat(isOutOfRange()).isTrue();
  }

  private boolean isOutOfRange() {
    Entry leases = closingRead(listing.query(), LeasePage.newBuilder().addLeases(lease).build());
    Entry events =
        closingRead(
            EventQuery.newBuilder().setParty(payer).build(),
            EventPage.newBuilder().addEvents(unfinished).build());
    return Verdict.of(new History(Lies.plus(leases, events))).broken(Promise.BALANCES).stream()
        .anyMatch(fault -> fault.startsWith("interest is out of range"));
  }

  private Entry closingRead(@Nullable Message query, Message answer) {
    return new Entry(listing.call(), listing.sent(), listing.answered(), query, answer, "");
  }
}
