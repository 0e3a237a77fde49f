package org.keelrow.drill.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.ChannelPage;
import org.keelrow.api.v1.ContractPage;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.LeasePage;
import org.keelrow.api.v1.OpenContract;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.drill.load.Opening;
import org.keelrow.drill.local.LocalNetwork;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.run.Call;
import org.keelrow.drill.run.Contract;
import org.keelrow.drill.run.Requests;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Share;
import org.keelrow.drill.run.Threads;
import org.keelrow.drill.scenario.ScenarioFile;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Verdict;

/**
 * A real network does some honest trading. Each test then falsifies one thing that the audit reads.
 */
class PlantedErrorsTest {
  private static final String SCENARIO =
      """
      [ledger]
      block_ms = 100
      window_blocks = 600

      [network]
      hubs = 6
      traders = 4
      interest_ppm = 190000

      [book]
      contracts = 6
      collateral = [5000000000, 10000000000]

      [[phase]]
      name = "unused"
      """;

  private static LocalNetwork network;
  private static Threads threads;
  private static Run run;
  private static Evidence evidence;
  private static Contract marked;
  private static Contract settled;
  private static long firstMark;

  @BeforeAll
  static void trade(@TempDir Path folder) {
    Market market = new Market(ScenarioFile.parse(SCENARIO, "planted", 1));
    network = new LocalNetwork(market, folder, 2);
    threads = new Threads();
    network.awaitReady();
    run = new Run(market, Share.ALL, network.access(), threads, _ -> {});
    evidence = new Audit(run, List.of()).evidence();
    run.start();
    new Opening(run).open();
    marked = run.live().get(0);
    settled = run.live().get(1);
    firstMark = marked.deal().price() + 1;
    confirm(marked, Requests.mark(marked.id(), firstMark));
    long height = run.chain().height();
    Threads.await(run.patience(), () -> run.chain().height() > height + 2);
    confirm(settled, Requests.settle(settled.id(), 12_345));
    // This waits for the settled contract's lease to be paid out.
    assertThat(
            audit(new Tampering<>(Result.class, UnaryOperator.identity()))
                .path("violations")
                .asInt())
        .isZero();
  }

  @AfterAll
  static void stop() {
    threads.close();
    network.close();
  }

  @Test
  void anEndedContractMayBeDeletedOnlyOnceItIsOld() {
    assertThat(auditWithout(settled, 0).path("violations").asInt(-1)).isZero();
    long retention = run.genesis().params().retention();
    assertThat(auditWithout(settled, retention).path("confirmed_lost").asInt()).isEqualTo(1);
  }

  @Test
  void aLiveContractMayNeverBeDeleted() {
    assertThat(auditWithout(marked, 0).path("confirmed_lost").asInt()).isEqualTo(1);
  }

  /** The drill has copied every record, and then no node lists this contract or its leases. */
  private static JsonNode auditWithout(Contract gone, long retention) {
    OldRecords old = new OldRecords(evidence, retention);
    old.copy(new Exports(party -> run.client(party).calls(), run.patience()));
    String id = gone.id().toString();
    UnaryOperator<Object> deletion =
        reply ->
            switch (reply) {
              case ContractPage page ->
                  page.toBuilder()
                      .clearContracts()
                      .addAllContracts(
                          page.getContractsList().stream()
                              .filter(one -> !one.getId().equals(id))
                              .toList())
                      .build();
              case LeasePage page ->
                  page.toBuilder()
                      .clearLeases()
                      .addAllLeases(
                          page.getLeasesList().stream()
                              .filter(one -> !one.getContract().equals(id))
                              .toList())
                      .build();
              default -> reply;
            };
    return audit(_ -> true, new Tampering<>(Object.class, deletion), old);
  }

