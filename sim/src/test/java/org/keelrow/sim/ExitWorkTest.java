package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.message.Objection;
import org.keelrow.protocol.message.Proposal;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.party.Party;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** What the four live parties do for each lease when the middle one of three hubs dies. */
class ExitWorkTest {
  private static final int PAIRS = 20;
  private static final int TRADERS = 2 * PAIRS;
  private static final int LEFT_HUB = TRADERS;
  private static final int DEAD_HUB = TRADERS + 1;
  private static final int RIGHT_HUB = TRADERS + 2;
  private static final int LEASES = 20 * PAIRS;
  private static final String SMALL_BOOK = "small-book";
  private static final List<Integer> LIVE =
      IntStream.rangeClosed(0, RIGHT_HUB).filter(party -> party != DEAD_HUB).boxed().toList();

  private final BareParties parties =
      new BareParties(TRADERS, 3, Stamps::keyOf, _ -> Stamps.SCHEME);
  private final Map<String, Double> work = new TreeMap<>();
  private final List<Hash> contracts = new ArrayList<>();
  private int book;

  @BeforeEach
  void openTheBook(TestInfo test) {
    book = test.getTags().contains(SMALL_BOOK) ? 4 * PAIRS : LEASES;
    openFromEachEvenTraderToTheNext(book, LEFT_HUB, DEAD_HUB, RIGHT_HUB);
    run(parties.network.params().window() / 2 + 1);
  }

  private void openFromEachEvenTraderToTheNext(int count, Integer... hubs) {
    openInEachPair(0, count, hubs);
  }

  private void openInEachPair(int from, int count, Integer... hubs) {
    Blob terms = new BalanceTerms(new Amounts(100_00, 100_00), 1_000_000).toBlob();
    Route route = Route.via(List.of(hubs));
    int all = contracts.size() + count;
    for (int i = contracts.size(); i < all; i++) {
      int first = 2 * (i % PAIRS) + from;
      Command.Open open = new Command.Open(first ^ 1, BalanceRules.NAME, terms, "", route);
      parties.get(first).party().onCommand(i, "open-" + i, open);
      contracts.add(open.terms(first, "open-" + i).address());
    }
    parties.settle();
    assertThat(parties.done).isEqualTo(all);
  }

  @Test
  void noPartyWritesItAndEachChannelTakesOneVersion() {
    run(2 * parties.network.params().window());
    long reads = reads();
    parties.watcher = this::count;
    closeChannelsOfTheDeadHub();
    run(8);
    add("reads", reads() - reads);

    assertThat(work).doesNotContainKey("LEASE writes");
    assertThat(work.get("reads")).as("once each, and at a claim").isLessThan(6.1 * LEASES);
    assertThat(work.get("bytes")).as("%s", work).isLessThan(900.0 * LEASES);
    assertThat(work.get("versions")).isEqualTo(TRADERS);
    assertRepaidWithOneEventEach();
  }

  @Test
  void theEndsOfAYoungLeaseReadItsContractOnce() {
    closeChannelsOfTheDeadHub();
    long before = reads();
    run(1);

    assertThat((double) (reads() - before) / LEASES)
        .as("four leases, and the two records of each end's contract")
        .isLessThan(8.1);
    assertRepaidWithOneEventEach();
  }

  @Test
  void aLeaseGoesFastFromHalfAWindowAfterItsOpen() {
    closeChannelsOfTheDeadHub();
    run(1);
    assertThat(leases(LEFT_HUB))
        .hasSize(LEASES)
        .allMatch(lease -> lease.status() != null && lease.status().unjudged() != null);
    assertRepaidWithOneEventEach();
  }

  @Test
  void aCrowdOfYoungerLeasesWaitsForTheClaimAndThenGoesFast() {
    List<Item> sent = closeWithYoungLeases(LEASES);
    run(2);

    assertThat(sent).filteredOn(Item.HandOff.class::isInstance).hasSizeBetween(1, 8 + LEASES / 4);
    assertThat(leases(LEFT_HUB)).hasSize(2 * LEASES).allMatch(lease -> lease.status() != null);
  }

