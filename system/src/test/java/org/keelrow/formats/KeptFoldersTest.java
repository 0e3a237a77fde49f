package org.keelrow.formats;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.keelrow.formats.Sample.ALICE;
import static org.keelrow.formats.Sample.BOB;
import static org.keelrow.formats.Sample.FUNDS;
import static org.keelrow.formats.Sample.HUBS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.assertj.core.groups.Tuple;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.deploy.Ports;
import org.keelrow.keeper.disk.Limits;
import org.keelrow.keeper.disk.Vault;
import org.keelrow.ledger.LedgerServer;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.client.Held;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.Subject;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Transport;
import org.keelrow.node.store.RocksCache;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Keyring;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.ledger.Totals;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.rules.BalanceState;
import org.keelrow.rules.ForwardState;

/** Every later release must open these folders, which 0.1.0 to 0.3.0 wrote. */
@Timeout(120)
@ParameterizedClass(name = "written by {0}")
@CsvSource({
  "0.1.0, /folders-1.zip, false",
  "0.2.0, /folders-2.zip, false",
  "0.3.0, /folders-3.zip, true"
})
class KeptFoldersTest {
  @Parameter(0)
  String release = "";

  @Parameter(1)
  String resource = "";

  @Parameter(2)
  boolean hasHistory;

  @TempDir Path folder;
  private Genesis genesis;
  private Network network;
  private Keyring keys;

  @BeforeEach
  void unpackOnce() throws IOException {
    Kept.unpack(resource, folder);
    genesis = GenesisFile.read(folder.resolve("genesis.bin"));
    network = genesis.network();
    keys = account -> Ed25519.SCHEME.verifier(genesis.accounts().get(account).key());
  }

  @Test
  void aNodesFolderOpens() {
    try (RocksCache cache = new RocksCache(folder.resolve("node/records"))) {
      assertThat(cache.watermark()).isNotNull();
      assertRecords(cache);
      List<Event.Kind> kinds = events(cache, ALICE, 0).stream().map(Event::kind).toList();
      assertThat(kinds)
          .filteredOn(Event.Kind.CONTRACT_OPENED::equals)
          .hasSize(3 + balances().size());
      assertThat(kinds).contains(Event.Kind.HANDED_OFF, Event.Kind.CONTRACT_DISPUTED);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {ALICE, BOB})
  void aNodeListsTheEventsOfUpdates(int end) {
    List<Tuple> expected = new ArrayList<>();
    for (int number = 1; hasHistory && number <= History.UPDATES; number++) {
      expected.add(tuple(History.address(History.BALANCES.getFirst()), versionAfter(number)));
    }
    expected.add(tuple(Sample.HANDED_OFF.address(), versionAfter(1)));
    expected.add(tuple(Sample.CLAIMED.address(), versionAfter(1)));
    try (RocksCache cache = new RocksCache(folder.resolve("node/records"))) {
      List<Event> all = events(cache, end, 0);
      assertThat(all)
          .filteredOn(event -> event.kind() == Event.Kind.CONTRACT_UPDATED)
          .extracting(Event::subject, Event::amount)
          .isEqualTo(expected);
      for (int after = 0; after <= all.size(); after++) {
        assertThat(events(cache, end, after)).isEqualTo(all.subList(after, all.size()));
      }
    }
  }

  @Test
  void aNodeAnswersRepeatsAsItDid() {
    try (RocksCache cache = new RocksCache(folder.resolve("node/records"))) {
      var alice = new ReopenedParty(genesis, ALICE, cache);
      int marks = hasHistory ? History.UPDATES : 0;
      for (Sample sample : Sample.values()) {
        assertDone(alice.repeat(sample.name(), sample.open()), versionAfter(0));
        long version = versionAfter(sample == Sample.LIVE ? marks + 1 : 1);
        assertDone(alice.repeat("update " + sample, sample.update()), version);
      }
      assertFailed(
          alice.repeat("update " + Sample.HANDED_OFF, Sample.CLAIMED.update()),
          Refusal.REQUEST_REUSED);
      for (int number = 1; number <= marks; number++) {
        History.Request payment = History.payment(number);
        assertDone(alice.repeat(payment.id(), payment.command()), versionAfter(number));
        History.Request mark = History.mark(number);
        Reply marked = alice.repeat(mark.id(), mark.command());
        // The open and the first seven marks were filed with no digest, and no contract.
        if (number > 7) {
          assertDone(marked, versionAfter(number));
        } else {
          assertFailed(marked, Refusal.TOO_OLD);
        }
      }
      if (hasHistory) {
        History.Request failed = History.TOO_EARLY;
        assertFailed(alice.repeat(failed.id(), failed.command()), Refusal.NOT_FOUND);
      }
    }
  }

  @Test
  void aContractsNextWriteMovesItsTermsOutAndLosesNothing() {
    Hash address = Sample.LIVE.address();
    byte[] terms = Records.key(ALICE, Records.Kind.TERMS, address);
    try (RocksCache cache = new RocksCache(folder.resolve("node/records"))) {
      Views alice = new Views(ALICE, network, cache);
      ContractView before = requireNonNull(alice.contract(address));
      assertThat(cache.get(terms)).isNull();

      var party = new ReopenedParty(genesis, ALICE, cache);
      cache.apply(party.writesOf("new", Sample.LIVE.update()), requireNonNull(cache.watermark()));

      assertThat(cache.get(terms)).isNotNull();
      ContractView after = requireNonNull(alice.contract(address));
      assertThat(after.pending()).isTrue();
      assertThat(after).usingRecursiveComparison().ignoringFields("pending").isEqualTo(before);
      assertRecords(cache);
    }
  }

  @Test
  void aNodesRecordsAreSealedAndComeBackOnAnEmptyDisk() throws Exception {
    try (NewKeepers keepers = new NewKeepers(folder);
        RocksCache kept = new RocksCache(folder.resolve("node/records"));
        RocksCache empty = new RocksCache(folder.resolve("empty/records"))) {
      List<Event> before = events(kept, ALICE, 0);
      keepers.recoverFrom(kept);
      keepers.startOn(kept);
      keepers.startOn(empty);
      assertRecords(empty);
      assertThat(events(empty, ALICE, 0)).isNotEmpty().isEqualTo(before);
    }
  }

  @Test
  void aKeepersFolderOpens() throws IOException {
    try (Vault vault = new Vault(folder.resolve("keeper"), Limits.DEFAULT)) {
      assertThat(vault.accounts()).containsExactlyInAnyOrder(0, 1, 2, 3);
      assertRecords(
          new Store() {
            @Override
            public byte @Nullable [] get(byte[] key) {
              return vault.values(key).stream().findAny().orElse(null);
            }

            @Override
            public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
              throw new UnsupportedOperationException("a keeper only looks records up");
            }
          });
    }
  }

