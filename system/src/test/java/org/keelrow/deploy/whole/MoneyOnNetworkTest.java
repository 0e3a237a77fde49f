package org.keelrow.deploy.whole;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.deploy.whole.OneJvmNetwork.await;

import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.lang.reflect.InvocationHandler;
import java.net.URI;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.ChannelQuery;
import org.keelrow.api.v1.Dispute;
import org.keelrow.api.v1.InterestReport;
import org.keelrow.api.v1.LedgerQuery;
import org.keelrow.api.v1.LedgerStatus;
import org.keelrow.api.v1.Lock;
import org.keelrow.api.v1.MoneyPage;
import org.keelrow.api.v1.MoneyQuery;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.StatementQuery;
import org.keelrow.net.Address;
import org.keelrow.net.ProcessConfig;
import org.keelrow.node.Host;
import org.keelrow.node.api.ApiServer;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/** Locks, interest and statements, against the balances. */
class MoneyOnNetworkTest extends ApiOnNetworkTestBase {
  @Test
  void everyCentIsAccountedForThroughAHandOff() throws Exception {
    done(
        "alice",
        "update { contract: '%s' operation { unwind { lots: 10 price: 1625000 } } }",
        open("CASH"));
    String settled = open("CASH");
    String handedOff = open("CASH");
    done("alice", "deposit { channel: 0 amount: 123456 }");
    done("near", "withdraw { channel: 1 amount: 7890 }");
    done("alice", "transfer { to: 'near' amount: 11 }");
    assertThat(
            done("alice", "settle { contract: '%s' gain: 4321 }", settled).getState().hasForward())
        .isTrue();
    assertThat(calls("near").getCalendar(party("near")).getClearable()).isTrue();
    done("alice", "hand_off { id: '%s' }", handedOff);
    LedgerStatus ledger = calls("alice").getLedger(LedgerQuery.getDefaultInstance());
    assertThat(ledger.getDisputesList())
        .extracting(Dispute::getKind)
        .contains(Dispute.Kind.HAND_OFF);
    assertThat(ledger.getRecentList()).anyMatch(block -> block.getHandOffs() == 1);

    for (String party : List.of("alice", "near", "far", "bob")) {
      await(
          party + " at rest", () -> summary(party).getRecoveringLeases() == 0 && locksAgree(party));
      await(
          party + "'s statement",
          () -> closing(statement(client(party), party)).equals(balances(party)));
    }
    assertThat(calls("alice").listMoney(MoneyQuery.getDefaultInstance()).getLocksList())
        .allMatch(lock -> lock.getBackBy() > 0 && !lock.getWaitingFor().isEmpty())
        .filteredOn(lock -> lock.getKind() == Lock.Kind.POT)
        .singleElement()
        .matches(pot -> pot.getContract().equals(handedOff) && pot.getAmount() == 10_000_000);
    assertThat(summary("alice").getInPots()).isEqualTo(10_000_000);
    assertThat(summary("near").getInPots()).isZero();

    long patience = new Margins(network.node("alice").network().params()).patience();
    for (Lock lock : calls("alice").listMoney(MoneyQuery.getDefaultInstance()).getLocksList()) {
      if (lock.getKind() == Lock.Kind.POT || lock.getWhy().contains("live lease")) {
        var staked =
            calls("alice").getContract(ObjectQuery.newBuilder().setId(lock.getContract()).build());
        assertThat(lock.getBackBy())
            .as("the other end may be waited for twice after maturity")
            .isGreaterThan(staked.getMaturity() + 2 * patience);
      }
    }

    InterestReport interest = calls("near").getInterest(party("near"));
    assertThat(interest.getEarned() - interest.getPaid())
        .isEqualTo(
            statement(client("near"), "near").stream()
                .mapToLong(row -> cents(row, "interest"))
                .sum());

    try (ApiServer forgetful = ApiServer.start(withoutEarlyEvents(network.node("alice")))) {
      KeelrowClient client =
          new KeelrowClient(
              URI.create("http://127.0.0.1:" + forgetful.port()),
              network.home("alice").operatorToken());
      assertThatThrownBy(() -> statement(client, "alice")).hasMessageContaining("events 1 to ");
      long after = summary("alice").getLastEvent() - 3;
      await(
          "a late statement",
          () -> closing(statement(client, "alice", after)).equals(balances("alice")));
    }

    done("bob", "close_channel { channel: 2 }");
    PartySummary closing = summary("bob");
    assertThat(closing.getClosing()).isEqualTo(closing.getFree()).isPositive();
  }