  @Test
  void theyWaitOnlyUntilTheyAreOldEnoughIfTheClaimIsLate() {
    parties.ledgerIsFull = true;
    List<Item> sent = closeWithYoungLeases(LEASES);
    run(parties.network.params().window() / 2 + 1);

    assertThat(sent.stream().filter(item -> !(item instanceof Item.ClaimChannel)).distinct())
        .hasSizeGreaterThanOrEqualTo(2 * LEASES);
  }

  @Test
  void aFewYoungLeasesDoNotWait() {
    openFromEachEvenTraderToTheNext(LEASES, LEFT_HUB, DEAD_HUB, RIGHT_HUB);
    run(parties.network.params().window() / 2 + 1);

    assertThat(closeWithYoungLeases(PAIRS))
        .filteredOn(Item.HandOff.class::isInstance)
        .hasSize(PAIRS);
  }

  /** The list gets all that is submitted from now on. */
  private List<Item> closeWithYoungLeases(int count) {
    openFromEachEvenTraderToTheNext(count, LEFT_HUB, DEAD_HUB, RIGHT_HUB);
    List<Item> sent = new ArrayList<>();
    parties.watcher = effects -> sent.addAll(itemsIn(effects));
    closeChannelsOfTheDeadHub();
    return sent;
  }

  @Test
  void anUnwrittenLeaseLooksAsTheLedgerHasItAfterARestartAndAfterItsSlotIsTakenAgain() {
    closeChannelsOfTheDeadHub();
    run(1);
    List<List<LeaseView>> repaid = LIVE.stream().map(this::leases).toList();
    assertThat(repaid.stream().flatMap(List::stream))
        .allMatch(lease -> parties.status(lease.address()).equals(lease.status()));

    openFromEachEvenTraderToTheNext(LEASES / 2, LEFT_HUB, RIGHT_HUB);
    LIVE.forEach(parties::restart);
    run(1);
    for (int i = 0; i < LIVE.size(); i++) {
      List<LeaseView> now = leases(LIVE.get(i));
      assertThat(now).containsAll(repaid.get(i));
      assertThat(now)
          .filteredOn(lease -> lease.stage() == LeaseView.Stage.ACTIVE)
          .hasSize(repaid.get(i).size() / 2);
    }
    assertThat(events(LEFT_HUB, Event.Kind.HANDED_OFF)).isEqualTo(LEASES);

    int done = parties.done;
    Command.Settle settle = new Command.Settle(contracts.getLast(), 5L);
    parties.get(TRADERS - 2).party().onCommand(0, "settle", settle);
    run(1);
    assertThat(parties.done).isEqualTo(done + 1);
    assertThat(channel(LEFT_HUB, TRADERS - 2).proxies()).isEqualTo(LEASES / PAIRS / 2 - 1);
  }

  @Test
  void theClaimOnItsPotWritesEachLeaseAndEmptiesTheChannelsList() {
    closeChannelsOfTheDeadHub();
    run(1);
    int withRemovals = channelRecord(0, LEFT_HUB).length;
    parties.watcher = this::count;
    run(parties.network.params().window() + 15);

    assertThat(work.get("LEASE writes")).isGreaterThanOrEqualTo(4.0 * LEASES);
    assertThat(withRemovals - channelRecord(0, LEFT_HUB).length).isEqualTo(5 * LEASES / PAIRS);
    assertRepaidWithOneEventEach();
  }

