package org.keelrow.node.api.blotter;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.node.api.ScriptedHost.ALICE;
import static org.keelrow.node.api.ScriptedHost.BOB;

import com.google.protobuf.ByteString;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.v1.BlotterRow.State;
import org.keelrow.api.v1.BlotterUpload;
import org.keelrow.node.Host;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.rules.LotUnit;

/** A blotter over saved rows, whose offers all come to nothing. */
@Timeout(120)
class BlotterPassTest {
  private static final long RATE_PPM = 70_000;

  private final NavigableMap<byte[], byte[]> records = new TreeMap<>(Arrays::compareUnsigned);
  private final Set<String> offered = new HashSet<>();
  private final ScriptedHost scripted;
  private final Host host;
  private final Blotter blotter;
  private Instant now = Instant.parse("2099-03-31T23:00:00Z");
  private int offers;
  private int passes;

  BlotterPassTest(@TempDir Path folder) {
    scripted = new ScriptedHost(folder);
    var usual = scripted.script;
    scripted.script =
        command -> command instanceof Command.Summarise ? usual.apply(command) : take(command);
    Views views = new Views(ALICE, scripted.network(), new Saved());
    host =
        (Host)
            Proxy.newProxyInstance(
                Host.class.getClassLoader(),
                new Class<?>[] {Host.class},
                (_, method, args) ->
                    method.getName().equals("views") ? views : method.invoke(scripted, args));
    blotter = new Blotter(host, new Names(host.directory()), ALICE, () -> now, _ -> false);
  }

  @Test
  void everyRowHasItsTurnThoughOthersAreAlwaysDue() throws Exception {
    for (int i = 0; i < 5500; i++) {
      save("T" + i, 1);
    }
    pass();
    assertThat(offered).hasSize(5000);
    pass();
    assertThat(offered.size()).isEqualTo(5500);
  }

  @Test
  void anImportSavesTheNoticesThatItOwesAndWaitsForNone() {
    StringBuilder csv =
        new StringBuilder(
            "status,trade_id,counterparty,side,index,month,lots,unit,price,own_collateral,"
                + "their_collateral\n");
    for (int i = 0; i < 4500; i++) {
      save("T" + i, 1, State.DIFFERS);
      csv.append("cancelled,T%d,bob,buy,C5,2099-03,5,day,1,0.30,0.40\n".formatted(i));
    }
    var upload =
        BlotterUpload.newBuilder()
            .setPublisher("carol")
            .setCsv(ByteString.copyFromUtf8(csv.toString()));
    List<TradeNote> saved = new ArrayList<>();
    blotter.upload(upload.build(), "", _ -> {}, (part, _) -> saved.addAll(part));
    assertThat(offers).isZero();
    assertThat(saved).hasSize(4500).allMatch(row -> row.farewells().size() == 1);
  }

  @Test
  void aLastNoticeThatCameToNothingIsSentAgain() throws Exception {
    save("T1", 1, State.DIFFERS);
    blotter.cancel("T1", () -> {});
    for (int tries = 0; tries < 100 && offers < 2; tries++) {
      scripted.height += 10;
      blotter.matchIfDue();
      Thread.sleep(10);
    }
    assertThat(offers).isGreaterThan(1);
  }

  @Test
  void aNoticeThatIsOwedOutlastsARestartAndIsGivenUpInTheEnd() throws Exception {
    save("T1", 1, State.DIFFERS);
    blotter.cancel("T1", () -> {});
    for (long height : List.of(100L, 1_000_000L, 2_000_000L)) {
      scripted.height = height;
      new Blotter(host, new Names(host.directory()), ALICE, () -> now, _ -> false).matchIfDue();
    }
    assertThat(offered).containsExactly("notice at 100 of the ended trade T1");
  }

  @Test
  void ofRowsThatWereSavedInSeveralSpellingsOnlyTheLatestStands() throws Exception {
    String mixed = "\u00e9e\u0301";
    save("\u00e9\u00e9", 1);
    save(mixed, 3);
    save("e\u0301e\u0301", 2);
    pass();
    assertThat(offered).containsExactly(mixed);
    assertThat(blotter.cancel("\u00e9\u00e9", () -> {}).getTradeId()).isEqualTo(mixed);
  }

  @Test
  void aDuplicateThatWasCancelledDoesNotCancelTheRowThatWasKept() throws Exception {
    save("\u00e9", 1);
    save("e\u0301", 2, State.CANCELLED);
    save("another", 1);
    pass();
    assertThat(offered).containsExactlyInAnyOrder("\u00e9", "another");
  }

  @Test
  void anExpiredDuplicateDoesNotStandForARowThatWasCancelled() {
    save("\u00e9", 1, State.EXPIRED);
    save("e\u0301", 2);
    blotter.cancel("\u00e9", () -> {});
    assertThat(blotter.cancel("\u00e9", () -> {}).getTradeId()).isEqualTo("e\u0301");
  }

  @Test
  void aCancellationStopsTheTermsOfEverySpellingWhicheverIsTheLater() {
    var other = new Trade(BOB, true, "C5", 2, Period.read("2099-03"), 6, LotUnit.DAY, 100, 30, 40);
    var expired = new TradeNote("\u00e9", "", "", other, State.EXPIRED, Hash.ZERO, "", 9000, 2);
    put(TradeNote.keyOf(expired.id()), new Blob(expired.encode()));
    save("e\u0301", 1);
    blotter.cancel("\u00e9", () -> {});
    TradeNote row = requireNonNull(new SavedTrades(host, ALICE).find("e\u0301"));
    assertThat(row.state()).isEqualTo(State.CANCELLED);
    assertThat(row.stopped()).map(Trade::lots).containsExactlyInAnyOrder(5L, 6L);
  }

