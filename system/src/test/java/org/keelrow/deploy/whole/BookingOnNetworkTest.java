package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.ForwardOutcome;
import org.keelrow.api.v1.IndexValue;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.LeaseQuery;
import org.keelrow.api.v1.LedgerQuery;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.ProfitPage;
import org.keelrow.api.v1.ProfitQuery;
import org.keelrow.api.v1.StatementQuery;

/** Four trades, booked from the statement alone: agreed, handed off, matured and wholly lost. */
class BookingOnNetworkTest extends ApiOnNetworkTestBase {
  private static final int MATURES_IN = 100;
  private static final List<String> PARTS =
      List.of("principal", "gain", "interest", "reserve", "fees", "bonds", "transfer");

  /**
   * Alice's: 10 lots unwound $1,250 up and 20 settled $1,000 down; as agreed; 30 lots $150 up;
   * Bob's stake.
   */
  private static final Map<String, Long> GAINS =
      Map.of(
          "Agreed, early",
          -750_000L,
          "Handed-Off",
          4321L,
          "Matured",
          450_000L,
          "Wiped out",
          20_000_000L);

  @BeforeAll
  static void trade() throws Exception {
    done(
        "far",
        "post_fixings { confirm: true values { index: 'C' date: '2025-03-03' value: 1510000 unit: DAY } values { index: 'C' date: '2025-03-04' value: 1520000 unit: DAY } }");
    String agreed = open("Agreed, early", FORWARD.formatted("C"));
    String handedOff = open("Handed-Off", FORWARD.formatted("C"));
    long seen =
        done(
                "alice",
                "update { contract: '%s' operation { unwind { lots: 10 price: 1625000 } } }",
                agreed)
            .getNumber();
    done("alice", "seen_version: %d settle { contract: '%s' gain: -750000 }", seen, agreed);
    done("alice", "hand_off { id: '%s' }", handedOff);
    done("alice", "settle { contract: '%s' gain: 4321 }", handedOff);
    done(
        "alice",
        "settle { contract: '%s' gain: 20000000 }",
        open("Wiped out", FORWARD.formatted("C")));
    long cutOff =
        calls("alice").getLedger(LedgerQuery.getDefaultInstance()).getHeight() + MATURES_IN;
    // So much collateral earns the hubs whole cents in a few seconds.
    open(
        "Matured",
        FORWARD
            .formatted("C")
            .replace("20000000", "900000000")
            .replace(
                "month: \"2027-03\" cut_off: 500000",
                "dates: ['2025-03-03', '2025-03-04'] correction_blocks: 2 cut_off: " + cutOff));
    for (String party : List.of("alice", "bob")) {
      await(
          party + " to be paid",
          () ->
              contracts(party, "").stream()
                      .allMatch(each -> each.getPhase() == Contract.Phase.ENDED)
                  && summary(party).getRecoveringLeases() == 0
                  && summary(party).getLedger().getBonded() == 0);
    }
  }

  @Test
  void eachTradeReconcilesToTheCentFromTheStatement() {
    for (String party : List.of("alice", "bob")) {
      boolean alice = party.equals("alice");
      List<NamedCsvRecord> rows = movements(party, StatementQuery.newBuilder());
      GAINS.forEach(
          (reference, gain) -> {
            List<NamedCsvRecord> own = with(rows, "reference", reference);
            assertThat(own)
                .extracting(
                    row -> row.getField("contract"), row -> row.getField("trade_counterparty"))
                .containsOnly(tuple(contract(party, reference).getId(), alice ? "bob" : "alice"));
            assertThat(sum(own, "gain")).isEqualTo(alice ? gain : -gain);
            assertThat(Stream.of("principal", "reserve", "transfer").map(part -> sum(own, part)))
                .containsOnly(0L);
            assertThat(sum(own, "change")).isEqualTo(sum(own, "gain") + sum(own, "interest"));
          });
      assertThat(with(rows, "text", "paid by the pot"))
          .singleElement()
          .returns("Handed-Off", row -> row.getField("reference"))
          .returns(alice ? 10_004_321L : 19_995_679L, row -> cents(row, "change"));
      assertThat(sum(rows, "fees")).isEqualTo(-summary(party).getLedger().getFeesPaid());
      assertThat(sum(rows, "bonds")).isZero();
    }
    assertThat(movements("alice", StatementQuery.newBuilder()))
        .anyMatch(row -> cents(row, "bonds") < 0);
  }

