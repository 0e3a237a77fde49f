package org.keelrow.node.api.commands;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.api.CommandStream;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractAsk;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.LeaseQuery;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartyPolicy;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.TokenId;
import org.keelrow.net.Problem;
import org.keelrow.node.Host;
import org.keelrow.node.Revocable;
import org.keelrow.node.api.ScriptedApiTestBase;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.LotUnit;

@Timeout(60)
class ResultsTest extends ScriptedApiTestBase {
  @Test
  void anUnknownOutcomeIsPendingAndAnOpenHasItsId() {
    Request open = open().setWaitMs(20).build();
    host.script = _ -> null;
    Result elapsed = operator.calls().execute(open);
    ScriptedHost.Submitted first = host.submitted.remove();
    Command.Open command = (Command.Open) first.command();
    first.callback().accept(Reply.Failed.untaken("full", 1000));
    host.script = _ -> new Reply.Failed(Refusal.OVERLOADED, "full");
    Result overloaded = operator.calls().execute(open);
    host.state = Host.State.LOADING;
    Result starting = operator.calls().execute(open);

    assertThat(List.of(elapsed, overloaded, starting))
        .allSatisfy(
            result -> {
              assertThat(result.getOutcome()).isEqualTo(Result.Outcome.PENDING);
              assertThat(result.getId())
                  .isEqualTo(command.terms(ScriptedHost.ALICE, "r").address().toString());
            })
        .extracting(Result::getCode)
        .containsExactly(ErrorCode.NO_ERROR, ErrorCode.OVERLOADED, ErrorCode.NOT_READY);
    assertRefused(
        ErrorCode.NOT_READY,
        () -> operator.calls().listLeases(LeaseQuery.newBuilder().setParty("bob").build()));
  }

  @Test
  void aTryThatHasNoRecordYetIsNotFailedToATokenThatLacksTheRole() {
    var reader = client(token("alice", AccessToken.Role.READ_ONLY).getSecret());
    Request open = open().setWaitMs(20).build();
    assertThat(reader.calls().execute(open).getOutcome()).isEqualTo(Result.Outcome.FAILED);

    host.script = _ -> null;
    assertThat(operator.calls().execute(open).getOutcome()).isEqualTo(Result.Outcome.PENDING);

    Result repeat = reader.calls().execute(open);
    assertThat(repeat.getOutcome()).isEqualTo(Result.Outcome.PENDING);
    assertThat(repeat.getCode()).isEqualTo(ErrorCode.FORBIDDEN);
  }

  @Test
  void theHostCanTellThatAWaitingTrysTokenIsRevoked() throws InterruptedException {
    AccessToken token = token("alice", AccessToken.Role.ADMIN);
    host.script = _ -> null;
    host.submitted.clear();
    var _ = client(token.getSecret()).calls().execute(open().setWaitMs(20).build());
    Revocable waiting = (Revocable) host.submitted.take().callback();
    assertThat(waiting.isRevoked().getAsBoolean()).isFalse();

    var _ = operator.calls().revokeToken(TokenId.newBuilder().setId(token.getId()).build());
    assertThat(waiting.isRevoked().getAsBoolean()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "daily_limit: 999, true",
    "any_price: false, true",
    "lifetime_ms: 1, true",
    "daily_limit: 1001, false",
    "lifetime_ms: 0, false"
  })
  void aWaitingTryIsTurnedAwayOnceItsTokenMayDoLess(String change, boolean turnedAway)
      throws Exception {
    AccessToken.Builder wanted =
        AccessToken.newBuilder().setParty("alice").setRole(AccessToken.Role.TRADING);
    AccessToken token =
        operator.calls().createToken(wanted.setDailyLimit(1000).setAnyPrice(true).build());
    host.script = _ -> null;
    host.submitted.clear();
    var _ = client(token.getSecret()).calls().execute(open().setWaitMs(20).build());
    Revocable waiting = (Revocable) host.submitted.take().callback();

    AccessToken.Builder next = TextFormat.parse(change, AccessToken.class).toBuilder();
    var _ = operator.calls().updateToken(next.setId(token.getId()).build());
    assertThat(waiting.isRevoked().getAsBoolean()).isEqualTo(turnedAway);
  }

