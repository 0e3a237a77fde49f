package org.keelrow.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.api.v1.PartyRef;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.SignOrder;
import org.keelrow.api.v1.TransferFunds;
import org.keelrow.check.record.Entry;

class PaymentsTest {
  private static final SignOrder ISSUE =
      SignOrder.newBuilder()
          .setAction(SignOrder.Action.ISSUE)
          .setIssuer("north")
          .setMember("dan")
          .setAmount(5)
          .setBankReference("IN")
          .build();

  private final List<Entry> record = new ArrayList<>();
  private final EventPage.Builder dans = EventPage.newBuilder();

  @Test
  void anIssueNeedsTwoSignersAndActsOnce() {
    done("ann", Request.newBuilder().setSignOrder(ISSUE));
    tell(PartyEvent.Kind.ISSUED).setBankReference("IN");
    assertThat(broken()).singleElement().asString().startsWith("too few signed");
    done("bob", Request.newBuilder().setSignOrder(ISSUE));
    assertThat(broken()).isEmpty();
    tell(PartyEvent.Kind.ISSUED).setBankReference("IN");
    assertThat(broken()).singleElement().asString().startsWith("a reference acted again");
    dans.clear();
    assertThat(broken()).singleElement().asString().startsWith("nothing came of");
  }

  @Test
  void aTransferNeedsAnEventAtEachEnd() {
    done(
        "north",
        Request.newBuilder()
            .setTransfer(
                TransferFunds.newBuilder().setTo("dan").setAmount(5).setReference("rent")));
    assertThat(broken()).hasSize(2);
    tell(PartyEvent.Kind.LEDGER_BALANCE).setReference("rent");
    assertThat(broken()).singleElement().asString().startsWith("north saw");
  }

  private void done(String party, Request.Builder request) {
    Result done = Result.newBuilder().setOutcome(Result.Outcome.DONE).build();
    record.add(new Entry("Execute", 1, 2, request.setParty(party).build(), done, ""));
  }

  private PartyEvent.Payment.Builder tell(PartyEvent.Kind kind) {
    return dans.addEventsBuilder()
        .setNumber(dans.getEventsCount())
        .setKind(kind)
        .getPaymentBuilder()
        .setFrom(PartyRef.newBuilder().setName("north"))
        .setTo(PartyRef.newBuilder().setName("dan"))
        .setAmount(5);
  }

  private List<String> broken() {
    List<Entry> all = new ArrayList<>(record);
    all.add(
        new Entry(
            "ListEvents", 3, 4, EventQuery.newBuilder().setParty("dan").build(), dans.build(), ""));
    all.add(
        new Entry(
            "GetSummary",
            3,
            4,
            PartyQuery.newBuilder().setParty("dan").build(),
            PartySummary.getDefaultInstance(),
            ""));
    return Verdict.of(new History(all)).broken(Promise.FUNDS);
  }
}