  @Test
  void aViewStaysRightIfTheLeaseIsWrittenBetweenItsReads() {
    closeChannelsOfTheDeadHub();
    run(1);
    Hash address = leases(0).getFirst().address();
    Store disk = parties.get(0).disk();
    Store overtaken =
        new Store() {
          private boolean first = true;

          @Override
          public byte @Nullable [] get(byte[] key) {
            byte[] value = disk.get(key);
            run(first ? parties.network.params().window() + 15 : 0);
            first = false;
            return value;
          }

          @Override
          public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
            disk.scan(prefix, from, visitor);
          }
        };
    assertThat(new Views(0, parties.network, overtaken).lease(address))
        .isEqualTo(views(0).lease(address));
  }

  @Test
  void handOffsLeaveInOrderOfTheirSmallestChannel() {
    List<Item> sent = new ArrayList<>();
    parties.watcher =
        effects -> effects.submissions().forEach(tx -> sent.addAll(((Tx) tx).items()));
    closeChannelsOfTheDeadHub();

    Directory directory = parties.get(LEFT_HUB).directory();
    List<Long> sizes =
        sent.stream()
            .filter(Item.ShortHandOff.class::isInstance)
            .map(item -> ((Item.ShortHandOff) item).channels())
            .map(
                ids ->
                    Math.min(
                        requireNonNull(directory.channel(ids.getFirst())).holds(),
                        requireNonNull(directory.channel(ids.getLast())).holds()))
            .toList();
    assertThat(sizes).hasSize(LEASES).isSorted();
    assertThat(sizes.getFirst()).isLessThan(sizes.getLast());
  }

  @Test
  void aHubSendsAllItsHandOffsBeforeItTakesInStatuses() {
    closeChannel(LEFT_HUB);
    parties.flush(LEFT_HUB);
    Party hub = parties.get(LEFT_HUB).party();
    List<Integer> path = List.of(0, LEFT_HUB, 1);
    List<Status> others = new ArrayList<>();
    for (int i = 0; i < 10_000; i++) {
      Hash address = new Hash(1, 0, 0, i);
      others.add(new Status.Lease(address, path, null, null, null, new Verdict.Voided(), null, 0));
    }
    hub.onBlock(parties.height() + 1, others);

    while (parties.flush(LEFT_HUB).submissions().isEmpty()) {
      assertThat(hub.isHandingOff()).isTrue();
    }
    assertThat(hub.statusesWaiting()).isEqualTo(others.size());
    assertThat(hub.isHandingOff()).isFalse();
  }

  @Test
  void aHubThatRestartsBetweenTheStatusAndTheRemovalNotesEachHandOffOnce() {
    closeChannelsOfTheDeadHub();
    parties.nextBlock();
    for (int hub : List.of(LEFT_HUB, RIGHT_HUB)) {
      while (parties.get(hub).party().hasWork()) {
        parties.flush(hub);
      }
      assertThat(events(hub, Event.Kind.HANDED_OFF)).as("not saved yet").isZero();
      parties.restart(hub);
    }
    run(8);
    assertRepaidWithOneEventEach();
  }

  @Test
  void aHandOffIsSavedWithinThreeBlocksIfTheNeighbourIsAway() {
    IntStream.range(0, TRADERS).forEach(parties::stop);
    closeChannelsOfTheDeadHub();
    run(1 + 3);
    for (int hub : List.of(LEFT_HUB, RIGHT_HUB)) {
      assertThat(leases(hub))
          .hasSize(LEASES)
          .allMatch(lease -> lease.stage() == LeaseView.Stage.RECOVERING);
    }
    IntStream.range(0, TRADERS).forEach(parties::restart);
    run(8);
    assertRepaidWithOneEventEach();
  }

  @Test
  void leasesThatRunOppositeWaysShareAVersion() {
    openInEachPair(1, LEASES, RIGHT_HUB, DEAD_HUB, LEFT_HUB);
    run(2 * parties.network.params().window());
    parties.watcher = this::count;
    closeChannelsOfTheDeadHub();
    run(1);

    assertThat(events(LEFT_HUB, Event.Kind.UNLOCKED)).isEqualTo(2 * LEASES);
    assertThat(work.get("versions")).isEqualTo(TRADERS);
  }

  @Test
  void manyRemovalsWaitForNoLaterBlock() {
    closeChannelsOfTheDeadHub();
    parties.rush = true;
    run(1);

    assertRepaidWithOneEventEach();
  }

  @Tag(SMALL_BOOK)
  @Test
  void aFewRemovalsThatAreAllOfTheirChannelsWaitForNoLaterBlock() {
    openFromEachEvenTraderToTheNext(2 * PAIRS, LEFT_HUB, RIGHT_HUB);
    closeChannelsOfTheDeadHub();
    parties.rush = true;
    run(1);

    assertThat(events(LEFT_HUB, Event.Kind.UNLOCKED)).isEqualTo(book);
  }

  @Tag(SMALL_BOOK)
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void inARushAFewRemovalsWaitForTheRestOfTheirChannelsAndNoLonger(boolean lastIsFull) {
    leaveWithHalfOfEachChannelStillToCome();
    run(2);

    assertThat(events(LEFT_HUB, Event.Kind.UNLOCKED)).isZero();
    closeChannel(RIGHT_HUB);
    parties.settle();
    parties.watcher = this::count;
    parties.rush = lastIsFull;
    run(1);
    assertThat(work.get("versions")).isEqualTo(TRADERS);
    assertRepaidWithOneEventEach(2 * book);
  }

  @Tag(SMALL_BOOK)
  @Test
  void theyWaitForPotsThatNeverComeOnlyForTwoBlocks() {
    leaveWithHalfOfEachChannelStillToCome();
    run(1);
    parties.get(LEFT_HUB).party().onCommand(0, "", new Command.Summarise(false));
    Summary summary = (Summary) parties.flush(LEFT_HUB).confirmations().getFirst().reply();
    assertThat(summary.height()).as("the totals lack some pots").isLessThan(parties.height());

    run(2);
    assertThat(events(LEFT_HUB, Event.Kind.UNLOCKED)).isEqualTo(book);
  }

  private void leaveWithHalfOfEachChannelStillToCome() {
    openInEachPair(1, book, RIGHT_HUB, DEAD_HUB, LEFT_HUB);
    run(2 * parties.network.params().window());
    parties.stop(DEAD_HUB);
    closeChannel(LEFT_HUB);
    parties.settle();
    parties.rush = true;
  }

  @Test
  void aShelvedLeaseAllowsNoOtherPayout() {
    closeChannelsOfTheDeadHub();
    parties.nextBlock();
    Party hub = parties.get(RIGHT_HUB).party();
    while (hub.hasWork()) {
      parties.flush(RIGHT_HUB);
    }
    Party trader = parties.get(1).party();
    var honest = (ChannelMessage.Propose) trader.flush(true, 0, 32).sends().getFirst().message();
    List<Change> changes = new ArrayList<>(honest.proposal().changes());
    Change due = changes.getFirst();
    Amounts less = requireNonNull(due.pays()).plus(new Amounts(-1, 1));
    changes.set(0, new Change(due.slot(), due.proxy(), less, null));
    var forged =
        new Proposal<>(honest.proposal().version(), changes, honest.proposal().signature());
    hub.onMessage(1, new ChannelMessage.Propose(honest.height(), forged));

    var answer = (ChannelMessage.Refuse) parties.flush(RIGHT_HUB).sends().getFirst().message();
    assertThat(answer.objections()).containsExactly(new Objection(0, Refusal.INVALID));
  }

  @Test
  void aPotThatItsSenderNeverClaimsIsJudgedForTheOthersWhoHaveBeenRepaid() {
    closeChannelsOfTheDeadHub();
    run(1);
    assertRepaidWithOneEventEach();
    parties.stop(LEFT_HUB);
    parties.stop(RIGHT_HUB);
    Margins margins = new Margins(parties.network.params());
    run((int) (2 * margins.patience() + 3 * margins.window()));

    assertThat(leases(0)).allMatch(lease -> parties.status(lease.address()).verdict() != null);
  }

  @Test
  void aRepaymentIsBacklogAtEachStep() {
    closeChannelsOfTheDeadHub();
    parties.nextBlock();
    parties.flush(RIGHT_HUB, 0);
    assertThat(parties.flush(1).sends()).as("its proposal").hasSize(1);

    Party hub = parties.get(RIGHT_HUB).party();
    for (String step : List.of("accept", "show", "count")) {
      assertThat(parties.flush(RIGHT_HUB, 0).writes()).as(step).isEmpty();
      assertThat(hub.hasInput()).as(step).isFalse();
      assertThat(hub.hasLedgerWork()).as(step).isTrue();
      assertThat(parties.flush(RIGHT_HUB).writes()).as(step).isNotEmpty();
    }
    assertThat(channel(RIGHT_HUB, 1).proxies()).isZero();
  }

  @Test
  void aProposalWithMoreRemovalsThanItsChannelHasProxiesIsNotKept() {
    closeChannelsOfTheDeadHub();
    parties.nextBlock();
    Message proposal = parties.flush(1).sends().getFirst().message();
    parties.settle();

    Party hub = parties.get(RIGHT_HUB).party();
    hub.onMessage(1, proposal);
    parties.flush(RIGHT_HUB, 0);
    assertThat(hub.hasWork()).isFalse();
  }

  @Test
  void aHubThatIsStillBeingRepaidWritesNoLeaseOfASlowerNeighbour() {
    closeChannelsOfTheDeadHub();
    parties.watcher = this::count;
    for (int trader = 0; trader < 8; trader++) {
      parties.nextBlock();
      List<Integer> quick = List.of(trader, LEFT_HUB, RIGHT_HUB);
      while (quick.stream().anyMatch(party -> parties.get(party).party().hasWork())) {
        quick.forEach(parties::flush);
      }
    }
    run(1);

    assertThat(work).doesNotContainKey("LEASE writes");
    assertRepaidWithOneEventEach();
  }

  @Test
  void aPotThatComesAsItsHandOffIsDueAgainCostsNoWrite() {
    closeChannelsOfTheDeadHub();
    parties.rush = true;
    parties.ledgerIsFull = true;
    run(parties.network.params().window() / 3 - 1);
    parties.ledgerIsFull = false;
    parties.watcher = this::count;
    run(2);

    assertThat(work).doesNotContainKey("LEASE writes");
    assertRepaidWithOneEventEach();
  }

  @Test
  void leasesThatAProposalBringsUpEarlyShareTheirOtherChannelsVersion() {
    openFromEachEvenTraderToTheNext(LEASES, LEFT_HUB, RIGHT_HUB, DEAD_HUB);
    run(2 * parties.network.params().window());
    parties.stop(DEAD_HUB);
    for (int hub : List.of(LEFT_HUB, RIGHT_HUB)) {
      closeChannel(hub);
      while (parties.get(hub).party().hasWork()) {
        parties.flush(hub);
      }
      parties.nextBlock();
    }
    IntStream.range(0, TRADERS).forEach(parties::flush);

    assertThat(parties.flush(LEFT_HUB).sends())
        .as("while it takes in the first block")
        .isNotEmpty()
        .allMatch(send -> send.message() instanceof ChannelMessage.Accept);
    parties.settle();
    assertThat(events(LEFT_HUB, Event.Kind.UNLOCKED)).isEqualTo(3 * LEASES);
  }

  @Test
  void anEndNextToTheDeadHubKeepsItsPotsInItsChannelUntilTheyAreJudged() {
    openFromEachEvenTraderToTheNext(LEASES, DEAD_HUB, RIGHT_HUB);
    run(2 * parties.network.params().window());
    parties.stop(DEAD_HUB);
    IntStream.range(0, PAIRS).forEach(pair -> closeChannel(2 * pair));
    closeChannelsOfTheDeadHub();
    parties.watcher = this::count;
    run(1);
    assertThat(work).doesNotContainKey("LEASE writes");

    for (int blocks : List.of(1, 4 * parties.network.params().window())) {
      parties.restart(0);
      run(blocks);
      assertThat(leases(0))
          .hasSize(2 * LEASES / PAIRS)
          .allMatch(lease -> parties.status(lease.address()).equals(lease.status()));
      assertThat(events(0, Event.Kind.HANDED_OFF)).isEqualTo(2 * LEASES / PAIRS);
    }
    assertThat(events(0, Event.Kind.PROXY_PAID)).isEqualTo(LEASES / PAIRS);
  }

  /** If the close completed and the hand-off then landed, the hub would lose its bond. */
  @Test
  void aHubSignsNoCloseWhileAHandOffThatOnlyItsChannelRecordsCouldLand() {
    parties.stop(DEAD_HUB);
    parties.get(0).party().onCommand(0, "settle", new Command.Settle(contracts.getFirst(), 5L));
    parties.settle();
    run(1);
    closeChannel(LEFT_HUB);
    parties.settle();
    parties.restart(LEFT_HUB);
    parties.settle();
    parties.resume(DEAD_HUB);
    parties.settle();

    assertThat(leases(DEAD_HUB))
        .filteredOn(lease -> lease.halfSigned() != null || lease.closed() != null)
        .hasSize(1);
    assertThat(leases(LEFT_HUB))
        .allMatch(lease -> lease.halfSigned() == null && lease.closed() == null);
  }

  private void assertRepaidWithOneEventEach() {
    assertRepaidWithOneEventEach(book);
  }

  private void assertRepaidWithOneEventEach(long all) {
    for (int trader = 0; trader < TRADERS; trader++) {
      assertThat(channel(trader % 2 == 0 ? LEFT_HUB : RIGHT_HUB, trader).proxies()).isZero();
    }
    for (int party : LIVE) {
      long leases = party < TRADERS ? all / PAIRS : all;
      assertThat(events(party, Event.Kind.HANDED_OFF)).isEqualTo(leases);
      assertThat(events(party, Event.Kind.UNLOCKED)).isEqualTo(leases);
    }
  }

  private void run(int blocks) {
    for (int block = 0; block < blocks; block++) {
      parties.nextBlock();
      parties.settle();
    }
  }

  private void closeChannelsOfTheDeadHub() {
    parties.stop(DEAD_HUB);
    closeChannel(LEFT_HUB);
    closeChannel(RIGHT_HUB);
    parties.settle();
  }

  private void closeChannel(int hub) {
    int channel = channel(hub, DEAD_HUB).status().id();
    parties.get(hub).party().onCommand(0, "close", new Command.CloseChannel(channel, ""));
  }

  private List<LeaseView> leases(int party) {
    List<LeaseView> leases = new ArrayList<>();
    views(party).leases(Hash.ZERO, leases::add);
    return leases;
  }

  private void count(Effects effects) {
    for (Write write : effects.writes()) {
      Records.Kind kind = Records.Kind.values()[write.key()[Integer.BYTES]];
      int bytes = write.key().length + (write.value() == null ? 0 : write.value().length);
      add(kind + " writes", 1);
      add(kind + " bytes", bytes);
      add("bytes", bytes);
    }
    for (Effects.Send send : effects.sends()) {
      add("messages", 1);
      add("versions", send.message() instanceof ChannelMessage.Propose ? 1 : 0);
    }
    effects.submissions().forEach(submission -> add("ledger bytes", submission.encode().length));
  }

  private static List<Item> itemsIn(Effects effects) {
    return effects.submissions().stream()
        .flatMap(one -> one instanceof Tx tx ? tx.items().stream() : Stream.empty())
        .toList();
  }

  private void add(String what, long count) {
    work.merge(what, (double) count, Double::sum);
  }

  private long reads() {
    return LIVE.stream().mapToLong(party -> parties.get(party).disk().reads).sum();
  }

  private long events(int party, Event.Kind kind) {
    List<Event> events = new ArrayList<>();
    views(party).events(0, events::add);
    return events.stream().filter(event -> event.kind() == kind).count();
  }

  private ChannelView channel(int party, int neighbour) {
    int id = requireNonNull(parties.get(party).directory().neighbours(party).get(neighbour));
    return requireNonNull(views(party).channel(id));
  }

  private byte[] channelRecord(int party, int neighbour) {
    int id = channel(party, neighbour).status().id();
    return requireNonNull(
        parties.get(party).disk().get(Records.key(party, Records.Kind.CHANNEL, id)));
  }

  private Views views(int party) {
    return new Views(party, parties.network, parties.get(party).disk());
  }
}