  @Test
  void aHubIsPaidOneCentTooLittle() {
    int hub = settled.deal().hubs().getFirst();
    int channel = channelOf(hub, settled.deal().first());
    JsonNode audit =
        audit(
            party -> party == hub,
            new Tampering<>(
                EventPage.class,
                page -> {
                  EventPage.Builder changed = page.toBuilder();
                  changed.getEventsBuilderList().stream()
                      .filter(
                          event ->
                              event.getKind() == PartyEvent.Kind.UNLOCKED
                                  && event.getChannel() == channel)
                      .forEach(event -> event.setChange(event.getChange() - 1));
                  return changed.build();
                }));
    assertThat(audit.path("honest_hub_loss").asInt()).isEqualTo(1);
  }

  @Test
  void everyoneSignsForOneCentTooMuchInterest() {
    JsonNode audit =
        audit(
            closing(
                closed -> {
                  List<Long> interest = new ArrayList<>(closed.interest());
                  assertThat(interest).allMatch(cents -> cents > 0);
                  interest.set(0, interest.getFirst() + 1);
                  return new LeaseVersion.Closed(closed.leftShare(), closed.asOf(), interest);
                }));
    assertThat(audit.path("examples").toString()).contains("its hubs are given");
  }

  @Test
  void aLeaseClosesOneCentOffTheSettlement() {
    JsonNode audit =
        audit(
            closing(
                closed ->
                    new LeaseVersion.Closed(
                        closed.leftShare() + 1, closed.asOf(), closed.interest())));
    assertThat(audit.path("examples").toString())
        .contains("gains 12346 cents, and not one of [12345]");
  }

  @Test
  void aChannelHasOneCentTooLittle() {
    JsonNode audit =
        audit(
            party -> party == marked.deal().first(),
            new Tampering<>(
                ChannelPage.class,
                page ->
                    page.toBuilder()
                        .setChannels(
                            0,
                            page.getChannels(0).toBuilder()
                                .setFree(page.getChannels(0).getFree() - 1))
                        .build()));
    assertThat(audit.path("honest_trader_loss").asInt()).isEqualTo(1);
  }

  @Test
  void theLedgerLosesOneCent() {
    changeBalance(-1);
    JsonNode audit = audit(new Tampering<>(Result.class, UnaryOperator.identity()));
    changeBalance(1);
    assertThat(audit.path("money_drift").asInt()).isEqualTo(1);
    assertThat(audit.path("honest_hub_loss").asInt()).isEqualTo(1);
  }

  /** Each audit sends the contract a further update, so the first mark is by now an old one. */
  @Test
  void aConfirmedUpdateIsDropped() {
    JsonNode audit =
        audit(
            contract(held -> held.getStateBuilder().setVersion(held.getState().getVersion() - 1)));
    assertThat(audit.path("confirmed_lost").asInt()).isEqualTo(1);
  }

  @Test
  void aConfirmedMarkIsReplacedByAnOlderOne() {
    JsonNode audit =
        audit(contract(held -> held.getStateBuilder().getForwardBuilder().setMark(firstMark)));
    assertThat(audit.path("confirmed_lost").asInt()).isEqualTo(1);
  }

  @Test
  void aRequestThatFailedMayNotTakeEffectEvenAfterAnOutage() {
    RequestRecord requests =
        new RequestRecord(evidence.ledger(), new Findings(_ -> {}), (_, _, _) -> true);
    Result.Builder opened =
        Result.newBuilder().setOutcome(Result.Outcome.DONE).setId(marked.id().toString());
    tell(requests, Request.newBuilder().setOpen(OpenContract.getDefaultInstance()), opened);
    Result.Builder failed = Result.newBuilder().setOutcome(Result.Outcome.FAILED);
    tell(requests, Requests.mark(marked.id(), 7), failed.setCode(ErrorCode.EXPIRED));
    tell(requests, Requests.settle(marked.id(), 8), failed.setCode(ErrorCode.CONTRACT_ENDED));
    tell(requests, Requests.mark(marked.id(), 9), failed.setCode(ErrorCode.TOO_OLD));

    Promise promise = Objects.requireNonNull(requests.promise(marked.id()));
    assertThat(promise.possibleMarks(false)).contains(9L).doesNotContain(7L);
    assertThat(promise.gainsInDoubt()).isEmpty();
  }

