package org.keelrow.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.LeasePage;
import org.keelrow.api.v1.LedgerStatus;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartyRef;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.check.record.Entry;

/** A contract settles at 500, in its lease's first term. A window is 40 blocks. */
class RenewalsTest {
  private enum Late {
    /** The first end signs the second term. */
    RENEWAL,
    /** The first end hears that the hubs have extended the first. */
    EXTENSION,
    /** The second end hears of the second term. */
    NEWS,
    /** A hub extends the first, and no end hears of that. */
    AT_A_HUB
  }

  private final List<Entry> record = new ArrayList<>();

  @Test
  void withNoFaultEachHasAWindow() {
    for (Late late : Late.values()) {
      isAllowedUntil(540, late);
    }
  }

  @Test
  void noFaultExcusesTheFirstEndsOwnRenewal() {
    outage(500, 600);
    isAllowedUntil(540, Late.RENEWAL);
  }

  @Test
  void hubsMayExtendUntilTheCloseCanHaveReachedThem() {
    outage(540, 600);
    isAllowedUntil(680, Late.EXTENSION);
    isAllowedUntil(680, Late.NEWS);
    isAllowedUntil(680, Late.AT_A_HUB);
    outage(680, 700);
    outage(781, 900);
    isAllowedUntil(780, Late.EXTENSION);
  }

  @Test
  void aFaultThatWasOverOrCameTooLateExcusesNothing() {
    outage(400, 499);
    outage(541, 600);
    isAllowedUntil(540, Late.EXTENSION);
  }

  private void outage(long from, long until) {
    record.add(summary(from));
    record.add(Entry.note(Entry.FAULT, from, "all keepers are lost"));
    record.add(Entry.note(Entry.WHOLE, until, ""));
    record.add(summary(until));
  }

  private void isAllowedUntil(long height, Late late) {
    assertThat(broken(late, height)).as("%s at %d", late, height).isEmpty();
    assertThat(broken(late, height + 1)).singleElement().asString().contains("end at 500");
  }

  private List<String> broken(Late late, long height) {
    LedgerStatus.Builder ledger = LedgerStatus.newBuilder();
    ledger.getParamsBuilder().setWindowBlocks(40);
    LeasePage.Builder leases = LeasePage.newBuilder();
    leases
        .addLeasesBuilder()
        .setId("lease")
        .setContract("contract")
        .addPath(PartyRef.newBuilder().setName(late == Late.NEWS ? "bob" : "ann"))
        .setTerm(late == Late.EXTENSION ? 1 : 2)
        .setDeadline(height + 160);
    EventPage.Builder events = EventPage.newBuilder();
    events
        .addEventsBuilder()
        .setNumber(1)
        .setHeight(500)
        .setKind(PartyEvent.Kind.CONTRACT_SETTLED)
        .setSubject("contract");
    EventPage.Builder atTheHub = EventPage.newBuilder();
    PartyEvent.Builder renewed =
        (late == Late.AT_A_HUB ? atTheHub : events)
            .addEventsBuilder()
            .setNumber(late == Late.AT_A_HUB ? 1 : 2)
            .setHeight(height)
            .setKind(PartyEvent.Kind.LEASE_RENEWED)
            .setSubject("lease")
            .setAmount(height + 160);
    if (late == Late.RENEWAL || late == Late.EXTENSION) {
      renewed.getTradeBuilder().getEndedTermBuilder().setNumber(1).setDeadline(620);
    }
    List<Entry> all = new ArrayList<>(record);
    all.add(summary(1000));
    for (Message answer : List.of(ledger.build(), leases.build(), events.build())) {
      all.add(read(1000, answer));
    }
    var hub = EventQuery.newBuilder().setParty("north").build();
    for (Message answer : List.of(PartySummary.getDefaultInstance(), atTheHub.build())) {
      all.add(new Entry("Read", 1000, 1000, hub, answer, ""));
    }
    return Verdict.of(new History(all)).broken(Promise.PRICE);
  }

  private static Entry summary(long height) {
    return read(height, PartySummary.newBuilder().setHeight(height).build());
  }

  private static Entry read(long at, Message answer) {
    return new Entry("Read", at, at, EventQuery.newBuilder().setParty("ann").build(), answer, "");
  }
}