  /** The same node on another port, as it is once its first events are lost with its archive. */
  private static Host withoutEarlyEvents(Host node) {
    ProcessConfig was = node.config();
    var settings = was.nodeSettings();
    ProcessConfig config =
        new ProcessConfig(
            was.role(),
            was.name(),
            was.listen(),
            was.identity(),
            was.genesis(),
            was.data(),
            null,
            1,
            was.ledger(),
            was.keepers(),
            was.serves(),
            new ProcessConfig.NodeSettings(
                Address.loopback(0), settings.tokens(), settings.keys(), Map.of(), null),
            null);
    byte[] events = Records.prefix(OneJvmNetwork.ALICE, Records.Kind.EVENTS);
    byte[] oldest = Records.key(OneJvmNetwork.ALICE, Records.Kind.EVENTS, 8);
    Store store =
        new Store() {
          @Override
          public byte @Nullable [] get(byte[] key) {
            return node.store().get(key);
          }

          @Override
          public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
            boolean early =
                Arrays.equals(prefix, events) && Arrays.compareUnsigned(from, oldest) < 0;
            node.store().scan(prefix, early ? oldest : from, visitor);
          }
        };
    InvocationHandler handler =
        (_, method, args) ->
            switch (method.getName()) {
              case "config" -> config;
              case "views" -> new Views(OneJvmNetwork.ALICE, node.network(), store);
              default -> method.invoke(node, args);
            };
    return (Host)
        java.lang.reflect.Proxy.newProxyInstance(
            Host.class.getClassLoader(), new Class<?>[] {Host.class}, handler);
  }

  /** Whether the leases' locks add up to the party's running totals. */
  private static boolean locksAgree(String party) {
    MoneyPage money = calls(party).listMoney(MoneyQuery.newBuilder().setParty(party).build());
    PartySummary totals = money.getTotals();
    return money.getLocksList().stream()
            .filter(lock -> lock.getKind() == Lock.Kind.LEASE)
            .mapToLong(Lock::getAmount)
            .sum()
        == totals.getInstalling() + totals.getLent() + totals.getReserved();
  }

  private static Map<String, Long> balances(String party) {
    Map<String, Long> balances =
        new HashMap<>(Map.of("ledger", summary(party).getLedger().getFree()));
    for (Channel channel :
        calls(party)
            .listChannels(ChannelQuery.newBuilder().setParty(party).build())
            .getChannelsList()) {
      balances.put("channel " + channel.getId(), channel.getFree());
    }
    return balances;
  }

  /** Checks each running balance on the way. */
  private static Map<String, Long> closing(List<NamedCsvRecord> statement) {
    Map<String, Long> balances = new HashMap<>();
    for (NamedCsvRecord row : statement) {
      long change =
          cents(row, row.getField("kind").equals("OPENING_BALANCE") ? "balance" : "change");
      assertThat(balances.merge(row.getField("account"), change, Long::sum))
          .isEqualTo(cents(row, "balance"));
    }
    return balances;
  }

  private static List<NamedCsvRecord> statement(KeelrowClient client, String party) {
    return statement(client, party, 0);
  }

  private static List<NamedCsvRecord> statement(KeelrowClient client, String party, long after) {
    return statement(client, StatementQuery.newBuilder().setParty(party).setAfter(after).build());
  }
}
