package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.sim.Scene.ALICE;
import static org.keelrow.sim.Scene.BOB;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.ForwardOperation;

/**
 * Alice has accepted two marks of Bob's, and he claims the version before them while she is away.
 */
class DefendedMarksTest {
  private static final int UNSHOWN_TAG = 3;

  private final Scene scene = Scene.withCheats(List.of(BOB));
  private final World world = scene.world;
  private final Host alice = world.host(ALICE);
  private final Hash contract = scene.openForward(2 * Scene.LEASE);
  private final ContractView opened = scene.view(BOB, contract);

  DefendedMarksTest() {
    for (int rise = 1; rise <= 2; rise++) {
      var mark = new ForwardOperation.Mark(Scene.PRICE + rise);
      scene.done(scene.clients.ask(BOB, new Command.Update(contract, mark.toBlob())));
    }
    world.run(1);
  }

  @Test
  void herKeepersAnswerWithTheLastMark() {
    assertDefended();
  }

  @Test
  void aMarkThatRelease07LeftSealedIsShownAtTheNextStart() {
    alice.kill();
    byte[] key = Records.key(ALICE, Records.Kind.CONTRACT, contract);
    byte[] sealed =
        new Out()
            .u8(UNSHOWN_TAG)
            .raw(Records.beginContract(opened.signed()).flag(false).toBytes())
            .raw(requireNonNull(alice.keepers.disk.peek(key)))
            .toBytes();
    alice.keepers.disk.apply(List.of(new Write(key, sealed)));
    alice.start();
    world.run(1);

    assertDefended();
  }

  private void assertDefended() {
    alice.kill();
    world.chain.submitNow(BOB, new Item.ClaimContract(opened.terms(), opened.signed()));
    world.run(Scene.WINDOW + 2);

    assertThat(requireNonNull(world.chain.claimOn(contract)).shown())
        .isEqualTo(scene.view(ALICE, contract).version());
    assertThat(world.chain.balance(BOB).bondsLost()).isPositive();
  }
}