  @Test
  void aFreezeMayLeaveOutOnlyACheatsLastStepAndOnlyIfTheOtherEndWasDown() {
    Misconduct cheating = new Misconduct();
    cheating.cheats(marked.deal().first());
    for (int down : List.of(marked.deal().first(), marked.deal().second())) {
      RequestRecord requests =
          new RequestRecord(
              evidence.ledger(), new Findings(_ -> {}), (party, _, _) -> party == down);
      Result.Builder done =
          Result.newBuilder().setOutcome(Result.Outcome.DONE).setId(marked.id().toString());
      tell(
          requests,
          Request.newBuilder().setOpen(OpenContract.getDefaultInstance()),
          done.setNumber(1));
      tell(requests, Requests.mark(marked.id(), 7), done.setNumber(3));
      tell(requests, Requests.mark(marked.id(), 8), done.setNumber(5));

      Promise promise = Objects.requireNonNull(requests.promise(marked.id()));
      assertThat(requests.cheatUndidItsOwnStep(promise, 3, cheating))
          .isEqualTo(down == marked.deal().second());
      assertThat(requests.cheatUndidItsOwnStep(promise, 1, cheating)).isFalse();
      assertThat(requests.cheatUndidItsOwnStep(promise, 3, new Misconduct())).isFalse();
    }
  }

  @Test
  void anOutageJustAfterTheTimeToShowExcusesNeitherALostOpenNorALostMark() {
    Misconduct cheating = new Misconduct();
    cheating.cheats(marked.deal().first());
    long downAt = RequestRecord.TIME_TO_SHOW.toNanos() + 1;
    RequestRecord requests =
        new RequestRecord(evidence.ledger(), new Findings(_ -> {}), (_, _, to) -> to >= downAt);
    Result.Builder done =
        Result.newBuilder().setOutcome(Result.Outcome.DONE).setId(marked.id().toString());
    var open = Request.newBuilder().setOpen(OpenContract.getDefaultInstance());
    tell(requests, open, done.setNumber(1));
    Promise promise = Objects.requireNonNull(requests.promise(marked.id()));
    assertThat(requests.cheatUndidItsOwnStep(promise, 0, cheating)).isFalse();

    tell(requests, Requests.mark(marked.id(), 7), done.setNumber(3));
    assertThat(requests.cheatUndidItsOwnStep(promise, 1, cheating)).isFalse();
  }

  @Test
  void aThawMayNotLeaveOutAConfirmedVersion() {
    assertThat(violationsAfterAThawFrom(3)).isEmpty();
    assertThat(violationsAfterAThawFrom(2)).containsExactly(marked.id());
  }

  /** Version 3 is confirmed before the thaw, and another version after it. */
  private static Set<Object> violationsAfterAThawFrom(long stood) {
    var floor = new ContractVersion(marked.id(), 64, stood, Hash.ZERO, false, 0, Blob.EMPTY);
    var thawed =
        new Status.Contract(
            marked.id(),
            marked.deal().first(),
            marked.deal().second(),
            floor,
            null,
            1,
            false,
            true);
    LedgerRecord ledger = new LedgerRecord(run.market().roster());
    ledger.onBlock(new Block(2, true, List.of(), List.of(thawed)), 0);
    Findings findings = new Findings(_ -> {});
    RequestRecord requests = new RequestRecord(ledger, findings, (_, _, _) -> true);
    Result.Builder done =
        Result.newBuilder().setOutcome(Result.Outcome.DONE).setId(marked.id().toString());
    tell(
        requests,
        Request.newBuilder().setOpen(OpenContract.getDefaultInstance()),
        done.setNumber(1));
    tell(requests, Requests.mark(marked.id(), 7), done.setNumber(3));
    tell(requests, Requests.mark(marked.id(), 8), done.setNumber(65));
    return findings.subjects(Finding.Kind.STALE_WON);
  }

  @Test
  void aLeaseThatAReplyNamedCountsAsNamedWhateverTheEndsNowShow() {
    Exports exports = new Exports(party -> run.client(party).calls(), run.patience());
    LeaseBook book = new LeaseBook(run.genesis(), evidence.ledger(), exports);
    book.read(marked.deal().first());

    assertThat(book.all())
        .filteredOn(lease -> lease.terms().contract().equals(marked.id()))
        .anyMatch(new ContractCheck(evidence, _ -> {})::isNamed);
  }