  /** Three replicas each start from a copy of the one folder. */
  @Test
  void aReplicasFolderOpens() throws IOException {
    List<LedgerServer> replicas = new ArrayList<>();
    try (Ports ports = Ports.reserve();
        Transport transport = new Transport(Identity.generate(), null, 1)) {
      List<Identity> identities = Stream.generate(Identity::generate).limit(3).toList();
      List<Endpoint> seats =
          identities.stream().map(one -> new Endpoint(ports.next(), one.fingerprint())).toList();
      for (int seat = 0; seat < seats.size(); seat++) {
        replicas.add(startReplica(identities.get(seat), seats, seat));
      }
      try (LedgerClient ledger = new LedgerClient(transport, seats, network)) {
        while (ledger.height().handle((height, _) -> height).join() == null) {
          assertThat(Thread.interrupted()).as("out of time for an election").isFalse();
        }
        assertLedger(ledger);
      }
    } finally {
      for (LedgerServer replica : replicas) {
        replica.close();
      }
    }
  }

  private List<String> balances() {
    return hasHistory ? History.BALANCES : List.of();
  }

  private List<Event> events(Store store, int account, long after) {
    List<Event> events = new ArrayList<>();
    new Views(account, network, store).events(after, events::add);
    return events;
  }

  /** Alice proposed them all, and a first end's versions are odd. */
  private static long versionAfter(int updates) {
    return 1 + 2L * updates;
  }

