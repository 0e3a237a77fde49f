package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.keelrow.sim.PortfolioScene.AMPLE;
import static org.keelrow.sim.PortfolioScene.PRICE;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.PortfolioState;
import org.opentest4j.AssertionFailedError;

/** Alice has many portfolios called at once, and marks her forwards all the while. */
class DisplacedMarksTest {
  private static final int WINDOW = 30;
  private static final int DAY = 3 * WINDOW;
  private static final int CALL = 2 * WINDOW;
  private static final int PORTFOLIOS = 200;
  private static final int MARKS_A_BLOCK = 100;
  private static final Blob MARK = new ForwardOperation.Mark(PRICE * 99 / 100).toBlob();

  private final Scene scene =
      new Scene(
          1, false, new Params(Plan.BLOCK_MS, 40, WINDOW, 2000, Params.AS_MANY_AS_FIT, 0, 500));
  private final World world = scene.world;
  private final PortfolioScene p = new PortfolioScene(scene, DAY);
  private final Host alice = world.host(ALICE);
  private final List<Hash> forwards = open(100, () -> scene.askForForward(1000, 100_00));
  private final List<Hash> portfolios;
  private final List<Long> displacedAt = new ArrayList<>();
  private long tickets = 1_000_000;

  DisplacedMarksTest() {
    List<Clients.Request> opens =
        Stream.generate(() -> p.askToOpen(p.terms, AMPLE)).limit(PORTFOLIOS).toList();
    portfolios = opens.stream().map(Clients.Request::contract).toList();
    approve(opens, AMPLE);
    Blob trade = PortfolioScene.buying("t", 3, PRICE).toBlob();
    approve(
        portfolios.stream()
            .map(one -> scene.clients.ask(ALICE, new Command.Update(one, trade)))
            .toList(),
        0);
    alice.onReply =
        (_, reply) -> {
          if (reply instanceof Reply.Failed failed && failed.detail().contains("margin steps")) {
            displacedAt.add(world.height());
          }
        };
  }

  @Test
  void onANodeThatCannotDoBothEveryCallIsMetAndMarksThenGoOn() {
    alice.workTicks = 7;
    long calledAt = call();
    long metAt = markUntilMet(true);

    assertThat(metAt).isLessThan(calledAt + CALL);
    assertThat(displacedAt).isNotEmpty().allMatch(height -> height <= metAt + 1);
  }

  @Test
  @ExpectedToFail(
      value = "gauger-1: a node opens more portfolios than it can make steps for within one call",
      withExceptions = AssertionFailedError.class)
  void andSoOnOneThatIsTooSlowForTheStepsAlone() {
    alice.workTicks = 70;
    call();
    assertTrue(world.runUntil(CALL, () -> portfolios.stream().allMatch(this::isMet)));
  }

  @Test
  void slowHubsStopNoMarksOnANodeWithTimeToSpare() {
    Stream.concat(Scene.PATH.stream(), Stream.of(Scene.SPARE_HUB))
        .forEach(hub -> world.host(hub).workTicks = 60);
    long calledAt = call();

    assertThat(markUntilMet(false)).isGreaterThan(calledAt + CALL / 2);
    assertThat(displacedAt).isEmpty();
  }

  @Test
  void norDoStepsThatAreInGoodTime() {
    alice.workTicks = 1;
    call();
    markUntilMet(true);

    assertThat(displacedAt).isEmpty();
  }

  private long call() {
    p.seal(PRICE * 85 / 100);
    world.run(p.terms.correction() - 1);
    return world.height();
  }

  /** Gives the height at which the last step was signed, and marks for some blocks more. */
  private long markUntilMet(boolean mailQueues) {
    long end = world.height() + 3 * CALL;
    while (world.height() < end && !portfolios.stream().allMatch(this::isMet)) {
      mark(mailQueues);
    }
    long metAt = world.height();
    for (int block = 0; block < 5; block++) {
      mark(mailQueues);
    }
    return metAt;
  }

  private boolean isMet(Hash portfolio) {
    return PortfolioState.of(scene.view(BOB, portfolio).version().state()).paid() != 0;
  }

  private void mark(boolean mailQueues) {
    alice.mailUnreadUntil = mailQueues ? world.clock.now() + Clock.BLOCK / 4 : 0;
    for (int i = 0; i < MARKS_A_BLOCK; i++) {
      Hash forward = forwards.get((int) (++tickets % forwards.size()));
      alice.command(tickets, "mark " + tickets, new Command.Update(forward, MARK));
    }
    world.run(1);
  }

  private List<Hash> open(int count, Supplier<Clients.Request> ask) {
    List<Clients.Request> opens = Stream.generate(ask).limit(count).toList();
    opens.forEach(scene::done);
    return opens.stream().map(Clients.Request::contract).toList();
  }

  private void approve(List<Clients.Request> asked, long limit) {
    for (Hash portfolio : portfolios) {
      assertThat(
              world.runUntil(
                  DAY,
                  () ->
                      world.host(BOB).views().contract(portfolio) instanceof ContractView view
                          && !view.asks().isEmpty()))
          .isTrue();
      ContractView view = scene.view(BOB, portfolio);
      Step step = view.asks().getFirst().step();
      var decision = new Command.Decide(portfolio, step.id(), true, "", Long.MAX_VALUE, limit);
      scene.clients.ask(BOB, decision).shown = new DealAudit.Shown(step, view.version());
    }
    asked.forEach(scene::done);
    world.run(2);
  }
}
