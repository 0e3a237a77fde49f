package org.keelrow.node.api.commands;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.api.sheet.Period;
import org.keelrow.node.api.blotter.Trade;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.StripTerms;

class EarlierOpensTest {
  @ParameterizedTest
  @CsvSource({"DAY, 2", "HALF_DAY, 1"})
  void aReusedIdIsTriedUnderTheOldRulesOnlyIfTheyHaveItsUnit(LotUnit unit, int tries) {
    var trade = new Trade(1, true, "C5", 2, Period.read("2099-03"), 5, unit, 100, 30, 40);
    StripTerms terms = trade.terms(1000, 86_400, 2000);
    var reused = new Reply.Failed(Refusal.REQUEST_REUSED, "another request has it");
    List<Command> sent = new ArrayList<>();
    List<Reply> heard = new ArrayList<>();
    EarlierOpens.submit(
        (command, callback) -> {
          sent.add(command);
          callback.accept(reused);
        },
        new Command.Open(1, terms.rules(), terms.toBlob(), "", Route.ANY),
        _ -> {},
        heard::add);
    assertThat(sent).hasSize(tries);
    assertThat(heard).containsExactly(reused);
  }
}
