package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import com.google.protobuf.TextFormat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractPage;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.DirectoryQuery;
import org.keelrow.api.v1.Documents;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.FixingQuery;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.IndexValue;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartyListing;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.Position;
import org.keelrow.api.v1.Quote;
import org.keelrow.api.v1.QuoteQuery;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.RouteChoice;
import org.keelrow.node.Host;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.SignedLease;

/** What a desk and a hub read back after they act. */
class QueriesOnNetworkTest extends ApiOnNetworkTestBase {
  @Test
  void aQuoteNamesThePathAndItsCost() throws Exception {
    QuoteQuery query = TextFormat.parse("peer: 'bob' " + FORWARD.formatted("Q"), QuoteQuery.class);
    Quote quote = calls("alice").getQuote(query);
    assertThat(quote.getPathList())
        .extracting(hub -> hub.getHub().getName())
        .containsExactly("near", "far");
    // $300,000 at 8% a year for 9,000 blocks of 100 ms is 68.49 cents for each hub.
    assertThat(quote.getInterestPerTerm()).isEqualTo(2 * 68);
    assertThat(quote.getMandateBlocks()).isEqualTo(76_500);
    assertThat(quote.getInterestReserve()).isEqualTo(2 * 582);
    assertThat(quote.getTerms()).isEqualTo(56);
    assertThat(quote.getInterestForLife()).isBetween(2 * 3780L, 2 * 3805L);
    assertThat(quote.getBuyerRunsOutAt()).isEqualTo(1_500_000 - 333_334);
    assertThat(quote.getSellerRunsOutAt()).isEqualTo(1_500_000 + 666_667);
    QuoteQuery broken = query.toBuilder().setRoute(RouteChoice.newBuilder().addVia("far")).build();
    assertThatThrownBy(() -> calls("alice").getQuote(broken))
        .hasMessageContaining("NO_PATH: alice has no open channel with far");
  }

  @Test
  void aStripIsQuotedInterestOnlyUntilEachMonthEnds() throws Exception {
    String quarter =
        FORWARD
            .formatted("Q")
            .replace("2027-03", "2027-Q1")
            .replace("cut_off: 500000", "cut_off: 250000 later_cut_offs: [500000, 750000]");
    Quote quote =
        calls("alice").getQuote(TextFormat.parse("peer: 'bob' " + quarter, QuoteQuery.class));
    assertThat(quote.getMaturity()).isEqualTo(750_000);
    assertThat(quote.getInterestForLife()).isBetween(2 * 3780L, 2 * 3805L);
  }

  @Test
  void positionsFollowMarksAndUnwindsFromBothSides() throws Exception {
    String id = open("POS");
    done("alice", "update { contract: '%s' operation { unwind { lots: 10 price: 1625000 } } }", id);
    Result marked = done("bob", "update { contract: '%s' operation { mark: 1200000 } }", id);
    assertThat(marked.getState().getVersion()).isEqualTo(marked.getNumber());
    assertThat(marked.getState().getForward().getLots()).isEqualTo(20);
    await("the mark", () -> position("alice").getAverageMark() == 1_200_000);

    Position buyer = position("alice");
    Position seller = position("bob");
    assertThat(buyer.getMonth()).isEqualTo("2027-03");
    assertThat(List.of(buyer.getLotsBought(), buyer.getRealised(), buyer.getUnrealised()))
        .containsExactly(20L, 1_250_000L, -6_000_000L);
    assertThat(List.of(seller.getLotsSold(), seller.getRealised(), seller.getUnrealised()))
        .containsExactly(20L, -1_250_000L, 6_000_000L);
    assertThat(buyer.getOwnCollateral())
        .isEqualTo(6_666_667)
        .isEqualTo(seller.getTheirCollateral());
    assertThat(seller.getNearestCapPpm()).isEqualTo(899_999).isEqualTo(buyer.getNearestCapPpm());
    assertThat(List.of(buyer.getNearCap(), buyer.getAtCap())).containsExactly(1, 0);
  }

  @Test
  void aSettlementThatNamesNoVersionCannotUndoAPayment() throws Exception {
    String terms = "terms { balance { stakes { first: 900 second: 900 } maturity: 500000 } }";
    String id = done("alice", "open { peer: 'bob' %s }", terms).getId();
    long paid = done("alice", "update { contract: '%s' operation { pay: 500 } }", id).getNumber();
    String settle = "settle { contract: '%s' gain: 0 }".formatted(id);
    Result blind = client("bob").execute(request("bob", settle), Duration.ofMinutes(1));
    assertThat(blind.getCode()).isEqualTo(ErrorCode.STALE);
    assertThat(blind.getDetail()).contains("seen_version");
    done("bob", "seen_version: %d %s", paid, settle);
  }

  @Test
  void halfDaysNetAgainstDaysWhateverTheSpelling() throws Exception {
    open("HALVES");
    String halves =
        FORWARD
            .formatted("halves")
            .replace("lots: 30 price: 1500000", "lots: 15 unit: HALF_DAY price: 1000000");
    done("alice", "open { peer: 'bob' confirm: true %s }", halves);
    assertThat(calls("alice").getPositions(party("alice")).getPositionsList())
        .filteredOn(position -> position.getIndex().equalsIgnoreCase("halves"))
        .singleElement()
        .returns(Forward.Unit.HALF_DAY, Position::getUnit)
        .returns(75L, Position::getLotsBought)
        .returns(800_000L, Position::getAveragePrice);
  }