  private static void tell(RequestRecord requests, Request.Builder request, Result.Builder result) {
    Call call = new Call(marked.deal().first(), request.build(), marked.deal(), 0);
    requests.onSent(call);
    requests.onResult(call, result.build(), 0);
  }

  @Test
  void aContractEndsThoughNobodyClosedIt() {
    JsonNode audit =
        audit(contract(held -> held.setPhase(org.keelrow.api.v1.Contract.Phase.ENDED)));
    assertThat(audit.path("contracts_killed").asInt()).isEqualTo(1);
  }

  @Test
  void aWriteOffIsExcusedOnlyAtACheatWhoseChannelIsEmpty() {
    int end = settled.deal().first();
    int hub = settled.deal().hubs().getFirst();
    for (int honest : List.of(end, hub)) {
      int cheat = end + hub - honest;
      assertThat(lossesByAWriteOff(honest, cheat, 0)).singleElement().matches(cents -> cents > 0);
      assertThat(lossesByAWriteOff(cheat, cheat, 0)).isEmpty();
      assertThat(lossesByAWriteOff(cheat, cheat, 1)).hasSize(1);
    }
  }

  /** The hub has no proxy left for the settled contract, and has one for the marked. */
  @Test
  void orWhoseHonestNeighbourLacksTheProxyOfATornOpen() {
    int end = settled.deal().first();
    int hub = settled.deal().hubs().getFirst();
    assertThat(lossesByAWriteOff(settled, end, List.of(end), 1, true, 0)).isEmpty();
    assertThat(lossesByAWriteOff(settled, end, List.of(end), 1, true, 1)).hasSize(1);
    assertThat(lossesByAWriteOff(settled, end, List.of(), 1, true, 0)).hasSize(1);
    assertThat(lossesByAWriteOff(settled, end, List.of(end, hub), 1, true, 0)).hasSize(1);
    int other = marked.deal().first();
    assertThat(lossesByAWriteOff(marked, other, List.of(other), 1, true, 0)).hasSize(1);
  }

  private static List<Long> lossesByAWriteOff(int party, int cheat, long holds) {
    return lossesByAWriteOff(settled, party, List.of(cheat), holds, false, 0);
  }

  /**
   * The contract's first channel has closed at version 0, and the party has written off its proxy
   * there. Returns what the audit says that proxy has cost it.
   *
   * @param torn whether the first end's papers say that the lease never armed
   * @param tooMuch how much more than its stake the party says came back
   */
  private static List<Long> lossesByAWriteOff(
      Contract contract, int party, List<Integer> cheats, long holds, boolean torn, long tooMuch) {
    Exports exports = new Exports(anyone -> run.client(anyone).calls(), run.patience());
    int id = channelOf(contract.deal().hubs().getFirst(), contract.deal().first());
    Status.Channel open = evidence.ledger().channel(id);
    List<Status> statuses = new ArrayList<>(evidence.ledger().channels());
    statuses.add(evidence.ledger().balance(party));
    statuses.add(
        new Status.Channel(
            id,
            open.first(),
            open.second(),
            0,
            open.deposited(),
            Amounts.NONE,
            holds,
            0,
            null,
            true,
            0,
            Amounts.NONE));
    LedgerRecord ledger = new LedgerRecord(run.market().roster());
    ledger.onBlock(new Block(evidence.ledger().height(), true, List.of(), statuses), 0);
    Misconduct misconduct = new Misconduct();
    cheats.forEach(misconduct::cheats);

    LeaseBook book = new LeaseBook(run.genesis(), ledger, exports);
    IntStream.range(run.market().roster().hubs(), run.market().roster().parties())
        .forEach(book::read);
    LeasePapers lease =
        book.all().stream()
            .filter(papers -> papers.terms().contract().equals(contract.id()))
            .findAny()
            .orElseThrow();
    if (torn) {
      book.add(new LeasePapers(lease.address(), lease.terms(), null, null, true));
    }
    Statement statement = new Statement();
    exports.events(
        party,
        0,
        event -> {
          if (event.getChannel() != id || !event.getSubject().equals(lease.address().toString())) {
            statement.add(event);
          } else if (event.getKind() == PartyEvent.Kind.LOCKED) {
            statement.add(event);
            statement.add(
                event.toBuilder()
                    .setKind(PartyEvent.Kind.PROXY_PAID)
                    .setChange(0)
                    .setAmount(event.getAmount() + tooMuch)
                    .setText(Event.STALE)
                    .build());
          }
        });
    List<Channel> reported = exports.channels(party);
    Evidence planted =
        new Evidence(
            run.market(),
            run.genesis(),
            evidence.network(),
            ledger,
            evidence.requests(),
            misconduct);
    return new PartyCheck(planted, book, party, statement, Occasion.AFTER_PHASES)
        .check(reported.stream().map(Channel::getId).toList(), reported).stream()
            .filter(found -> found.subject().equals(lease.address()) && found.party() == party)
            .map(Finding::cents)
            .toList();
  }

