package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.deploy.Custodian;
import org.keelrow.deploy.Folders;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Invitation;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Site;
import org.keelrow.deploy.Treasury;
import org.keelrow.deploy.TreasuryAccount;

/** A firm's custody on real processes, by the commands of the manual. */
class TreasuryTest extends OnAMachineTestBase {
  @TempDir Path office;

  @AfterEach
  void switchOffTheNewMachine() {
    Outcome.of("down --dir " + office.resolve("new"));
  }

  @Test
  void aFirmSweepsToItsTreasuryPaysFromItOnceAndIsRestoredByTwo() throws Exception {
    Layout.write(TwoDesks.blueprint(ports, 1_000_000_00), folder);
    Custodians firm = Custodians.make(office, "ann", "ben", "cy");
    keelrow("up --begin").done();
    keelrow("invite " + office.resolve("invitation")).done();
    String cards = firm.cards("ann", "ben", "cy");
    String two = firm.present("ann", "cy");
    String place = " @vault --invitation @invitation";
    String make = "treasury new" + place + " --name vault" + cards;
    assertThat(keelrow(make.replace("@", office + "/") + two).failed(1)).contains("has a node");
    assertThat(meet(make + firm.present("ann")).failed(1)).contains("needs two");
    String sponsor = meet(make + two).done().lines().toList().getLast();
    meet("treasury check @vault" + firm.present("ben", "cy")).done();
    assertThat(meet("restore @vault --no-start" + two).failed(1)).contains("is a treasury");
    assertThat(meet("treasury show" + place, false).failed(1)).contains("no account yet");
    keelrow(sponsor.replace("keelrow ", "").replace(" DOLLARS", " 1") + " --as bob").done();

    assertThat(keelrow("policy --sweep alice:0 --as bob").failed(1)).contains("no treasury");
    assertThat(keelrow("policy --sweep vault:100,000 --as bob").done())
        .contains("above $100,000.00 to vault");
    await(
        "the sweep", () -> meet("treasury show" + place, false).out().contains("vault has $899,"));

    Files.copy(office.resolve("vault"), office.resolve("copy"));
    String pay = "treasury pay" + place + " alice 1,000 --reference ";
    assertThat(meet(pay + "first" + firm.present("ben")).failed(1)).contains("needs two");
    assertThat(meet(pay.replace("1,000", "900,000") + "all" + two).failed(1)).contains("at most");
    assertThat(meet(pay + "first" + two).done()).startsWith("Paid $1,000.00");
    assertThat(meet(pay + "first" + two).done()).contains("already paid");
    assertThat(meet(pay.replace("@vault", "@copy") + "first" + two).done()).contains("already");
    assertThat(office.resolve("copy.payments")).as("what it was shown").content().hasLineCount(1);
    assertThat(meet(pay.replace("alice", "bob") + "first" + two).failed(1)).contains("reference");
    assertThat(meet(pay + "First" + two).failed(1)).contains("'first'");
    dieBeforeSending("second");
    assertThat(meet(pay + "second" + two).done()).startsWith("Paid");
    assertThat(meet("treasury show" + place, false).done()).contains("vault has $897,");
    awaitOutput("money --as alice", 0, "$12,000.00");

    keelrow("backup " + office.resolve("backup") + " --node bob" + cards).done();
    Home bob = new Site(folder).home("bob");
    takeAway(bob);
    Folders.delete(bob.folder());
    String onNew = " --dir " + office.resolve("new");
    Outcome.of("restore " + office.resolve("backup") + two + onNew).done();
    assertThat(Outcome.of("policy" + onNew).done()).contains("to vault");
    assertThat(Outcome.of("policy --sweep off" + onNew).done()).doesNotContain("vault");
  }

  /** Its signed transfer is saved by then, and holds up any other. */
  private void dieBeforeSending(String reference) {
    List<Custodian> two =
        List.of("ann", "ben").stream()
            .map(
                name ->
                    Custodian.unlock(office.resolve(name + ".key"), () -> "the words of " + name))
            .toList();
    Treasury treasury = Treasury.at(office.resolve("vault"));
    try (var account =
        new TreasuryAccount(treasury, Invitation.read(office.resolve("invitation")))) {
      int own = account.number().orElseThrow();
      Runnable powerCut =
          () -> {
            throw new IllegalStateException("power cut");
          };
      assertThatThrownBy(
              () -> account.pay(own, 0, 1_000_00, reference, false, it -> it.open(two), powerCut))
          .hasMessage("power cut");
      assertThatThrownBy(() -> account.pay(own, 0, 1, "other", false, it -> it.open(two), powerCut))
          .hasMessageContaining("may still happen");
    }
  }

  private Outcome meet(String line) {
    return meet(line, true);
  }

  private Outcome meet(String line, boolean takesAFolder) {
    return Outcome.of((line + (takesAFolder ? " --dir @none" : "")).replace("@", office + "/"));
  }
}