  @Test
  void aContractThatIsSettledAloneIsWorthWhatTheIndexPaidAndNotItsMark() throws Exception {
    long cutOff = summary("alice").getHeight() + 150;
    String soon = "dates: '2027-03-01' correction_blocks: 10 cut_off: " + cutOff;
    String terms = FORWARD.formatted("ALONE").replace("cut_off: 500000", soon);
    String id = done("alice", "open { peer: 'bob' confirm: true %s }", terms).getId();
    done("alice", "update { contract: '%s' operation { mark: 1400000 } }", id);
    done(
        "far",
        "post_fixings { values { index: 'ALONE' date: '2027-03-01' value: 1600000 unit: DAY } confirm: true }");
    done("alice", "freeze { contract: '%s' }", id);
    ObjectQuery query = ObjectQuery.newBuilder().setId(id).build();
    for (String end : List.of("alice", "bob")) {
      await("the payout", () -> calls(end).getContract(query).getPhase() == Contract.Phase.ENDED);
    }
    assertThat(calls("alice").getContract(query).getValue()).isEqualTo(3_000_000);
    assertThat(calls("bob").getContract(query).getValue()).isEqualTo(-3_000_000);
  }

  @Test
  void aPartyIsLowOnFeesBeforeItFallsShortOfItsReserve() throws Exception {
    open("FEES");
    PartySummary rich = summary("alice");
    assertThat(rich.getLowOnFees()).isFalse();
    long spare = rich.getLedger().getFree() - rich.getFeeReserve() - 1100;
    done("alice", "transfer { to: 'bob' amount: %d }", spare);
    open("FEES");
    PartySummary poor = summary("alice");
    done("bob", "transfer { to: 'alice' amount: %d }", spare);
    assertThat(poor.getLedger().getFree()).isGreaterThan(poor.getFeeReserve());
    assertThat(poor.getLowOnFees()).isTrue();
    await("the money's return", () -> !summary("alice").getLowOnFees());
  }

  @Test
  void listsPageAndExportsVerify() throws Exception {
    Set<String> opened = Set.of(open("PAGE"), open("PAGE"), open("PAGE"));
    List<Contract> listed = new ArrayList<>();
    var query = ContractQuery.newBuilder().setIndex("PAGE").setPageSize(2).setWithDocuments(true);
    do {
      ContractPage page = calls("alice").listContracts(query.build());
      listed.addAll(page.getContractsList());
      query.setPageToken(page.getNextPageToken());
    } while (!query.getPageToken().isEmpty());
    assertThat(listed).extracting(Contract::getId).containsExactlyInAnyOrderElementsOf(opened);

    Host node = network.node("alice");
    Contract contract = listed.getFirst();
    var version =
        In.decode(
            contract.getDocuments().getSigned().toByteArray(),
            in -> Cosigned.read(in, ContractVersion::read));
    assertThat(
            version.isValid(
                node.network().id(), node.directory(), OneJvmNetwork.ALICE, OneJvmNetwork.BOB))
        .isTrue();
    Documents lease =
        calls("alice")
            .getLease(
                ObjectQuery.newBuilder()
                    .setId(contract.getState().getLease())
                    .setWithDocuments(true)
                    .build())
            .getDocuments();
    LeaseTerms terms = In.decode(lease.getTerms().toByteArray(), LeaseTerms::read);
    SignedLease term = In.decode(lease.getSigned().toByteArray(), SignedLease::read);
    assertThat(term.isComplete(node.network().id(), node.directory(), terms)).isTrue();
  }

  @Test
  void aWatchResumesFromItsCursor() throws Exception {
    open("WATCH");
    long cursor = summary("alice").getLastEvent() - 1;
    Iterator<EventPage> watch =
        calls("alice").watchEvents(EventQuery.newBuilder().setAfter(cursor).build());
    String id = open("WATCH");
    boolean seen = false;
    while (!seen) {
      for (PartyEvent event : watch.next().getEventsList()) {
        assertThat(event.getNumber()).isEqualTo(++cursor);
        seen |= event.getKind() == PartyEvent.Kind.CONTRACT_OPENED && event.getSubject().equals(id);
      }
    }
  }

  @Test
  void aHubChangesItsOfferAndPostsFixingsWhileItRuns() throws Exception {
    done("far", "publish { offer { least: 5 } }");
    assertThat(summary("far").getOffer().getLeast()).isEqualTo(5);
    assertThat(summary("far").getOffer().getRatePpm()).isEqualTo(80_000);
    done(
        "far",
        "post_fixings { values { index: 'FIX' date: '2027-03-01' value: 7 unit: DAY } confirm: true }");
    done(
        "far",
        "post_fixings { values { index: 'FIX' date: '2027-03-01' value: 8 } confirm: true }");
    assertThat(
            calls("far")
                .listFixings(FixingQuery.newBuilder().setIndex("FIX").build())
                .getFixingsList())
        .extracting(IndexValue::getValue)
        .containsExactly(8L);
    assertThat(
            calls("far")
                .listParties(DirectoryQuery.newBuilder().setHubsOnly(true).build())
                .getPartiesList())
        .extracting(PartyListing::getName)
        .containsExactly("near", "far");
  }

  private static Position position(String party) {
    return calls(party).getPositions(party(party)).getPositionsList().stream()
        .filter(position -> position.getIndex().equals("POS"))
        .findAny()
        .orElseThrow();
  }
}
