package org.keelrow.drill.acts;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.keelrow.drill.audit.Misconduct;
import org.keelrow.drill.market.Roster;
import org.keelrow.drill.run.Threads;
import org.keelrow.drill.scenario.Act;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;

/**
 * Strangers offer valid transactions for every lane: fixings, claims on contracts of their own,
 * hand-offs of leases of their own, and an answer to each window that they open.
 */
final class Spam implements Play {
  private static final int MOST_WAITING = 100_000;
  private static final long DEPOSIT = 100_000_000;
  private static final Duration TICK = Duration.ofMillis(20);

  /** An answer, which is signed once the ledger shows its window. */
  private record Reply(BooleanSupplier due, Supplier<Answer> answer, long expiry) {}

  private final Stage stage;
  private final Act act;
  private final Roster roster;
  private final Hash network;
  private final List<Signer> keys;
  private final SplittableRandom random;
  private final Map<Integer, Integer> channelOf = new ConcurrentHashMap<>();
  private final Queue<Reply> replies = new LinkedBlockingQueue<>(MOST_WAITING);
  private final AtomicInteger queued = new AtomicInteger();
  private int offered;

  Spam(Stage stage, Act act) {
    this.stage = stage;
    this.act = act;
    this.roster = stage.run().market().roster();
    this.network = stage.run().network().id();
    this.keys =
        IntStream.range(0, roster.strangers())
            .mapToObj(i -> stage.run().signer(roster.stranger(i)))
            .toList();
    this.random = stage.run().scenario().random("spam " + act.atS());
  }

  /** Each stranger needs a channel to the next, from which to hand off. */
  @Override
  public void collect() {
    for (Status.Channel channel : stage.ledger().channels()) {
      channelOf.put(channel.first(), channel.id());
    }
    for (int i = 0; i < keys.size(); i++) {
      if (!channelOf.containsKey(account(i))) {
        var _ =
            stage
                .run()
                .ledger()
                .submit(signed(i, new Item.OpenChannel(account(i + 1), 0, DEPOSIT)));
      }
    }
  }

  @Override
  public Score perform() {
    collect();
    long started = System.nanoTime();
    long answeredAt = 0;
    double elapsed = 0;
    while (elapsed < act.forS()) {
      Threads.sleep(TICK);
      elapsed = Math.min(act.forS(), (System.nanoTime() - started) / 1e9);
      if (stage.ledger().height() > answeredAt) {
        answeredAt = stage.ledger().height();
        answer(answeredAt);
      }
      while (offered < elapsed * act.txPerS()) {
        int stranger = random.nextInt(keys.size());
        switch (random.nextInt(3)) {
          case 0 -> claimContract(stranger);
          case 1 -> handOff(stranger);
          default ->
              offer(signed(stranger, new Item.PostFixing("SPAM-" + act.atS(), offered, 1, 1)));
        }
      }
    }
    return new Score(offered, queued.get());
  }

  private void claimContract(int stranger) {
    ContractTerms terms =
        new ContractTerms(account(stranger), account(stranger + 1), "spam", Blob.EMPTY, nonce());
    Hash address = terms.address();
    offer(signed(stranger, new Item.ClaimContract(terms, null)));
    // By proposing version 1 from nothing the sender has revoked nothing, so it keeps its bond.
    ContractVersion version = new ContractVersion(address, 1, 0, Hash.ZERO, false, 0, Blob.EMPTY);
    replies.offer(
        new Reply(
            () -> stage.ledger().contract(address) != null,
            () -> {
              Hash digest = version.digest(network);
              return new Answer.OnContract(
                  new Cosigned<>(
                      version, key(stranger).sign(digest), key(stranger + 1).sign(digest)));
            },
            expiry()));
  }

  private void handOff(int stranger) {
    int channel = channelOf.getOrDefault(account(stranger), -1);
    if (channel < 0) {
      claimContract(stranger);
      return;
    }
    long height = stage.ledger().height();
    LeaseTerms terms =
        new LeaseTerms(
            nonce(),
            List.of(account(stranger), account(stranger + 1), account(stranger + 2)),
            List.of(channel, channelOf.getOrDefault(account(stranger + 1), channel)),
            Misconduct.STRANGERS_STAKES,
            height,
            0);
    Hash address = terms.address();
    LeaseVersion term =
        new LeaseVersion.Active(1, height, expiry(), List.of(new LeaseVersion.Loan(0, 0)));
    offer(signed(stranger, new Item.HandOff(terms, 0, signedByAll(stranger, address, term), null)));
    LeaseVersion closed = new LeaseVersion.Closed(terms.stakes().first(), height, List.of(0L));
    replies.offer(
        new Reply(
            () -> stage.ledger().lease(address) != null,
            () -> new Answer.OnLease(address, signedByAll(stranger, address, closed), List.of()),
            expiry()));
  }

  private void answer(long height) {
    replies.removeIf(
        reply -> {
          boolean due = reply.due().getAsBoolean();
          if (due) {
            offer(reply.answer().get());
          }
          return due || height > reply.expiry();
        });
  }

  private void offer(Submission submission) {
    offered++;
    var _ =
        stage
            .run()
            .ledger()
            .submit(submission)
            .thenAccept(receipt -> queued.addAndGet(receipt.isQueued() ? 1 : 0));
  }

  private SignedLease signedByAll(int first, Hash lease, LeaseVersion version) {
    Hash digest = version.digest(network, lease);
    return new SignedLease(
        version, IntStream.range(first, first + 3).mapToObj(i -> key(i).sign(digest)).toList());
  }

  private Tx signed(int stranger, Item item) {
    return Tx.sign(network, account(stranger), key(stranger), expiry(), List.of(item));
  }

  private long expiry() {
    return stage.ledger().height() + stage.run().network().params().window();
  }

  private Hash nonce() {
    return new Hash(random.nextLong(), random.nextLong(), 0, 0);
  }

  private int account(int stranger) {
    return roster.stranger(stranger % keys.size());
  }

  private Signer key(int stranger) {
    return keys.get(stranger % keys.size());
  }
}
