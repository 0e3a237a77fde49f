package org.keelrow.sim;

import java.util.List;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.message.ChannelMessage;

/** The cheats withdraw alone by any version, and prove every proxy as often as they can. */
final class LoneCheats {
  private final World world;
  private final Loot loot;
  private final Claims claims;
  private final Dice dice;
  private final int percent;

  LoneCheats(World world, Loot loot, Claims claims) {
    this.world = world;
    this.loot = loot;
    this.claims = claims;
    dice = new Dice(Long.reverse(world.plan.seed()));
    percent = dice.oneOf(0, 0, 5, 25);
  }

  void onBlock(Block block) {
    if (percent == 0 || !world.chain.ledger.rules().edition().hasLoneWithdrawals()) {
      return;
    }
    if (dice.percent(percent)) {
      withdraw(dice.pick(world.chain.channels()).id());
    }
    for (Status status : block.statuses()) {
      if (status instanceof Status.Lease lease && dice.percent(percent)) {
        withdraw(dice.pick(loot.seen.terms(lease.address()).channels()));
      }
    }
    for (Status.Channel channel : world.chain.channels()) {
      if (channel.lone().window() != null) {
        proveAll(channel);
        if (dice.percent(3)) {
          claims.claimChannel(channel.id());
        }
      }
    }
  }

  /** Takes out the money that an honest neighbour is just locking, or signing away. */
  void onLetter(Wires.Letter letter) {
    if (letter.message() instanceof ChannelMessage about
        && !(about instanceof ChannelMessage.Ping)
        && dice.percent(percent)) {
      withdraw(about.channel());
    }
  }

  private void withdraw(int id) {
    Status.Channel channel = world.chain.ledger.channel(id);
    if (channel == null || !world.chain.ledger.rules().edition().hasLoneWithdrawals()) {
      return;
    }
    List<Cosigned<ChannelVersion>> versions = loot.ofChannel(id);
    int at = versions.size() - dice.oneOf(1, 1, 2, 3, 99);
    long total = dice.percent(70) ? In.MAX_CENTS : dice.between(1, channel.deposited().total());
    claims.submit(
        channel.accounts(),
        new Item.WithdrawAlone(
            id, channel.lone().count(), total, at < 0 ? null : versions.get(at)));
  }

  private void proveAll(Status.Channel channel) {
    Cosigned<ChannelVersion> shown = world.chain.ledger.signedChannel(channel.id());
    Hash root = shown == null ? Hash.ZERO : shown.body().root();
    long named = world.chain.named(world.chain.channel(channel.id()).shown());
    for (int slot : loot.proxies(root).keySet()) {
      claims.submit(
          channel.accounts(), new Item.ProveProxy(channel.id(), loot.prove(root, slot), named));
    }
  }
}
