package org.keelrow.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.party.Party;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.StandardRules;

/**
 * A party started on kept records, with no peers and not its own key. So it can confirm only what
 * those records say was done.
 */
final class ReopenedParty {
  private final Party party;
  private long height;

  ReopenedParty(Genesis genesis, int account, Store store) {
    party =
        new Party(
            new Setup(
                account,
                Ed25519.SCHEME.signer(new byte[32]),
                genesis.network(),
                Sample.directory(genesis),
                StandardRules.BOOK,
                store,
                Policy.DEFAULT,
                () -> false));
    new Views(account, genesis.network(), store)
        .events(
            0,
            event -> {
              height = event.height();
              return true;
            });
    party.onBlock(height, List.of());
  }

  /** What it would save for a new request. */
  List<Write> writesOf(String id, Command command) {
    party.onCommand(0, id, command);
    return party.flush(true, 512, 32).writes();
  }

  Reply repeat(String id, Command command) {
    party.onCommand(0, id, command);
    Effects effects = party.flush(true, 512, 32);
    List<Effects.Answered> answers = new ArrayList<>(effects.confirmations());
    answers.addAll(effects.replies());
    assertThat(answers).as(id).hasSize(1);
    return answers.getFirst().reply();
  }
}