  @Test
  void noClientCanUseUpTheIdOfAnOffer() throws Exception {
    save("T1", 1);
    pass();
    assertThat(scripted.submitted)
        .filteredOn(sent -> sent.command() instanceof Command.Open)
        .isNotEmpty()
        .allSatisfy(
            sent ->
                assertThatThrownBy(() -> Inputs.text("request_id", sent.requestId(), 100))
                    .hasMessageContaining("not text"));
  }

  @Test
  void noClientCanUseUpTheIdOfAWithdrawalOrANotice() throws Exception {
    var sale = new Trade(BOB, false, "C5", 2, Period.read("2099-03"), 5, LotUnit.DAY, 100, 30, 40);
    var note = new TradeNote("T1", "", "", sale, State.ENTERED, Hash.ZERO, "", 9000, 1);
    put(TradeNote.keyOf(note.id()), new Blob(note.encode()));
    for (long height = 1; offers == 0; Thread.sleep(1)) {
      scripted.height = ++height;
      blotter.matchIfDue();
    }
    String notice =
        scripted.submitted.stream()
            .filter(sent -> sent.command() instanceof Command.Open)
            .findFirst()
            .orElseThrow()
            .requestId();
    for (String id : List.of(notice, Blotter.idOf(new Command.WithdrawAsk(Hash.ZERO, 1), 1))) {
      assertThatThrownBy(() -> Inputs.text("request_id", id, 100)).hasMessageContaining("not text");
    }
  }

  @Test
  void anOfferEndsWithItsRowsMonth() throws Exception {
    save("T1", 1);
    pass();
    long blocksLeft = 3_600_000 / scripted.network().params().blockMs();
    assertThat(scripted.submitted)
        .map(ScriptedHost.Submitted::command)
        .filteredOn(Command.Open.class::isInstance)
        .map(open -> ((Command.Open) open).scope().until())
        .containsExactly(scripted.height + blocksLeft - 1);
  }

  @Test
  void aRowExpiresAtItsMonthsEndThoughNoBlockHasComeSinceTheLastPass() throws Exception {
    save("T1", 1);
    pass();
    now = Instant.parse("2099-04-01T00:00:00Z");
    SavedTrades rows = new SavedTrades(host, ALICE);
    for (int tries = 0; tries < 1000 && !requireNonNull(rows.find("T1")).isClosed(); tries++) {
      blotter.matchIfDue();
      Thread.sleep(10);
    }
    assertThat(requireNonNull(rows.find("T1")).state()).isEqualTo(State.EXPIRED);
  }

  @Test
  void aRowWithNoPriceTakesThePresentOneIfNoRateHasRisenSinceItWasEntered() throws Exception {
    listAHubThatRoseAt(5);
    save("entered since", 5);
    pass();
    assertThat(limitsOffered()).containsExactly(RATE_PPM);
  }

  @Test
  void aRowWithNoPricePaysNothingAfterARise() throws Exception {
    listAHubThatRoseAt(5);
    save("entered before", 4);
    pass();
    assertThat(limitsOffered()).containsExactly(0L);
  }

  private void listAHubThatRoseAt(long height) {
    int hub = 3;
    var profile = new Profile("hub", "", Hash.ZERO, new Profile.Offer(RATE_PPM, 1, 1000));
    List<Status> statuses = new ArrayList<>();
    statuses.add(new Status.Listing(hub, new Blob(new byte[] {3}), 1, profile, height));
    Amounts funds = new Amounts(1000, 1000);
    for (int end : List.of(ALICE, BOB)) {
      statuses.add(
          new Status.Channel(
              end,
              end,
              hub,
              0,
              funds,
              Amounts.NONE,
              funds.total(),
              0,
              null,
              false,
              0,
              Amounts.NONE));
    }
    scripted.directory().apply(new Block(height, false, List.of(), statuses));
  }

  private List<Long> limitsOffered() {
    return scripted.submitted.stream()
        .map(ScriptedHost.Submitted::command)
        .filter(Command.Open.class::isInstance)
        .map(open -> ((Command.Open) open).scope().ratePpm())
        .toList();
  }

  private void pass() throws InterruptedException {
    scripted.height = 100L * ++passes;
    for (int before = offers; offers == before; Thread.sleep(1)) {
      blotter.matchIfDue();
    }
  }

  private void save(String id, long enteredAt) {
    save(id, enteredAt, State.ENTERED);
  }

  private void save(String id, long enteredAt, State state) {
    var trade = new Trade(BOB, true, "C5", 2, Period.read("2099-03"), 5, LotUnit.DAY, 100, 30, 40);
    var note = new TradeNote(id, "", "", trade, state, Hash.ZERO, "", 9000, enteredAt);
    put(TradeNote.keyOf(id), new Blob(note.encode()));
  }

  private void put(Blob id, Blob note) {
    records.put(
        Records.key(ALICE, Records.Kind.NOTE, id.bytes()), Records.begin(null).put(note).toBytes());
  }

  private Reply take(Command command) {
    if (command instanceof Command.PutNotes put) {
      put.notes().forEach(this::put);
    } else if (command instanceof Command.Open open) {
      offered.add(open.reference());
      offers++;
    }
    return Reply.Done.with(1);
  }

  private final class Saved implements Store {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return records.get(key);
    }

    @Override
    public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
      for (byte[] key : List.copyOf(records.tailMap(from, true).keySet())) {
        if (!Arrays.equals(prefix, Arrays.copyOf(key, prefix.length))
            || !visitor.test(key, records.get(key))) {
          return;
        }
      }
    }
  }
}
