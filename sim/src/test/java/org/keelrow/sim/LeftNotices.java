package org.keelrow.sim;

import java.util.ArrayList;
import java.util.List;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.ledger.Checked;
import org.keelrow.protocol.ledger.Seconders;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.store.Notices;
import org.keelrow.protocol.store.Records;

/** What keepers do with a party's notices. One that lies keeps them all, saved or not. */
final class LeftNotices {
  private static final Hash LIAR = new Hash(0, 0, 0, 1);
  private static final Hash CUT_OFF = new Hash(0, 0, 0, 2);
  static final List<Hash> KEEPERS = List.of(LIAR, CUT_OFF, new Hash(0, 0, 0, 3));

  private final Seconders atTheLedger = new Seconders();
  private final World world;
  private final Keepers keepers;
  private final List<Tx> hoard = new ArrayList<>();
  private final Dice dice;
  private final int liesPercent;

  LeftNotices(World world, Keepers keepers) {
    this.world = world;
    this.keepers = keepers;
    dice = new Dice(31 * world.plan.seed() + keepers.account);
    liesPercent = world.plan.weather() == Plan.Weather.CALM ? 0 : dice.oneOf(0, 0, 20, 100);
    keepers.readers.add(
        write -> {
          if (Records.holdsNotices(write.key()) && write.value() != null) {
            hoard.addAll(Notices.in(write.value()));
          }
        });
    world.chain.watchers.add(_ -> onBlock());
  }

  /** The records of notices that are saved. */
  List<byte[]> saved() {
    List<byte[]> values = new ArrayList<>();
    byte[] prefix = Records.prefix(keepers.account, Records.Kind.NOTICES);
    keepers.disk.scan(prefix, prefix, (_, value) -> values.add(value));
    return values;
  }

  /** The liar does, under its own name and a stranger's. */
  void sendAllEverSeen() {
    hoard.forEach(notice -> send(notice, List.of(LIAR, Hash.ZERO)));
  }

  /** So does a second keeper, as one would that had missed every withdrawal. */
  void secondAllEverSeen() {
    hoard.forEach(notice -> send(notice, List.of(LIAR, CUT_OFF)));
  }

  private void onBlock() {
    if (keepers.watching) {
      for (byte[] value : saved()) {
        Notices.dueIn(value, world.height()).forEach(due -> send(due, KEEPERS.subList(1, 3)));
      }
    }
    if (dice.percent(liesPercent)) {
      dice.any(hoard).ifPresent(notice -> send(notice, List.of(dice.percent(50) ? LIAR : CUT_OFF)));
    }
  }

  private void send(Tx notice, List<Hash> senders) {
    if (!world.chain.heldUp.test(notice.sender())) {
      world.clock.after(dice.between(1, 200), () -> senders.forEach(one -> arrive(notice, one)));
    }
  }

  private void arrive(Tx notice, Hash sender) {
    try {
      atTheLedger.require(
          new Checked.Items(notice.sender(), notice.expiry(), notice.items()), sender);
    } catch (Refused unseconded) {
      return;
    }
    world.chain.submitNow("keeper" + keepers.account, notice);
  }
}
