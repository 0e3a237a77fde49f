package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Scheme;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.crypto.Verifier;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/**
 * Counts the work of an open, a re-route and a close through three hubs, summed over the parties.
 */
class SignatureCostTest {
  private final Map<String, Integer> counts = new TreeMap<>();
  private final BareParties parties = new BareParties(6, Counted::new, Counted::new);

  @Test
  void noPartyChecksASignatureTwiceOrItsOwn() {
    Blob terms = new BalanceTerms(new Amounts(100_00, 100_00), 1_000_000).toBlob();
    Command.Open open =
        new Command.Open(1, BalanceRules.NAME, terms, "", Route.via(List.of(2, 3, 4)));
    Hash contract = open.terms(0, "open").address();
    Command move =
        new Command.Reroute(contract, Route.via(List.of(5, 6, 7)), new Ask.Scope(0, 0, 750_000L));
    assertThat(costOf("open", open)).isEqualTo(Map.of("made", 18, "checked", 30, "messages", 24));
    assertThat(costOf("move", move)).isEqualTo(Map.of("made", 43, "checked", 66, "messages", 42));
    assertThat(costOf("close", new Command.Settle(contract, 5L)))
        .isEqualTo(Map.of("made", 28, "checked", 38, "messages", 24));
  }

  private Map<String, Integer> costOf(String id, Command command) {
    counts.clear();
    parties.messages = 0;
    parties.get(0).party().onCommand(1, id, command);
    parties.settle();
    counts.put("messages", parties.messages);
    return counts;
  }

  private void count(String what) {
    counts.merge(what, 1, Integer::sum);
  }

  /** Counts one party's signatures and checks. */
  private final class Counted implements Scheme, Signer {
    private final int account;
    private final Set<List<Object>> checked = new HashSet<>();

    Counted(int account) {
      this.account = account;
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