  @Test
  void anUnjudgedPotThatCameAfterTheDeadlineFundsNothing() {
    assertThat(findingsOnAPot(0, 500)).isEmpty();
    assertThat(findingsOnAPot(1, 500)).singleElement().asString().contains("no version upholds");
    assertThat(findingsOnAPot(0, 499)).singleElement().asString().contains("500 cents in bonds");
  }

  /** A live lease gets a pot so many blocks after its deadline, and its sender has a bond held. */
  private static List<String> findingsOnAPot(int late, long bonded) {
    LedgerRecord ledger = new LedgerRecord(run.market().roster());
    Exports exports = new Exports(party -> run.client(party).calls(), run.patience());
    LeaseBook book = new LeaseBook(run.genesis(), ledger, exports);
    int sender = marked.deal().first();
    book.read(sender);
    LeasePapers lease = book.all().stream().filter(l -> l.closed() == null).findAny().orElseThrow();
    List<Status> statuses = new ArrayList<>();
    for (int party = 0; party < run.market().roster().parties(); party++) {
      statuses.add(new Status.Balance(party, 0, party == sender ? bonded : 0, 0, 0, 0));
    }
    Status.Pot pot = new Status.Pot(0, Objects.requireNonNull(lease.term()).deadline() + late);
    Status.Unjudged bond = new Status.Unjudged(sender, 0, lease.total());
    List<Integer> path = lease.terms().parties();
    statuses.add(
        new Status.Lease(lease.address(), path, null, null, pot, null, null, 0, bond, false));
    ledger.onBlock(new Block(pot.height(), true, List.of(), statuses), 0);
    Evidence planted =
        new Evidence(
            run.market(),
            run.genesis(),
            evidence.network(),
            ledger,
            evidence.requests(),
            new Misconduct());
    List<String> found = new ArrayList<>();
    new PotCheck(planted, book, finding -> found.add(finding.text())).check(Occasion.AFTER_PHASES);
    return found;
  }

  @Test
  void aVoidedTermIsExcusedOnlyIfUnnamedAndItsFirstEndWasDownAtArmByAndAtTheClaim() {
    assertThat(staleWins(false, Set.of(0L, 1L))).isZero();
    assertThat(staleWins(true, Set.of(0L, 1L))).isOne();
    assertThat(staleWins(false, Set.of())).isOne();
    assertThat(staleWins(false, Set.of(0L))).isOne();
    assertThat(staleWins(false, Set.of(1L))).isOne();
  }