  private static void assertDone(Reply reply, long version) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            Reply.Done.class, done -> assertThat(done.number()).isEqualTo(version));
  }

  private static void assertFailed(Reply reply, Refusal code) {
    assertThat(reply)
        .isInstanceOfSatisfying(
            Reply.Failed.class, failed -> assertThat(failed.code()).isEqualTo(code));
  }

  private void assertLedger(LedgerClient ledger) {
    Totals totals = ledger.totals().join().totals();
    assertThat(totals.sum()).isEqualTo(10 * FUNDS);
    assertThat(totals.inPots()).isEqualTo((2 + balances().size()) * Sample.STAKES.total());
    assertThat(totals.bonded()).isEqualTo((3 + balances().size()) * network.params().bond());
    if (hasHistory) {
      // The block that is made again from the log has both hand-offs in one place.
      assertThat(ledger.overview().join().recent())
          .extracting(block -> block.byLane().get(Lane.HAND_OFFS.ordinal()))
          .filteredOn(places -> places > 0)
          .containsExactly(1);
    }

    Held contract =
        ledger.lookUp(new Subject.Contract(Sample.CLAIMED.address())).join().orElseThrow();
    Status.Contract status = (Status.Contract) contract.status();
    assertThat(requireNonNull(status.window()).sender()).isEqualTo(BOB);
    assertThat(BalanceState.of(status.shown().state()).gain()).isEqualTo(-Sample.PAYMENT);
    var shown = (Answer.OnContract) requireNonNull(contract.version());
    assertThat(shown.version().isValid(network.id(), keys, ALICE, BOB)).isTrue();

    Held lease = ledger.lookUp(new Subject.Lease(status.shown().lease())).join().orElseThrow();
    assertThat(((Status.Lease) lease.status()).pot()).isNotNull();
  }

  /** The signatures also show that what is signed has kept its layout. */
  private void assertRecords(Store store) {
    Views alice = new Views(ALICE, network, store);
    for (Sample sample : Sample.values()) {
      ContractView contract = requireNonNull(alice.contract(sample.address()));
      assertThat(contract.phase())
          .isEqualTo(
              sample == Sample.CLAIMED ? ContractView.Phase.DISPUTED : ContractView.Phase.LIVE);
      assertThat(requireNonNull(contract.signed()).isValid(network.id(), keys, ALICE, BOB))
          .isTrue();
      ContractVersion version = contract.version();
      if (sample == Sample.LIVE) {
        assertThat(ForwardState.of(version.state()).mark()).isEqualTo(Sample.MARK);
        var term = requireNonNull(requireNonNull(alice.lease(version.lease())).term()).version();
        assertThat(requireNonNull(contract.price()).acceptedPpm())
            .isPositive()
            .isEqualTo(
                ((LeaseVersion.Active) term)
                    .loans().stream().mapToLong(LeaseVersion.Loan::ratePpm).sum());
      } else {
        assertThat(BalanceState.of(version.state()).gain()).isEqualTo(-Sample.PAYMENT);
      }
      assertHubsLease(store, version.lease(), sample == Sample.LIVE);
    }
    ChannelView channel = requireNonNull(new Views(HUBS.getFirst(), network, store).channel(1));
    assertThat(channel.proxies()).isEqualTo(1 + balances().size());
    assertThat(channel.version().locked().second())
        .isEqualTo(channel.proxies() * Sample.STAKES.second());
    assertThat(requireNonNull(channel.signed()).isValid(network.id(), keys, 1, 2)).isTrue();
  }

  private void assertHubsLease(Store store, Hash address, boolean live) {
    LeaseView lease = requireNonNull(new Views(HUBS.getFirst(), network, store).lease(address));
    assertThat(lease.terms().address()).isEqualTo(address);
    assertThat(lease.terms().stakes()).isEqualTo(Sample.STAKES);
    assertThat(lease.stage()).isEqualTo(live ? LeaseView.Stage.ACTIVE : LeaseView.Stage.ENDED);
    assertThat(requireNonNull(lease.term()).isComplete(network.id(), keys, lease.terms())).isTrue();
  }

  private LedgerServer startReplica(Identity identity, List<Endpoint> seats, int seat)
      throws IOException {
    Path home = folder.resolve("replica-" + seat);
    Kept.unpack(resource, home);
    identity.write(home.resolve("identity.pem"));
    return new LedgerServer(
        new ProcessConfig(
            ProcessConfig.Role.LEDGER,
            "replica-" + seat,
            seats.get(seat).address(),
            home.resolve("identity.pem"),
            home.resolve("genesis.bin"),
            home.resolve("ledger"),
            null,
            1,
            seats,
            List.of(),
            List.of(),
            null,
            null));
  }
}
