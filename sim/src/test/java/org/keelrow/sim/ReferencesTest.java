package org.keelrow.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** A trade id opens one contract, and a blotter's row under it comes before trust. */
class ReferencesTest {
  private final Scene scene = new Scene(1);

  @Test
  void aSecondOpenUnderOneReferenceFailsAlsoAfterARestart() {
    Clients.Request first = open(ALICE, "T1");
    Clients.Request second = open(ALICE, "T1");
    scene.done(first);
    assertInUse(second, first.contract());

    scene.restart(ALICE);
    scene.restart(BOB);
    assertInUse(open(ALICE, "T1"), first.contract());
    assertInUse(open(BOB, "T1"), first.contract());
    scene.done(open(ALICE, "T2"));
    scene.audit();
  }

  @Test
  void twoEndsThatOpenOneTradeAtOnceDoNotGetTwoContracts() {
    open(ALICE, "T1");
    open(BOB, "T1");
    scene.world.runUntil(2 * Scene.WINDOW, () -> false);
    assertThat(scene.world.host(ALICE).contracts())
        .filteredOn(ContractView::isOpened)
        .hasSizeLessThan(2);
  }

  @Test
  void aReferenceIsFreeOnceItsContractIsSettled() {
    Hash contract = scene.done(open(ALICE, "T1")).contract();
    scene.done(scene.clients.ask(ALICE, new Command.Settle(contract, 0L)));
    assertThat(scene.done(open(ALICE, "T1")).contract()).isNotEqualTo(contract);
  }

  @Test
  void trustLeavesAnOpenToTheBlotterThatHasARowForIt() {
    Blob id = new Blob("T1".getBytes(UTF_8));
    scene.done(scene.clients.ask(BOB, new Command.PutNotes(Map.of(id, id))));
    Clients.Request open = open(ALICE, "T1");
    scene.world.runUntil(Scene.WINDOW / 2, () -> false);
    assertThat(scene.view(BOB, open.contract()).phase()).isEqualTo(ContractView.Phase.INVITED);
  }

  @Test
  void aReferenceIsTheSameHoweverItsAccentsAreWritten() {
    Hash first = scene.done(open(ALICE, "G\u00e9nova")).contract();
    assertInUse(open(ALICE, "Ge\u0301nova"), first);

    Blob id = new Blob("Se\u0300te".getBytes(UTF_8));
    scene.done(scene.clients.ask(BOB, new Command.PutNotes(Map.of(id, id))));
    Clients.Request open = open(ALICE, "S\u00e8te");
    scene.world.runUntil(Scene.WINDOW / 2, () -> false);
    assertThat(scene.view(BOB, open.contract()).phase()).isEqualTo(ContractView.Phase.INVITED);
  }

  @Test
  void aContractThatWasAcceptedHoldsItsReferenceAgainstEveryone() {
    Hash first = scene.done(open(ALICE, "T1")).contract();
    assertInUse(open(BOB, Scene.SPARE_HUB, "T1"), first);
    Clients.Request other = open(Scene.SPARE_HUB, BOB, "T1");
    scene.world.runUntil(Scene.WINDOW / 2, () -> false);
    assertThat(scene.view(BOB, other.contract()).phase()).isEqualTo(ContractView.Phase.INVITED);
  }

  private Clients.Request open(int first, String reference) {
    return open(first, ALICE + BOB - first, reference);
  }

  private Clients.Request open(int first, int second, String reference) {
    Amounts stakes = new Amounts(Scene.STAKE, Scene.STAKE);
    Blob terms = new BalanceTerms(stakes, scene.world.height() + 2 * Scene.LEASE).toBlob();
    return scene.clients.ask(
        first, new Command.Open(second, BalanceRules.NAME, terms, reference, Route.ANY));
  }

  private void assertInUse(Clients.Request request, Hash holder) {
    assertThat(scene.ended(request).outcome)
        .isInstanceOfSatisfying(
            Reply.Failed.class,
            failed -> {
              assertThat(failed.code()).isEqualTo(Refusal.WRONG_STATE);
              assertThat(failed.detail()).contains(holder.toString());
            });
  }
}
