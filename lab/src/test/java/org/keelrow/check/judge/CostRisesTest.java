package org.keelrow.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.LeasePage;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.check.record.Entry;

/** An ask waits from 100 to 200, as a time and as a height, and fails as stale. Ann pays hubs. */
class CostRisesTest {
  private static final String ID = "contract";
  private static final long RATE = 300_000;
  private static final long VALUE = 700;

  private final List<Entry> record = new ArrayList<>();

  @BeforeEach
  void open() {
    Request.Builder open = by("ann");
    open.getOpenBuilder()
        .setPeer("bob")
        .getTermsBuilder()
        .getForwardBuilder()
        .setIndex("C5")
        .setLots(1);
    record.add(done(1, open));
    record.add(read("ann", 50, Contract.newBuilder().setId(ID).setAcceptedRatePpm(RATE)));
    LeasePage.Builder leases = LeasePage.newBuilder();
    leases.addLeasesBuilder().setId("lease").setContract(ID);
    record.add(read("ann", 50, leases));
    record.add(read("ann", 90, PartySummary.newBuilder().setHeight(90)));
    record.add(read("ann", 210, PartySummary.newBuilder().setHeight(210)));
  }

  @Test
  void aPriceMustHaveRisenWhileItWaited() {
    assertThat(isExcused(topUp("bob", 9), accepts(150, RATE + 1))).isTrue();
    assertThat(isExcused(unwind(), accepts(150, RATE + 1))).isTrue();
    assertThat(isExcused(topUp("bob", 9), accepts(150, RATE))).isFalse();
    assertThat(isExcused(topUp("bob", 9), accepts(100, RATE + 1))).isFalse();
    assertThat(isExcused(topUp("bob", 9), accepts(200, RATE + 1))).isFalse();
  }

  @Test
  void aPriceCostsNothingToASecondEndThatApprovesOrInASettlement() {
    assertThat(isExcused(topUp("ann", 9), accepts(150, RATE + 1))).isFalse();
    assertThat(isExcused(settlement(), accepts(150, RATE + 1))).isFalse();
  }

  @Test
  void aHandOffRaisesOnlyTheCostOfAChangeOfCollateral() {
    assertThat(isExcused(topUp("bob", 9), handOff("lease", 150))).isTrue();
    assertThat(isExcused(unwind(), handOff("lease", 150))).isFalse();
    assertThat(isExcused(topUp("bob", 9), handOff("another", 150))).isFalse();
    assertThat(isExcused(topUp("bob", 9), handOff("lease", 211))).isFalse();
    Entry known = read("ann", 95, PartySummary.newBuilder().setLastEvent(1));
    assertThat(isExcused(topUp("bob", 9), handOff("lease", 92), known)).isFalse();
  }

  @Test
  void soDoesAnotherThatNeedsALargerLease() {
    assertThat(isExcused(topUp("bob", 9), done(150, topUp("ann", 10), 0))).isTrue();
    assertThat(isExcused(topUp("bob", 9), done(150, topUp("ann", 9), 0))).isFalse();
  }

  @Test
  void anIndexValueRaisesOnlyWhatTrustGivesUp() {
    Entry trust = trust(0);
    assertThat(isExcused(settlement(), trust, post(150))).isTrue();
    assertThat(isExcused(unwind(), trust, post(150))).isTrue();
    assertThat(isExcused(settlement(), post(150))).isFalse();
    assertThat(isExcused(topUp("bob", 9), trust, post(150))).isFalse();
    assertThat(isExcused(settlement(), trust, post(90))).isFalse();
    assertThat(isExcused(settlement(), trust, post(211))).isFalse();
  }

  @Test
  void andOnlyIfTrustMayHaveHadNoRoomForTheRise() {
    assertThat(isExcused(unwind(), trust(VALUE - 1), post(150))).isTrue();
    assertThat(isExcused(unwind(), trust(VALUE), post(150))).isFalse();
    Entry used = read("ann", 205, PartySummary.newBuilder().setHeight(205).setTrustUsed(1));
    assertThat(isExcused(unwind(), trust(VALUE), post(150), used)).isTrue();

    EventPage.Builder page = EventPage.newBuilder();
    page.addEventsBuilder()
        .setNumber(1)
        .setKind(PartyEvent.Kind.CONTRACT_ENDED)
        .setSubject("other");
    Entry freed = read("ann", 205, PartySummary.newBuilder().setHeight(205).setLastEvent(1));
    assertThat(isExcused(unwind(), trust(VALUE), post(150), read("ann", 300, page), freed))
        .isTrue();
  }

  private static Entry trust(long limit) {
    Request.Builder policy = by("ann");
    policy.getSetPolicyBuilder().setTrustLimit(limit).getTrustedBuilder().addParties("bob");
    return done(2, policy);
  }

  private boolean isExcused(Request.Builder ask, Entry... more) {
    var stale = Result.newBuilder().setOutcome(Result.Outcome.FAILED).setCode(ErrorCode.STALE);
    List<Entry> entries = new ArrayList<>(record);
    entries.addAll(List.of(more));
    entries.add(new Entry("Execute", 100, 200, ask.setSeenVersion(2).build(), stale.build(), ""));
    return Verdict.of(new History(entries)).broken(Promise.AS_SEEN).isEmpty();
  }

  private static Request.Builder by(String party) {
    return Request.newBuilder().setParty(party);
  }

  private static Request.Builder topUp(String party, long cents) {
    Request.Builder ask = by(party);
    ask.getUpdateBuilder()
        .setContract(ID)
        .getOperationBuilder()
        .getCollateralBuilder()
        .setBuyer(cents);
    return ask;
  }

  private static Request.Builder unwind() {
    Request.Builder ask = by("bob");
    ask.getUpdateBuilder().setContract(ID).getOperationBuilder().getUnwindBuilder().setLots(1);
    return ask;
  }

  private static Request.Builder settlement() {
    Request.Builder ask = by("bob");
    ask.getSettleBuilder().setContract(ID);
    return ask;
  }

  private static Entry accepts(long time, long rate) {
    Request.Builder accept = by("ann");
    accept.getAcceptRateBuilder().setContract(ID).setRatePpm(rate);
    return done(time, accept);
  }

  private static Entry post(long height) {
    Request.Builder post = by("cat");
    post.getPostFixingsBuilder().addValuesBuilder().setIndex("C5").setValue(VALUE);
    return done(height, post, height);
  }

  private static Entry handOff(String lease, long height) {
    EventPage.Builder page = EventPage.newBuilder();
    page.addEventsBuilder()
        .setNumber(1)
        .setKind(PartyEvent.Kind.HANDED_OFF)
        .setSubject(lease)
        .setHeight(height);
    return read("ann", 300, page);
  }

  private static Entry done(long time, Request.Builder request) {
    return done(time, request, 1);
  }

  private static Entry done(long time, Request.Builder request, long number) {
    var result = Result.newBuilder().setOutcome(Result.Outcome.DONE).setId(ID).setNumber(number);
    return new Entry("Execute", time, time, request.build(), result.build(), "");
  }

  private static Entry read(String party, long time, Message.Builder answer) {
    return new Entry(
        "Read", time, time, EventQuery.newBuilder().setParty(party).build(), answer.build(), "");
  }
}