  @Test
  void everyRowsPartsAddUpToItsChange() {
    for (String party : List.of("alice", "near", "far", "bob")) {
      assertThat(movements(party, StatementQuery.newBuilder()))
          .isNotEmpty()
          .allMatch(
              row ->
                  PARTS.stream().mapToLong(part -> cents(row, part)).sum() == cents(row, "change"));
    }
  }

  @Test
  void profitByTradeAndByMonthAgreesWithTheStatement() {
    List<NamedCsvRecord> rows = movements("alice", StatementQuery.newBuilder());
    ProfitQuery.Builder query = ProfitQuery.newBuilder().setPageSize(2);
    ProfitPage first = calls("alice").listProfit(query.build());
    ProfitPage second =
        calls("alice").listProfit(query.setPageToken(first.getNextPageToken()).build());
    assertThat(second.getNextPageToken()).isEmpty();
    assertThat(first.toBuilder().mergeFrom(second).getTradesList())
        .hasSize(4)
        .allSatisfy(
            trade -> {
              assertThat(trade.getProfit().getGain()).isEqualTo(GAINS.get(trade.getReference()));
              assertThat(trade.getProfit().getNet())
                  .isEqualTo(sum(with(rows, "contract", trade.getContract()), "change"));
              assertThat(trade.getEndedAt()).isNotEmpty();
            });
    long net = sum(rows, "gain") + sum(rows, "interest") + sum(rows, "fees");
    assertThat(first.getTotals().getProfit().getNet()).isEqualTo(net);
    assertThat(
            first.getTotals().getMonthsList().stream()
                .mapToLong(month -> month.getProfit().getNet())
                .sum())
        .isEqualTo(net);
    assertThat(
            calls("alice")
                .listProfit(ProfitQuery.newBuilder().setTo("2020-01-31").build())
                .getTradesList())
        .isEmpty();
  }

  @Test
  void aRangeOfDaysHasTheirRowsAndNoOthers() {
    List<NamedCsvRecord> rows = movements("alice", StatementQuery.newBuilder());
    LocalDate day = LocalDate.parse(rows.getLast().getField("time").substring(0, 10));
    assertThat(
            movements(
                "alice", StatementQuery.newBuilder().setFrom(day.toString()).setTo(day.toString())))
        .map(NamedCsvRecord::getFields)
        .isEqualTo(
            rows.stream()
                .filter(row -> row.getField("time").startsWith(day.toString()))
                .map(NamedCsvRecord::getFields)
                .toList());
    List<NamedCsvRecord> later =
        statement("alice", StatementQuery.newBuilder().setFrom(day.plusDays(1).toString()));
    assertThat(later).allMatch(row -> row.getField("change").isEmpty());
    assertThat(sum(with(later, "kind", "OPENING_BALANCE"), "balance"))
        .isEqualTo(sum(rows, "change"));
    assertThatThrownBy(
            () ->
                statement(
                    "alice", StatementQuery.newBuilder().setFrom("2030-02-01").setTo("2030-01-31")))
        .hasMessageContaining("from must not be later than to");
  }

  @Test
  void anEndedForwardShowsItsPriceAndTheFixingsBehindIt() {
    ForwardOutcome matured = contract("bob", "Matured").getOutcome();
    assertThat(matured)
        .returns(true, ForwardOutcome::getByIndex)
        .returns(1_515_000L, ForwardOutcome::getPrice);
    assertThat(matured.getFixingsList())
        .extracting(IndexValue::getDate, IndexValue::getValue)
        .containsExactly(tuple("2025-03-03", 1_510_000L), tuple("2025-03-04", 1_520_000L));
    assertThat(contract("bob", "Agreed, early").getOutcome())
        .isEqualTo(ForwardOutcome.newBuilder().setPrice(1_400_000).build());
    assertThat(contract("bob", "Handed-Off").getOutcome().hasPrice()).isFalse();
  }

