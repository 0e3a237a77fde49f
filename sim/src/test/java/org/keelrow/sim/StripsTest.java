package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;
import static org.keelrow.sim.Scene.LEASE;
import static org.keelrow.sim.Scene.STAKE;
import static org.keelrow.sim.Scene.WINDOW;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** The other end cannot approve the months of a strip that suit it, and leave the rest. */
class StripsTest {
  private final Scene scene = new Scene(1);
  private List<Clients.Request> months = List.of();

  @BeforeEach
  void offerAQuarter() {
    scene.done(scene.clients.ask(BOB, new Command.SetPolicy(Policy.DEFAULT)));
    Blob terms = new BalanceTerms(new Amounts(STAKE, STAKE), 2 * LEASE).toBlob();
    months =
        IntStream.rangeClosed(1, 3)
            .mapToObj(
                n -> new Command.Open(BOB, BalanceRules.NAME, terms, "Q#" + n + "of3", Route.ANY))
            .map(open -> scene.clients.ask(ALICE, open))
            .toList();
    scene.world.run(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noMonthOpensUntilAllAreApproved(boolean restart) {
    decide(0, true);
    decide(2, true);
    scene.world.run(2);
    assertThat(scene.world.host(ALICE).leases()).isEmpty();
    if (restart) {
      scene.restart(ALICE);
    }
    decide(1, true);
    scene.world.run(2);
    assertThat(scene.world.host(ALICE).contracts()).hasSize(3).allMatch(ContractView::isOpened);
    scene.audit();
  }

  @Test
  void oneRejectedMonthFailsThemAll() {
    decide(0, true);
    decide(1, false);
    scene.world.run(WINDOW);
    assertThat(months).allMatch(month -> month.hasEnded() && !month.isDone());
    scene.audit();
  }

  @Test
  void aMonthThatIsLeftToExpireFailsThemAll() {
    decide(0, true);
    decide(1, true);
    assertThat(months).noneMatch(month -> scene.ended(month).isDone());
  }

  private void decide(int month, boolean approve) {
    ContractView offer = scene.view(BOB, months.get(month).contract());
    long ask = offer.asks().getFirst().step().id();
    scene.done(scene.clients.ask(BOB, new Command.Decide(offer.address(), ask, approve)));
  }
}
