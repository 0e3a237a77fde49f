package org.keelrow.node.api.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.YearMonth;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.keelrow.api.sheet.Period;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.node.api.blotter.Trade;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.store.Records;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.PortfolioTerms;
import org.keelrow.rules.StripTerms;

class EarlierOpensTest {
  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource(names = {"DAY", "HALF_DAY"})
  void anIdThatIsNewOrAnothersOrItsOwnLeavesTheOpenAsItIs(LotUnit unit) {
    var host = new ScriptedHost(folder);
    var trade = new Trade(1, true, "C5", 2, Period.read("2099-03"), 5, unit, 100, 30, 40);
    StripTerms terms = trade.terms(1000, 86_400, 2000);
    var open = new Command.Open(1, terms.rules(), terms.toBlob(), "", Route.ANY);
    save(host, "own", open);
    save(host, "another", new Command.Transfer(1, 5));

    for (String id : List.of("new", "own", "another")) {
      assertThat(EarlierOpens.asTaken(host.views(ScriptedHost.ALICE), null, id, open))
          .isSameAs(open);
    }
  }

  @Test
  void aPortfolioThatWasAskedForBeforeTheUpgradeKeepsItsRules() {
    var host = new ScriptedHost(folder);
    var index = new PortfolioTerms.Index("C5", LotUnit.DAY, 200_000);
    var terms =
        new PortfolioTerms(2, List.of(index), YearMonth.of(2099, 3), 1, 99, 24, 1_500_000, 5, 1, 1);
    save(host, "earlier", open(terms));

    Views views = host.views(ScriptedHost.ALICE);
    Command.Open now = open(terms.under(2));
    assertThat(EarlierOpens.asTaken(views, null, "earlier", now)).isEqualTo(open(terms));
    assertThat(EarlierOpens.asTaken(views, null, "new", now)).isSameAs(now);
  }

  private static Command.Open open(PortfolioTerms terms) {
    return new Command.Open(1, terms.rules().name(), terms.toBlob(), "", Route.ANY);
  }

  /** A pending request's record, as 0.4.0 wrote it. */
  static void save(ScriptedHost host, String id, Command.Once command) {
    int party = ScriptedHost.ALICE;
    host.values.put(
        new Blob(Records.key(party, Records.Kind.REQUEST, Requests.idOf(party, id))),
        Records.begin(null).i64(Requests.digestOf(command)).count(1).u8(0).flag(false).toBytes());
  }
}