  @Test
  void theInterestThatWasPaidCanBeRecomputedFromHeightsAndRates() {
    long blockMs =
        calls("alice").getLedger(LedgerQuery.getDefaultInstance()).getParams().getBlockMs();
    List<NamedCsvRecord> rows = movements("alice", StatementQuery.newBuilder());
    List<Lease> leases = calls("alice").listLeases(LeaseQuery.getDefaultInstance()).getLeasesList();
    for (Lease lease : leases) {
      long total = lease.getStakes().getFirst() + lease.getStakes().getSecond();
      long cents = 0;
      for (int hub = 0; hub < lease.getRatesPpmCount(); hub++) {
        long fine =
            lease.getAccrued(hub)
                + BigInteger.valueOf(total * lease.getRatesPpm(hub))
                    .multiply(
                        BigInteger.valueOf(
                            (lease.getInterestThrough() - lease.getFrom()) * blockMs))
                    .divide(BigInteger.valueOf(31_536_000_000L))
                    .longValueExact();
        cents += fine / 1_000_000;
      }
      assertThat(-sum(with(rows, "subject", lease.getId()), "interest")).isEqualTo(cents);
    }
    assertThat(sum(rows, "interest")).isNegative();
  }

  @Test
  void partOfANameOrTheStartOfAnIdFindsIt() {
    String id = contract("alice", "Handed-Off").getId();
    assertThat(contracts("alice", "ded-o")).extracting(Contract::getId).containsExactly(id);
    assertThat(contracts("alice", id.substring(0, 8)))
        .extracting(Contract::getId)
        .containsExactly(id);
    assertThat(contracts("alice", "BO")).hasSize(4);
    List<Lease> found =
        calls("alice")
            .listLeases(LeaseQuery.newBuilder().setContractPrefix(id.substring(0, 7)).build())
            .getLeasesList();
    assertThat(found).extracting(Lease::getContract).containsOnly(id);
    String start = found.getFirst().getId().substring(0, 7);
    assertThat(
            calls("alice")
                .listLeases(LeaseQuery.newBuilder().setIdPrefix(start).build())
                .getLeasesList())
        .containsExactly(found.getFirst());
    long handedOff = found.getFirst().getPot().getHeight();
    EventQuery.Builder since =
        EventQuery.newBuilder().setParty("near").setSubjectPrefix(start).setFromHeight(handedOff);
    assertThat(calls("near").listEvents(since.build()).getEventsList())
        .allMatch(event -> event.getHeight() >= handedOff && !event.hasTrade())
        .filteredOn(event -> event.getKind() == PartyEvent.Kind.UNLOCKED)
        .extracting(PartyEvent::getAmount)
        .containsExactlyInAnyOrder(0L, 30_000_000L);
  }

  private static String open(String reference, String terms) throws Exception {
    return done("alice", "open { peer: 'bob' reference: '%s' %s }", reference, terms).getId();
  }

  private static Contract contract(String party, String reference) {
    return calls(party).getContract(ObjectQuery.newBuilder().setId(reference).build());
  }

  private static List<Contract> contracts(String party, String search) {
    return calls(party)
        .listContracts(ContractQuery.newBuilder().setSearch(search).build())
        .getContractsList();
  }

  private static List<NamedCsvRecord> movements(String party, StatementQuery.Builder query) {
    return statement(party, query).stream()
        .filter(row -> !row.getField("change").isEmpty())
        .toList();
  }

  private static List<NamedCsvRecord> with(List<NamedCsvRecord> rows, String column, String value) {
    return rows.stream().filter(row -> row.getField(column).equals(value)).toList();
  }

  private static long sum(List<NamedCsvRecord> rows, String column) {
    return rows.stream().mapToLong(row -> cents(row, column)).sum();
  }
}
