package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.ledger.Ledger;
import org.keelrow.protocol.ledger.UnsupportedEdition;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.party.RecordCodecs;
import org.keelrow.protocol.store.Records;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.StandardRules;

/** What parties and the ledger store, sampled in the middle of schedules, read back and fuzzed. */
class StoredStateTest {
  private final Dice dice = new Dice(1);
  private final Set<Records.Kind> seen = EnumSet.noneOf(Records.Kind.class);
  private int refused;

  @Test
  void aPartysRecordsReadBackAndRefuseDamageCleanly() {
    sample(world -> checkRecords(world, dice.pick(world.honest())));
    // A notice is seldom there for long enough to be sampled.
    Scene scene = new Scene(1);
    Hash contract = scene.open(10 * Scene.WINDOW);
    scene.world.wires.gates.add(letter -> !(letter.message() instanceof ContractMessage.Propose));
    scene.pay(Scene.ALICE, contract, 500);
    scene.world.run(1);
    checkRecords(scene.world, scene.world.host(Scene.ALICE));
    checkAWarningOfLowCollateral();

    assertThat(EnumSet.complementOf(EnumSet.copyOf(seen)))
        .containsExactly(
            Records.Kind.NOTE,
            Records.Kind.INSTALMENT,
            Records.Kind.TOKEN_USE,
            Records.Kind.BOOKMARK,
            Records.Kind.SEGMENT,
            Records.Kind.AUDIT,
            Records.Kind.DELTAS);
    assertThat(refused).isPositive();
  }

  @Test
  void theLedgersImageReadsBackAndRefusesDamageCleanly() {
    sample(
        world -> {
          List<byte[]> image = chunks(world.chain.ledger);
          assertThat(chunks(restore(world, image))).containsExactlyElementsOf(image);
          for (int i = 0; i < image.size(); i++) {
            int part = i;
            List<byte[]> damaged = new ArrayList<>(image);
            fuzz(
                image.get(part),
                mutant -> {
                  damaged.set(part, mutant);
                  restore(world, damaged);
                });
          }
        });
    assertThat(refused).isPositive();
  }

  /** Few schedules move a price that far. */
  private void checkAWarningOfLowCollateral() {
    Scene scene = new Scene(1);
    var _ = scene.openForward(2 * Scene.LEASE);
    long price = Scene.PRICE + Scene.STAKE / 10;
    scene.world.chain.submitNow(
        scene.world.plan.outsider(),
        new Item.PostFixing(Workload.INDEX, 100, 1, price, LotUnit.DAY.word(), false));
    scene.world.run(3);
    checkRecords(scene.world, scene.world.host(Scene.ALICE));
  }

  private void checkRecords(World world, Host host) {
    Disk disk = host.keepers.disk;
    disk.scan(
        new byte[0],
        new byte[0],
        (key, value) -> {
          seen.add(RecordCodecs.kindOf(key));
          assertThat(RecordCodecs.recode(disk, key, value, world.plan.params())).isEqualTo(value);
          fuzz(value, mutant -> RecordCodecs.recode(disk, key, mutant, world.plan.params()));
          return true;
        });
  }

  private void sample(Consumer<World> check) {
    for (long seed = 0; seed < 40; seed++) {
      Schedule schedule = new Schedule(Plan.of(seed), null);
      World world = schedule.world;
      for (int i = 0; i < 6; i++) {
        world.clock.at(
            dice.between(0, world.plan.blocks() * Clock.BLOCK), () -> check.accept(world));
      }
      schedule.run();
    }
  }

  private void fuzz(byte[] whole, Consumer<byte[]> decode) {
    for (int i = 0; i < 10; i++) {
      int at = dice.below(whole.length);
      byte[] mutant = Arrays.copyOf(whole, dice.percent(10) ? at + 1 : whole.length);
      mutant[at] = (byte) dice.below(dice.oneOf(8, 256));
      try {
        decode.accept(mutant);
      } catch (Malformed | UnsupportedEdition expected) {
        refused++;
      } catch (RuntimeException crash) {
        throw new AssertionError("decoding " + new Blob(mutant), crash);
      }
    }
  }

  private static Ledger restore(World world, List<byte[]> image) {
    return Ledger.read(world.genesis, Stamps.SCHEME, StandardRules.BOOK, image.iterator());
  }

  private static List<byte[]> chunks(Ledger ledger) {
    List<byte[]> chunks = new ArrayList<>();
    ledger.image().write(chunks::add);
    return chunks;
  }
}
