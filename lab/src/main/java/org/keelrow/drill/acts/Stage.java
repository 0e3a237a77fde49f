package org.keelrow.drill.acts;

import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.Errors;
import org.keelrow.drill.audit.Exports;
import org.keelrow.drill.audit.LedgerRecord;
import org.keelrow.drill.audit.Misconduct;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Testbed;
import org.keelrow.drill.run.Threads;
import org.keelrow.drill.scenario.Act;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.rules.Refusal;

/** What every act works with. */
record Stage(
    Run run, LedgerRecord ledger, Misconduct misconduct, Exports exports, Testbed network) {
  private static final int REPEAT_BLOCKS = 3;

  /** An item that a cheat sends, and how to tell from the blocks that it was taken. */
  record Attempt(int sender, Item item, BooleanSupplier taken) {}

  /** The act's share of the candidates, and at least one. The seed decides which. */
  <T> List<T> share(Act act, Collection<T> candidates, Function<T, Object> name) {
    Map<Long, T> byLot = new TreeMap<>();
    for (T candidate : candidates) {
      byLot.put(
          run.scenario()
              .random(act.kind() + " " + act.atS() + " " + name.apply(candidate))
              .nextLong(),
          candidate);
    }
    return byLot.values().stream().limit((long) Math.ceil(act.share() * byLot.size())).toList();
  }

  /** The hub's channels that have had no claim. */
  List<Status.Channel> channelsOf(int hub) {
    return ledger.channels().stream()
        .filter(channel -> channel.isUsable() && channel.accounts().contains(hub))
        .toList();
  }

  /** Reads from a party's node, unless a fault has made that impossible. */
  void ifUp(int party, Runnable reading) {
    long started = System.nanoTime();
    try {
      if (!run.nodeOf(party).isDown()) {
        reading.run();
      }
    } catch (StatusRuntimeException failure) {
      if (!Errors.isTransient(Errors.codeOf(failure)) && !run.nodeOf(party).wasDownSince(started)) {
        throw failure;
      }
    }
  }

  Attempt claim(int sender, int channel, @Nullable Cosigned<ChannelVersion> version) {

    return new Attempt(
        sender,
        new Item.ClaimChannel(channel, version),
        () -> {
          Status.Window window = ledger.channel(channel).window();
          return window != null && window.sender() == sender;
        });
  }

  /** An attempt about a lease, which is taken if the sender comes to have a window open on it. */
  Attempt onLease(int sender, Hash lease, Item item) {
    misconduct.disputes(lease);
    return new Attempt(
        sender,
        item,
        () -> {
          Status.Lease status = ledger.lease(lease);
          Status.Window window = status == null ? null : status.window();
          return window != null && window.sender() == sender;
        });
  }

  /** A fast hand-off, which is taken if the lease comes to have an unjudged pot of the sender's. */
  Attempt handOffFast(int sender, LeaseTerms terms, int hop) {
    Hash lease = terms.address();
    misconduct.disputes(lease);
    return new Attempt(
        sender,
        new Item.FastHandOff(terms, hop),
        () -> {
          Status.Lease status = ledger.lease(lease);
          Status.Unjudged pot = status == null ? null : status.unjudged();
          return pot != null && pot.sender() == sender;
        });
  }

  /** Sends each attempt until it is in a block or refused for good, or patience runs out. */
  Play.Score cheat(List<Attempt> attempts) {
    attempts.forEach(attempt -> misconduct.cheats(attempt.sender()));
    attempts.forEach(attempt -> network.disown(attempt.sender(), attempt.item()));
    Set<Attempt> open = new LinkedHashSet<>(attempts);
    Set<Attempt> refused = ConcurrentHashMap.newKeySet();
    Set<Attempt> taken = new HashSet<>();
    long expiry = ledger.height() + 3L * run.network().params().window();
    Duration pause = Duration.ofMillis((long) REPEAT_BLOCKS * run.network().params().blockMs());
    long started = System.nanoTime();
    while (!open.isEmpty()
        && ledger.height() <= expiry
        && System.nanoTime() - started < run.patience().toNanos()) {
      open.parallelStream().forEach(attempt -> send(attempt, expiry, refused));
      Threads.await(
          pause,
          () -> {
            open.stream().filter(attempt -> attempt.taken().getAsBoolean()).forEach(taken::add);
            open.removeIf(
                attempt ->
                    taken.contains(attempt) || refused.contains(attempt) || isOvertaken(attempt));
            return open.isEmpty();
          });
    }
    return new Play.Score(attempts.size(), taken.size());
  }

  /** Whether someone else got there first. The ledger says only that the thing is already done. */
  private boolean isOvertaken(Attempt attempt) {
    Status.Lease lease =
        switch (attempt.item()) {
          case Item.HandOff handOff -> ledger.lease(handOff.terms().address());
          case Item.FastHandOff handOff -> ledger.lease(handOff.terms().address());
          case Item.ClaimLease claim -> ledger.lease(claim.terms().address());
          default -> null;
        };
    return (lease != null && (lease.verdict() != null || lease.pot() != null))
        || (attempt.item() instanceof Item.ClaimChannel claim
            && !ledger.channel(claim.channel()).isUsable());
  }

  /** One item to a transaction, so that each gets its own receipt. */
  private void send(Attempt attempt, long expiry, Set<Attempt> refused) {
    Tx tx =
        Tx.sign(
            run.network().id(),
            attempt.sender(),
            run.signer(attempt.sender()),
            expiry,
            List.of(attempt.item()));
    var _ =
        run.ledger()
            .submit(tx)
            .thenAccept(
                receipt -> {
                  Refusal code = receipt.code();
                  if (code != null
                      && code != Refusal.OVERLOADED
                      && code != Refusal.NOT_READY
                      && code != Refusal.ALREADY_DONE) {
                    refused.add(attempt);
                  }
                });
  }
}
