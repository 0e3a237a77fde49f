package org.keelrow.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.ledger.LedgerServer;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Notices;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.StandardRules;

/** Whole keepers, from their config files, against a real ledger. */
@Timeout(120)
class KeeperMainTest {
  private static final Signer CHEAT = Ed25519.SCHEME.signer(new Hash(1, 1, 1, 1).encode());
  private static final Signer VICTIM = Ed25519.SCHEME.signer(new Hash(2, 2, 2, 2).encode());
  private static final Genesis GENESIS =
      new Genesis(
          Hash.ZERO,
          new Params(100, 300, 600, 2400, Params.AS_MANY_AS_FIT, 1, 500),
          Stream.of(CHEAT, VICTIM).map(KeeperMainTest::account).toList(),
          List.of(new Genesis.Channel(0, 1, new Amounts(1000, 1000))));

  @TempDir Path folder;
  private final Deque<AutoCloseable> started = new ArrayDeque<>();

  @AfterEach
  void stop() throws Exception {
    for (AutoCloseable each : started) {
      each.close();
    }
  }

  @Test
  void keepersTakeOnANodeFromTheirConfigAndAnswerForItWhileItIsDown() throws Exception {
    Files.write(folder.resolve("genesis"), GENESIS.encode());
    Endpoint ledger = newProcess("ledger");
    started.push(new LedgerServer(config(Role.LEDGER, "ledger", ledger, ledger, List.of())));
    Identity node = Identity.generate();
    List<Endpoint> keepers = startKeepers(ledger, node);

    Hash network = GENESIS.network().id();
    ChannelVersion paid = new ChannelVersion(0, 1, 0, -700, Amounts.NONE, Hash.ZERO);
    Hash digest = paid.digest(network);
    Answer answer =
        new Answer.OnChannel(new Cosigned<>(paid, CHEAT.sign(digest), VICTIM.sign(digest)));
    try (TestNode victim = new TestNode(node, keepers, MapCache.ofNewLog(node, keepers))) {
      byte[] key = Records.key(1, Records.Kind.CHANNEL, 0);
      victim.append(List.of(new Write(key, Records.begin(answer).toBytes())));
      victim.awaitSaved();
    }

    try (Transport transport = new Transport(Identity.generate(), null, 1);
        LedgerClient client = new LedgerClient(transport, List.of(ledger), GENESIS.network())) {
      CompletableFuture<Status.Channel> answered = new CompletableFuture<>();
      client.followAll(
          block -> {
            for (Status status : block.statuses()) {
              if (status instanceof Status.Channel channel && channel.shown() > 0) {
                answered.complete(channel);
              }
            }
          });
      long expiry = client.height().get() + 600;
      List<Item> stale = List.of(new Item.ClaimChannel(0, null));
      client.submit(Tx.sign(network, 0, CHEAT, expiry, stale)).get();
      assertThat(answered.get().shown()).isEqualTo(1);
    }
  }

  @Test
  void theLedgerTakesANoticeFromTheKeepersThatHoldItButNotFromOneAlone() throws Exception {
    var params = new Params(100, 300, 60, 2400, Params.AS_MANY_AS_FIT, 1, 500);
    var genesis =
        new Genesis(Hash.ZERO, params, GENESIS.accounts(), List.of(), StandardRules.BOOK.latest());
    Files.write(folder.resolve("genesis"), genesis.encode());
    Endpoint ledger = newProcess("ledger");
    started.push(new LedgerServer(config(Role.LEDGER, "ledger", ledger, ledger, List.of())));
    Identity node = Identity.generate();
    List<Endpoint> keepers = startKeepers(ledger, node);
    var terms = new ContractTerms(0, 1, "unknown", Blob.EMPTY, Hash.ZERO);
    List<Hash> named =
        keepers.stream().map(each -> Hash.parse(each.fingerprint().toString())).toList();
    Item item = new Item.ContractNotice(terms, null, 2, new Item.Notice.Due(0, named));
    Tx notice = Tx.sign(genesis.network().id(), 1, VICTIM, 100_000, List.of(item));

    Identity liar = Identity.read(folder.resolve("keeper0.key"));
    for (Identity sender : List.of(liar, Identity.generate(), liar)) {
      try (Transport transport = new Transport(sender, null, 1);
          LedgerClient client = new LedgerClient(transport, List.of(ledger), genesis.network())) {
        assertThat(client.submit(notice).get().code())
            .isEqualTo(sender.equals(liar) ? Refusal.NOT_READY : Refusal.INVALID);
      }
    }
    try (TestNode victim = new TestNode(node, keepers, MapCache.ofNewLog(node, keepers))) {
      victim.append(List.of(Notices.write(1, terms.address(), List.of(notice))));
      victim.awaitSaved();
    }

    try (Transport transport = new Transport(Identity.generate(), null, 1);
        LedgerClient client = new LedgerClient(transport, List.of(ledger), genesis.network())) {
      CompletableFuture<Status.Contract> frozen = new CompletableFuture<>();
      client.followAll(
          block -> {
            for (Status status : block.statuses()) {
              if (status instanceof Status.Contract contract && contract.isFrozen()) {
                frozen.complete(contract);
              }
            }
          });
      assertThat(frozen.get().address()).isEqualTo(terms.address());
    }
  }

  private List<Endpoint> startKeepers(Endpoint ledger, Identity node) throws IOException {
    List<Endpoint> keepers = new ArrayList<>();
    for (int keeper = 0; keeper < 4; keeper++) {
      keepers.add(newProcess("keeper" + keeper));
    }
    List<Served> served = List.of(new Served(node.fingerprint(), keepers));
    for (int keeper = 0; keeper < 4; keeper++) {
      String name = "keeper" + keeper;
      Path file = folder.resolve(name + ".toml");
      config(Role.KEEPER, name, keepers.get(keeper), ledger, List.of()).write(file);
      started.push(new KeeperMain(file, ProcessConfig.read(file)));
      config(Role.KEEPER, name, keepers.get(keeper), ledger, served).write(file);
    }
    return keepers;
  }

  private Endpoint newProcess(String name) {
    Identity identity = Identity.generate();
    identity.write(folder.resolve(name + ".key"));
    return new Endpoint(Keepers.freeAddress(), identity.fingerprint());
  }

  private ProcessConfig config(
      Role role, String name, Endpoint self, Endpoint ledger, List<Served> served) {
    return new ProcessConfig(
        role,
        name,
        self.address(),
        folder.resolve(name + ".key"),
        folder.resolve("genesis"),
        folder.resolve(name),
        null,
        1,
        List.of(ledger),
        List.of(),
        served,
        null,
        null);
  }

  private static Genesis.Account account(Signer key) {
    String name = "party-" + key.publicKey().toString().substring(0, 6);
    return new Genesis.Account(key.publicKey(), new Profile(name, "", Hash.ZERO, null), 10_000);
  }
}
