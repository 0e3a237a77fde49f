package org.keelrow.node.api.commands;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.keelrow.node.api.ScriptedHost.ALICE;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.node.api.access.Caller;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

class QuotedRatesTest {
  private static final Caller DESK = caller("desk");
  private static final long HOUR = 1800;

  @TempDir Path folder;

  @Test
  void aQuoteThatFindsNoRoomStillHoldsItsOpenForItsHour() {
    ScriptedHost host = new ScriptedHost(folder);
    QuotedRates quoted = new QuotedRates(host, 2);
    for (int n = 1; n <= 4; n++) {
      host.height = n;
      quoted.put(DESK, ALICE, open(n), 100 * n);
    }
    assertThat(quoted.get(DESK, ALICE, open(1))).isEqualTo(100);
    assertThat(quoted.get(DESK, ALICE, open(2))).isEqualTo(100);
    assertThat(quoted.get(DESK, ALICE, open(4))).isEqualTo(100);
    assertThat(quoted.get(caller("other"), ALICE, open(1))).isNull();
    host.height = 4 + HOUR;
    assertThat(quoted.get(DESK, ALICE, open(1))).isNull();
    assertThat(quoted.get(DESK, ALICE, open(4))).isEqualTo(400);
    host.height++;
    assertThat(quoted.get(DESK, ALICE, open(4))).isNull();
  }

  @Test
  void aDearerQuoteThatWasNeverShownLoosensNothingEvenIfItIsSaved() {
    ScriptedHost host = new ScriptedHost(folder);
    QuotedRates quoted = new QuotedRates(host, 2);
    quoted.put(DESK, ALICE, open(1), 100);
    host.script = _ -> new Reply.Failed(Refusal.OVERLOADED, "stopping");
    assertThatThrownBy(() -> quoted.put(DESK, ALICE, open(1), 200)).isInstanceOf(Refused.class);
    assertThat(quoted.get(DESK, ALICE, open(1))).isEqualTo(100);
    assertThat(host.submitted.stream().map(ScriptedHost.Submitted::command).distinct()).hasSize(1);
  }

  @Test
  void aDearerQuoteHoldsOnlyOnceTheCheaperOneHasLapsed() {
    ScriptedHost host = new ScriptedHost(folder);
    QuotedRates quoted = new QuotedRates(host, 2);
    for (long rate : new long[] {150, 100, 200, 300}) {
      host.height++;
      quoted.put(DESK, ALICE, open(1), rate);
    }
    host.height += HOUR - 2;
    assertThat(quoted.get(DESK, ALICE, open(1))).isEqualTo(100);
    host.height++;
    quoted.put(DESK, ALICE, open(1), 300);
    assertThat(quoted.get(DESK, ALICE, open(1))).isEqualTo(200);
    host.height += 2;
    assertThat(quoted.get(DESK, ALICE, open(1))).isEqualTo(300);
  }

  @Test
  void anOpenThatAQuoteHoldsKeepsItsLimit() {
    QuotedRates quoted = new QuotedRates(new ScriptedHost(folder), 2);
    var open =
        new Command.Open(
            1, BalanceRules.NAME, open(1).params(), "", Route.ANY, Ask.Scope.USUAL, false, 500);
    quoted.put(DESK, ALICE, open, 100);

    Command.Open held = quoted.hold(DESK, ALICE, open);

    assertThat(held.scope()).isNotEqualTo(open.scope());
    assertThat(held.limit()).isEqualTo(500);
  }

  private static Caller caller(String id) {
    return new Caller(AccessToken.newBuilder().setId(id).setRole(AccessToken.Role.TRADING).build());
  }

  private static Command.Open open(long stake) {
    var terms = new BalanceTerms(new Amounts(stake, stake), 1000);
    return new Command.Open(1, BalanceRules.NAME, terms.toBlob(), "", Route.ANY);
  }
}
