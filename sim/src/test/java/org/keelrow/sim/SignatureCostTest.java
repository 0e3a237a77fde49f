package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Scheme;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.crypto.Verifier;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.ledger.Ledger;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.party.Party;
import org.keelrow.protocol.party.Setup;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;
import org.keelrow.rules.StandardRules;

/**
 * Counts the work of an open, a re-route and a close through three hubs, summed over the parties.
 */
class SignatureCostTest {
  private static final int PARTIES = 8;

  private final Genesis genesis =
      new Plan(
              1,
              Plan.Weather.CALM,
              Params.DEFAULT,
              2,
              PARTIES - 2,
              false,
              0,
              0,
              List.of(),
              List.of())
          .genesis();
  private final List<Counted> members = new ArrayList<>();
  private final Map<String, Integer> counts = new TreeMap<>();

  @Test
  void noPartyChecksASignatureTwiceOrItsOwn() {
    for (int account = 0; account < PARTIES; account++) {
      members.add(new Counted(account));
    }
    Blob terms = new BalanceTerms(new Amounts(100_00, 100_00), 1_000_000).toBlob();
    Command.Open open =
        new Command.Open(1, BalanceRules.NAME, terms, "", Route.via(List.of(2, 3, 4)));
    Hash contract = open.terms(0, "open").address();
    Command move = new Command.Reroute(contract, Route.via(List.of(5, 6, 7)));
    assertThat(costOf("open", open)).isEqualTo(Map.of("made", 15, "checked", 30, "messages", 24));
    assertThat(costOf("move", move)).isEqualTo(Map.of("made", 36, "checked", 66, "messages", 42));
    assertThat(costOf("close", new Command.Settle(contract, 5L)))
        .isEqualTo(Map.of("made", 23, "checked", 38, "messages", 24));
  }

  private Map<String, Integer> costOf(String id, Command command) {
    counts.clear();
    members.getFirst().party.onCommand(1, id, command);
    while (members.stream().anyMatch(member -> member.party.hasWork())) {
      members.forEach(Counted::flush);
    }
    return counts;
  }

  private void count(String what) {
    counts.merge(what, 1, Integer::sum);
  }

  /** A party whose signatures and checks are counted, with its messages prechecked as in a node. */
  private final class Counted implements Scheme, Signer {
    private final int account;
    private final Disk disk = new Disk();
    private final Directory directory = new Directory(this);
    private final Set<List<Object>> checked = new HashSet<>();
    private final Party party;

    Counted(int account) {
      this.account = account;
      Block snapshot =
          new Ledger(genesis, Stamps.SCHEME, StandardRules.BOOK).snapshot(List.of(account));
      directory.apply(snapshot);
      Policy policy =
          new Policy(
              new Policy.Trading(true, List.of(), 0, 250_000, false),
              Policy.DEFAULT.lending(),
              Policy.DEFAULT.rebalancing());
      party =
          new Party(
              new Setup(
                  account, this, genesis.network(), directory, StandardRules.BOOK, disk, policy));
      party.onBlock(
          0, snapshot.statuses().stream().filter(s -> s.accounts().contains(account)).toList());
      disk.apply(party.flush(true).writes());
    }

    void flush() {
      Effects effects = party.flush(true);
      disk.apply(effects.writes());

      party.onSaved(effects.batch());
      for (Effects.Send send : effects.sends()) {
        Counted to = members.get(send.to());
        Message message = In.decode(send.message().encode(), Message::read);
        message.precheck(genesis.network().id(), to.directory, account, send.to());
        to.party.onMessage(account, message);
        count("messages");
      }
    }

    @Override
    public Signature sign(Hash digest) {
      count("made");
      return Stamps.keyOf(account).sign(digest);
    }

    @Override
    public Blob publicKey() {
      return Stamps.keyOf(account).publicKey();
    }

    @Override
    public Verifier verifier(Blob key) {
      return (digest, signature) -> {
        count("checked");
        assertThat(key).as("party %d checks its own", account).isNotEqualTo(publicKey());
        assertThat(checked.add(List.of(key, digest))).as("party %d checks anew", account).isTrue();
        return Stamps.SCHEME.verifier(key).verifies(digest, signature);
      };
    }

    @Override
    public Signer signer(byte[] seed) {
      return Stamps.SCHEME.signer(seed);
    }

    @Override
    public boolean isSound(Blob key) {
      return Stamps.SCHEME.isSound(key);
    }
  }
}