  @Test
  void aRefusalReachesAStreamThatHasNoOtherResult() throws Exception {
    host.script = _ -> Reply.Failed.untaken("full", 700);
    Collector stream = new Collector();
    try (CommandStream commands = operator.stream(stream)) {
      commands.send(List.of(mark("bob").build()));
      Result refused = stream.results.take();
      assertThat(refused.getOutcome()).isEqualTo(Result.Outcome.PENDING);
      assertThat(refused.getRetryAfterMs()).isEqualTo(700);
    }
  }

  @Test
  void oldRequestsAreToldToComeBackLaterAndNotTogether() throws Exception {
    host.script = _ -> Reply.Failed.untaken("full", 1000);
    Collector stream = new Collector();
    List<Integer> waits = new ArrayList<>();
    try (CommandStream commands = operator.stream(stream)) {
      for (int i = 0; i < 50; i++) {
        commands.send(List.of(mark("bob").setAgeMs(600_000).build()));
        waits.add(stream.results.take().getRetryAfterMs());
      }
    }
    assertThat(waits).allMatch(ms -> ms >= 7_500 && ms <= 22_500);
    assertThat(Collections.max(waits) - Collections.min(waits)).isGreaterThan(5_000);
  }

  @Test
  void theClientWaitsAsLongAsARefusalSaysAndThenLonger() {
    int[] tries = {0};
    host.script = _ -> ++tries[0] < 3 ? Reply.Failed.untaken("full", 400) : Reply.Done.with(1);
    long began = System.nanoTime();
    assertThat(operator.execute(open().build(), Duration.ofMinutes(1)).getOutcome())
        .isEqualTo(Result.Outcome.DONE);
    assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofMillis(1200));
  }

  @Test
  void aNodeThatMayHaveBeenReplacedAnswersNoQueryAboutAParty() {
    LeaseQuery query = LeaseQuery.newBuilder().setParty("bob").build();
    assertThat(operator.calls().listLeases(query).getLeasesList()).isEmpty();
    host.latest = false;
    assertRefused(ErrorCode.NOT_READY, () -> operator.calls().listLeases(query));
  }

  @Test
  void aRequestWaitsForAnApprovalIfItGivesATimeToWait() {
    int[] tries = {0};
    host.script = _ -> ++tries[0] < 4 ? Reply.Pending.APPROVAL : Reply.Done.with(1);
    assertThat(operator.calls().execute(open().clearWaitMs().build()).getOutcome())
        .isEqualTo(Result.Outcome.PENDING);
    assertThat(operator.calls().execute(open().setWaitMs(30_000).build()).getOutcome())
        .isEqualTo(Result.Outcome.DONE);
    host.script = _ -> Reply.Pending.APPROVAL;
    long began = System.nanoTime();
    assertThat(operator.calls().execute(open().setWaitMs(600).build()).getOutcome())
        .isEqualTo(Result.Outcome.PENDING);
    assertThat(System.nanoTime() - began).isGreaterThan(400_000_000);
  }

  @Test
  void aRefusalThatThePartyDoesNotRememberIsPending() {
    host.script = _ -> new Reply.Failed(Refusal.NOT_READY, "the new lease does not count yet");
    Result result = operator.calls().execute(mark("bob").build());
    assertThat(result.getOutcome()).isEqualTo(Result.Outcome.PENDING);
    assertThat(result.getCode()).isEqualTo(ErrorCode.NOT_READY);
  }

  @Test
  void aMarkThatGivesNoAgeHasItCountedFromItsFirstTry() {
    Request plain = mark("bob").clearAgeMs().build();
    host.height = 100;
    assertThat(operator.calls().execute(plain).getOutcome()).isEqualTo(Result.Outcome.DONE);
    host.height = 700;
    for (Request next :
        List.of(
            plain,
            plain.toBuilder().setRequestId("new").build(),
            plain.toBuilder().setAgeMs(5).build())) {
      assertThat(operator.calls().execute(next).getOutcome()).isEqualTo(Result.Outcome.DONE);
    }
    assertThat(agesOfMarks()).containsExactly(0L, 600L * host.network().params().blockMs(), 0L, 5L);
  }

  @Test
  void theClientDoesNotCallAMarkNewWhoseIdItsCallerChose() {
    for (long height : List.of(100L, 700L)) {
      host.height = height;
      operator.execute(mark("bob").clearAgeMs().build(), Duration.ofSeconds(30));
    }
    assertThat(agesOfMarks()).containsExactly(0L, 600L * host.network().params().blockMs());
  }

  @Test
  void theClientsStreamGivesTheAgeOfADatedId() throws Exception {
    long hourMs = Duration.ofHours(1).toMillis();
    String id = "t" + (System.currentTimeMillis() - hourMs) + "-" + UUID.randomUUID();
    Collector stream = new Collector();
    try (CommandStream commands = operator.stream(stream)) {
      commands.send(List.of(mark("bob").clearAgeMs().setRequestId(id).build()));
    }
    assertThat(stream.end.get()).isEqualTo(ErrorCode.NO_ERROR);
    assertThat(agesOfMarks()).singleElement().matches(ageMs -> ageMs >= hourMs);
  }

  @Test
  void aStreamCountsAMarksAgeFromItsFirstTry() throws Exception {
    for (long height : List.of(100L, 700L)) {
      host.height = height;
      Collector stream = new Collector();
      try (CommandStream commands = operator.stream(stream)) {
        commands.send(List.of(mark("bob").clearAgeMs().build()));
      }
      assertThat(stream.end.get()).isEqualTo(ErrorCode.NO_ERROR);
    }
    assertThat(agesOfMarks()).containsExactly(0L, 600L * host.network().params().blockMs());
  }

  private List<Long> agesOfMarks() {
    return host.submitted.stream()
        .map(ScriptedHost.Submitted::command)
        .filter(Command.Update.class::isInstance)
        .map(update -> ((Command.Update) update).ageMs())
        .toList();
  }

  @Test
  void theClientRepeatsAPendingRequestUnderOneId() {
    host.script =
        _ -> host.submitted.size() < 3 ? new Reply.Pending("approval") : Reply.Done.with(4);
    Result result = operator.execute(mark("bob").clearRequestId().build(), Duration.ofSeconds(30));
    assertThat(result.getNumber()).isEqualTo(4);
    assertThat(host.submitted.stream().map(ScriptedHost.Submitted::requestId).distinct())
        .hasSize(1);
  }

  @Test
  void aStreamAnswersEveryRequestOnceHoweverMuchItCarries() throws Exception {
    Collector stream = new Collector();
    int count = 150_000;
    try (CommandStream commands = operator.stream(stream)) {
      commands.send(
          IntStream.range(0, count).mapToObj(i -> mark(i % 3 + "").setTag(i).build()).toList());
    }
    assertThat(stream.end.get()).isEqualTo(ErrorCode.NO_ERROR);
    assertThat(stream.results.stream().mapToLong(Result::getTag).sorted().toArray())
        .isEqualTo(LongStream.range(0, count).toArray());
    assertThat(stream.results)
        .allMatch(one -> (one.getOutcome() == Result.Outcome.DONE) == (one.getTag() % 3 != 2));
  }

  @Test
  void aStreamSaysPendingWhenAWaitElapsesAndDropsTheLateReply() throws Exception {
    host.script = _ -> null;
    Collector stream = new Collector();
    try (CommandStream commands = operator.stream(stream)) {
      commands.send(
          List.of(mark("bob").setTag(1).build(), mark("bob").setTag(2).setWaitMs(1).build()));
      Result elapsed = stream.results.take();
      assertThat(elapsed.getTag()).isEqualTo(2);
      assertThat(elapsed.getOutcome()).isEqualTo(Result.Outcome.PENDING);
    }
    host.submitted.forEach(one -> one.callback().accept(Reply.Done.with(9)));
    assertThat(stream.end.get()).isEqualTo(ErrorCode.NO_ERROR);
    assertThat(stream.results).extracting(Result::getTag).containsExactly(1L);
  }

  @Test
  void aChangeOfPolicyKeepsWhatItDoesNotName() {
    PartyPolicy change = PartyPolicy.newBuilder().setRenew(false).setBudget(0).build();
    operator.calls().execute(mark("bob").setSetPolicy(change).build());
    Policy.Lending was = Policy.DEFAULT.lending();
    assertThat(((Command.SetPolicy) List.copyOf(host.submitted).getLast().command()).policy())
        .isEqualTo(
            new Policy(
                Policy.DEFAULT.trading(),
                new Policy.Lending(
                    false, false, 0, was.neighbourCap(), was.caps(), was.unarmedCap()),
                Policy.DEFAULT.rebalancing()));
  }

  @Test
  void aRequestThatNamesAnUnknownPartyFailsAtItsOwnSoThatItStaysFailed() {
    Request.Builder request = mark("bob");
    request.getTransferBuilder().setTo("nobody").setAmount(1);
    assertThat(operator.calls().execute(request.build()).getCode()).isEqualTo(ErrorCode.NOT_FOUND);
    operator.calls().execute(request.setWaitMs(9000).setTag(1).build());
    assertThat(host.submitted.remove().command())
        .isInstanceOf(Command.Refuse.class)
        .isEqualTo(host.submitted.remove().command());
  }

  @Test
  void theSchemaNamesEveryValueOfTheProtocolsEnums() {
    assertThat(names(ErrorCode.values())).containsAll(names(Refusal.values()));
    assertThat(names(PartyEvent.Kind.values())).containsAll(names(Event.Kind.values()));
    assertThat(names(Contract.Phase.values())).containsAll(names(ContractView.Phase.values()));
    assertThat(names(Lease.Stage.values())).containsAll(names(LeaseView.Stage.values()));
    assertThat(names(ContractAsk.Stage.values())).containsAll(names(Ask.Stage.values()));
    assertThat(names(ContractAsk.Kind.values())).containsAll(names(Step.Kind.values()));
    assertThat(names(Forward.Unit.values())).containsAll(names(LotUnit.values()));
  }

  @Test
  void theAlertRulesUseOnlyMetricsThatExist() throws Exception {
    host.problems().raise(Problem.warning("for_the_test", "has a problem to report"));
    String scrape = http("/metrics", host.operatorToken(), null).body();
    host.problems().clear("for_the_test");
    assertThat(scrape)
        .contains("keelrow_signatures_made_total 7.0", "keelrow_fee_shortfall_cents 60.0");
    assertThat(http("/metrics", token("bob", AccessToken.Role.READ_ONLY).getSecret(), null).body())
        .contains("keelrow_fee_shortfall_cents 30.0");
    List<String> used =
        Pattern.compile("keelrow_\\w+")
            .matcher(Files.readString(Path.of("../docs/alerts.yml")))
            .results()
            .map(MatchResult::group)
            .toList();
    assertThat(used)
        .isNotEmpty()
        .allMatch(name -> scrape.contains("\n" + name + " ") || scrape.contains("\n" + name + "{"));
  }

  @Test
  void theSchemasDocsAreServed() throws Exception {
    assertThat(http("/docs/specification.json", "", null).body())
        .contains("ExecuteStream", "Every locked cent");
  }

  @Test
  void theConsoleIsServedFromTheClassPathAndMayLoadNothingFromOutside() throws Exception {
    var page = http("/console/", "", null);
    assertThat(page.body()).contains("<title>Keelrow</title>");
    assertThat(page.headers().firstValue("Content-Security-Policy").orElseThrow())
        .startsWith("default-src 'self'");
  }

  @Test
  void aRowSaysIfTheMoneyMayHaveMovedEarlier() throws Exception {
    Event.Kind kind = Event.Kind.LEDGER_BALANCE;
    host.events =
        List.of(
            new Event(1, 1, kind, Hash.ZERO, Event.LEDGER, 5, 0, 5, "", null, true),
            new Event(2, 1, kind, Hash.ZERO, Event.LEDGER, 5, 0, 10, ""));
    List<String> lines =
        http("/statement.csv?party=alice", host.operatorToken(), null).body().lines().toList();
    assertThat(lines.getFirst()).endsWith(",or_earlier");
    assertThat(lines)
        .filteredOn(line -> line.contains("LEDGER_BALANCE"))
        .map(line -> line.substring(line.lastIndexOf(',') + 1))
        .containsExactly("yes", "");
  }

  @Test
  void aRowStandsForWhatWrongClocksDatedOnOtherDays() throws Exception {
    // A step back of under a minute is not corrected.
    long early = Instant.parse("2030-01-10T00:00:10Z").toEpochMilli();
    host.directory().times().add(new Status.Time(1, early));
    host.directory().times().add(new Status.Time(2, early - Duration.ofSeconds(30).toMillis()));
    host.directory().times().add(new Status.Time(4, early + 6000));
    host.events =
        LongStream.rangeClosed(1, 4)
            .mapToObj(
                n ->
                    new Event(
                        n, n, Event.Kind.LEDGER_BALANCE, Hash.ZERO, Event.LEDGER, n, 0, 0, ""))
            .toList();
    String csv =
        http("/statement.csv?party=alice&from=2030-01-10", host.operatorToken(), null).body();
    assertThat(csv.lines().skip(1).map(line -> line.split(",", -1)))
        .allMatch(cells -> cells.length == 21)
        .map(cells -> String.join(",", cells[5], cells[7], cells[9]))
        .containsExactly(
            "OPENING_BALANCE,,0.00",
            "LEDGER_BALANCE,0.01,0.01",
            "OTHER_DAYS,0.05,0.06",
            "LEDGER_BALANCE,0.04,0.10",
            "CLOSING_BALANCE,,0.10");
  }

  @Test
  void aStatementKeepsAStrangersTextFromRunningInASpreadsheet() throws Exception {
    Event event =
        new Event(1, 1, Event.Kind.CHANNEL_CLOSED, Hash.ZERO, 0, -5, 0, 0, " =CMD(\"a,b\")\n");
    host.events = List.of(event);
    assertThat(http("/statement.csv?party=alice", host.operatorToken(), null).body().lines())
        .anyMatch(line -> line.contains(",-0.05,0.00,-0.05,\"' =CMD(\"\"a,b\"\") \""))
        .last()
        .isEqualTo("1,,,channel 0,,CLOSING_BALANCE,,,,-0.05,,,,,,,,,,,");
  }

  @Test
  void aLongStatementHasEveryLineInOrderWithItsRunningBalance() throws Exception {
    int count = 30_001;
    host.events =
        LongStream.rangeClosed(1, count)
            .mapToObj(
                n ->
                    new Event(
                        n, n, Event.Kind.LOCKED, Hash.of(new byte[1]), (int) (n % 2), -n, 0, 0, ""))
            .toList();
    List<String> lines =
        http("/statement.csv?party=alice&after=9000", host.operatorToken(), null)
            .body()
            .lines()
            .filter(line -> line.contains("LOCKED"))
            .toList();
    assertThat(lines).hasSize(count - 9000);
    long[] balances = new long[2];
    for (int n = 1; n <= count; n++) {
      balances[n % 2] -= n;
      if (n > 9000) {
        assertThat(lines.get(n - 9001))
            .startsWith(n + "," + n + ",")
            .contains(
                "%s,%s,0.00,%s,,"
                    .formatted(
                        Hash.of(new byte[1]),
                        BigDecimal.valueOf(-n, 2),
                        BigDecimal.valueOf(balances[n % 2], 2)));
      }
    }
  }

  private static List<String> names(Enum<?>[] values) {
    return Stream.of(values).map(Enum::name).toList();
  }
}
