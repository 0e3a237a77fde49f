package org.keelrow.sim;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;

/**
 * Checks that a party has its money by the first height that it promised, and that this height is
 * within the manual's bound. The bound comes from the ledger and the letters, and uses none of the
 * party's code, so a promise cannot be kept by moving it.
 */
final class PromisedHeights {
  /** The figures of docs/reference/waits-and-prices.md#when-money-is-back. */
  private static final int WINDOWS_AFTER_THE_WAIT = 11;

  private static final int LEASES_IN_90_DAYS = 45;

  private final World world;
  private final Host host;
  private final Map<Object, Long> promised = new HashMap<>();
  private final Set<Object> standing = new HashSet<>();

  /** When each payout that was queued in time expires. Only full blocks can make those late. */
  private final Map<Object, Long> queuedUntil = new HashMap<>();

  /** The ends of leases' windows before the latest block, which the party cannot have read yet. */
  private final Map<Hash, Long> windowEnds = new HashMap<>();

  /** Promises that counted on a window which that block cut short. The next one must not. */
  private final Set<Object> outdated = new HashSet<>();

  PromisedHeights(World world, Host host) {
    this.world = world;
    this.host = host;
  }

  void watchFrom(long height) {
    world.chain.queueReaders.add(this::onSubmission);
    world.chain.watchers.add(
        block -> {
          if (block.height() >= height && !host.isRetired()) {
            onBlock(block);
          }
          noteWindows(block);
        });
  }

  /**
   * The latest height that may be promised now for a lease's proxy, or what is half signed of it.
   */
  long bound(Hash lease, boolean halfSigned) {
    long length = world.plan.params().lease();
    long patience = Math.max(3L * world.window(), length / 8);
    long wait = patience;
    if (!world.plan.isHub(host.account)) {
      wait += Math.max(0, patience / 2 - 3L * world.window());
    } else if (halfSigned) {
      wait = (1 + LEASES_IN_90_DAYS) * length;
    } else if (world.chain.handedOff.contains(lease)) {
      // The hub may not have read yet that a close has sent the pot back.
      wait = length;
    }
    return endOf(lease, halfSigned) + wait + (long) WINDOWS_AFTER_THE_WAIT * world.window();
  }

  void check(Object lock, long backBy, LongSupplier bound) {
    standing.add(lock);
    boolean again = outdated.remove(lock);
    if (promised.putIfAbsent(lock, backBy) == null || again) {
      long latest = bound.getAsLong();
      if (backBy > latest && !again) {
        outdated.add(lock);
        latest += blocksJustCutFrom(lock);
      }
      Check.REPORTS_TRUE.that(
          backBy <= latest, "%s promises %s by %d, which is after %d", host, lock, backBy, latest);
    }
    long due = promised.getOrDefault(lock, backBy);
    Check.REPORTS_TRUE.that(world.height() <= due, "%s promised %s by %d", host, lock, due);
  }

  private long blocksJustCutFrom(Object lock) {
    return lock instanceof Hash lease
        ? Math.max(0, windowEnds.getOrDefault(lease, 0L) - endOf(lease, false))
        : 0;
  }

  private void noteWindows(Block block) {
    for (Status status : block.statuses()) {
      if (status instanceof Status.Lease lease) {
        windowEnds.put(lease.address(), lease.window() == null ? 0 : lease.window().end());
      }
    }
  }

  private long endOf(Hash lease, boolean mayBeLive) {
    // A lease that no letter has shown yet was drafted just now.
    LeaseTerms terms = world.archive.leases.get(lease);
    Status.Lease status = world.chain.ledger.lease(lease);
    long end =
        terms == null ? world.height() + world.window() : Math.max(world.height(), terms.armBy());
    if (status != null && status.window() != null) {
      end = Math.max(end, status.window().end());
    }
    if (!mayBeLive) {
      return end;
    }
    end += world.plan.params().lease();
    for (LeaseVersion version : world.archive.versionsOfLease(lease)) {
      end = version instanceof LeaseVersion.Active term ? Math.max(end, term.deadline()) : end;
    }
    return end + 3L * world.window();
  }

  private void onSubmission(Submission submission) {
    if (submission instanceof Tx tx && tx.sender() == host.account) {
      for (Item item : tx.items()) {
        if (item instanceof Item.PayProxy(_, Item.Proven proven)
            && world.height() < promised.getOrDefault(proven.proxy().lease(), Long.MAX_VALUE)) {
          queuedUntil.merge(proven.proxy().lease(), tx.expiry(), Math::max);
        }
      }
    }
  }

  private void onBlock(Block block) {
    // The party has a window in which to queue it again.
    queuedUntil.values().removeIf(expiry -> expiry + world.window() < block.height());
    if (block.transactions() >= world.plan.params().blockCap()) {
      queuedUntil.keySet().forEach(lease -> promised.computeIfPresent(lease, (_, due) -> due + 1));
    }
    standing.clear();
    for (LeaseView lease : host.leases()) {
      if (lease.stage() == LeaseView.Stage.RECOVERING && lease.locked() > lease.withdrawn()) {
        check(lease.address(), lease.backBy(), () -> bound(lease.address(), false));
      }
    }
    host.views().channels(0, this::checkHalfSigned);
    promised.keySet().retainAll(standing);
    queuedUntil.keySet().retainAll(standing);
    outdated.retainAll(standing);
  }

  private boolean checkHalfSigned(ChannelView channel) {
    if (channel.halfSigned() > 0) {
      check(
          List.of("what is half signed", channel.version(), channel.changing()),
          host.views().halfSignedBackBy(channel, world.height()),
          () ->
              channel.changing().stream()
                  .mapToLong(lease -> bound(lease, true))
                  .max()
                  .orElse(world.height()));
    }
    return true;
  }
}