  /** A live lease reaches its arm-by at time 0, is claimed at 1, and is voided at 2. */
  private static long staleWins(boolean named, Set<Long> downAt) {
    LedgerRecord ledger = new LedgerRecord(run.market().roster());
    Exports exports = new Exports(party -> run.client(party).calls(), run.patience());
    LeaseBook book = new LeaseBook(run.genesis(), ledger, exports);
    book.read(marked.deal().first());
    LeasePapers lease = book.all().stream().filter(l -> l.closed() == null).findAny().orElseThrow();
    long armBy = lease.terms().armBy();
    List<Integer> path = lease.terms().parties();
    Status claimed = new Status.Lease(lease.address(), path, null, null, null, null, null, 0);
    Status voided =
        new Status.Lease(lease.address(), path, null, null, null, new Verdict.Voided(), null, 0);
    ledger.onBlock(new Block(armBy, true, List.of(), List.of()), 0);
    ledger.onBlock(new Block(armBy + 1, true, List.of(), List.of(claimed)), 1);
    ledger.onBlock(new Block(armBy + 2, true, List.of(), List.of(voided)), 2);
    RequestRecord requests =
        new RequestRecord(
            ledger,
            new Findings(_ -> {}),
            (party, from, _) -> party == lease.firstEnd() && downAt.contains(from));
    Evidence planted =
        new Evidence(
            run.market(), run.genesis(), evidence.network(), ledger, requests, new Misconduct());
    List<Finding> found = new ArrayList<>();
    new LeaseCheck(planted, book, found::add).checkVerdict(lease, named);
    return found.stream().filter(one -> one.kind() == Finding.Kind.STALE_WON).count();
  }

  private static int channelOf(int one, int other) {
    return run.genesis().channels().stream()
        .map(funded -> Set.of(funded.first(), funded.second()))
        .toList()
        .indexOf(Set.of(one, other));
  }

  private static Tampering<ContractPage> contract(
      Consumer<org.keelrow.api.v1.Contract.Builder> change) {
    return new Tampering<>(
        ContractPage.class,
        page -> {
          ContractPage.Builder changed = page.toBuilder();
          changed.getContractsBuilderList().stream()
              .filter(held -> held.getId().equals(marked.id().toString()))
              .forEach(change);
          return changed.build();
        });
  }

  private static Tampering<LeasePage> closing(UnaryOperator<LeaseVersion.Closed> change) {
    return new Tampering<>(
        LeasePage.class,
        page -> {
          LeasePage.Builder changed = page.toBuilder();
          for (Lease.Builder lease : changed.getLeasesBuilderList()) {
            SignedLease closed =
                Exports.decode(lease.getDocuments().getClosed(), SignedLease::read);
            if (closed != null) {
              lease
                  .getDocumentsBuilder()
                  .setClosed(
                      ByteString.copyFrom(
                          new SignedLease(
                                  change.apply((LeaseVersion.Closed) closed.version()),
                                  closed.signatures())
                              .encode()));
            }
          }
          return changed.build();
        });
  }

  private static void changeBalance(long cents) {
    LedgerRecord ledger = evidence.ledger();
    synchronized (ledger) {
      Status changed = new Status.Balance(0, ledger.balance(0).free() + cents, 0, 0, 0, 0);
      ledger.onBlock(
          new Block(ledger.height(), true, List.of(), List.of(changed)), System.nanoTime());
    }
  }

  private static JsonNode audit(Tampering<?> tampering) {
    return audit(_ -> true, tampering);
  }

  private static JsonNode audit(IntPredicate lying, Tampering<?> tampering) {
    return audit(lying, tampering, new OldRecords(evidence, run.genesis().params().retention()));
  }

  private static JsonNode audit(IntPredicate lying, Tampering<?> tampering, OldRecords old) {
    Exports exports =
        new Exports(
            party ->
                lying.test(party)
                    ? run.client(party).calls().withInterceptors(tampering)
                    : run.client(party).calls(),
            run.patience());
    Findings findings = new Findings(_ -> {});
    new Inspection(run, evidence, exports, old, findings, Occasion.AFTER_PHASES).perform();
    ObjectNode audit = JsonNodeFactory.instance.objectNode();
    findings.report(audit, run.market().roster(), evidence.misconduct());
    return audit;
  }

  private static void confirm(Contract contract, Request.Builder command) {
    Result result = run.execute(contract.deal().first(), command, contract.deal()).join();
    assertThat(result.getOutcome()).isEqualTo(Result.Outcome.DONE);
  }
}
