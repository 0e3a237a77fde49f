package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.ChannelEnds;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.ledger.Ledger;
import org.keelrow.protocol.ledger.Postings;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.RuleBook;
import org.keelrow.rules.StandardRules;

/** The production ledger, with a block on every beat of the clock unless it has lost its quorum. */
final class Chain {
  /** More in one block's time means that something feeds on its own submissions. */
  private static final int MOST_SUBMISSIONS_A_BLOCK = 20_000;

  static final RuleBook BOOK = StandardRules.BOOK;

  final Ledger ledger;
  final Postings postings = new Postings(Long.MAX_VALUE);
  final FixingBook fixings = new FixingBook();

  /** As of genesis, for the parties' keys. */
  final Directory directory = new Directory(Stamps.SCHEME);

  /** The last status of each lease that has had a fast hand-off, while its pot was unjudged. */
  final Map<Hash, Status.Lease> fastPots = new HashMap<>();

  /** Those who hear of each block at once: checks, cheats and the feeds' sources. */
  final List<Consumer<Block>> watchers = new ArrayList<>();

  /** Those who see each submission that arrives. */
  final List<Consumer<Submission>> readers = new ArrayList<>();

  /** Each sees every submission that is sent and never arrives. */
  final List<Consumer<Submission>> readersOfTheLost = new ArrayList<>();

  /** The same, but they get a short hand-off as it was signed. */
  final List<Consumer<Submission>> copiers = new ArrayList<>();

  /** Those who see each submission that the ledger has queued. */
  final List<Consumer<Submission>> queueReaders = new ArrayList<>();

  /** The leases that have had a pot, even if it has gone back. */
  final Set<Hash> handedOff = new HashSet<>();

  /** The chance in a hundred that a party's submission is lost. A keeper's always arrives. */
  int lossPercent;

  /** The time that each new block is given. With 0 it has none. */
  long epochMs;

  /** The parties whose transactions never get their turn. Answers still do. */
  IntPredicate heldUp = _ -> false;

  /** The most places that one block gave to answers that could not wait. */
  int mostLastAnswers;

  /** Whether the last block opened as many claims as its ration. */
  boolean rationSpent;

  /** By sender, the fees of copies that edition 3 took and may have carried out a second time. */
  final Map<Integer, Long> feesOfRepeats = new HashMap<>();

  /** How many contracts have thawed. */
  int thaws;

  /** The kinds of item that the ledger has taken from honest parties and their keepers. */
  final Set<Class<?>> honestItems = new HashSet<>();

  final Set<Payment.Kind> payments = EnumSet.noneOf(Payment.Kind.class);

  private final World world;
  private final Dice dice;
  private final LedgerChecks checks;
  private long downUntil;
  private int submissions;

  Chain(World world) {
    this.world = world;
    dice = world.dice.fork();
    ledger = new Ledger(world.genesis, Stamps.SCHEME, BOOK);
    directory.apply(ledger.snapshot(List.of()));
    checks = new LedgerChecks(world, ledger);
    world.clock.every(Clock.BLOCK, this::beat);
  }

  Status.Channel channel(int id) {
    return requireNonNull(ledger.channel(id));
  }

  /** A contract's status, unless it is unclaimed. */
  Status.@Nullable Contract claimOn(Hash contract) {
    Status.Contract status = ledger.contract(contract);
    return status == null || status.thawed() ? null : status;
  }

  /** How an item names a version, under the edition in force. */
  long named(long version) {
    return ledger.rules().edition().itemsActOnce() ? version : 0;
  }

  /** A cheat lets neither its party nor its keepers answer its claim on a channel or contract. */
  boolean wouldUndoItsCheat(int account, Answer answer) {
    return !world.plan.isHonest(account)
        && !(answer instanceof Answer.OnLease)
        && Subject.status(ledger, answer) instanceof Status status
        && status.answerWindow() instanceof Status.Window window
        && window.sender() == account;
  }

  Status.Balance balance(int account) {
    return requireNonNull(ledger.balance(account));
  }

  List<Status.Channel> channels() {
    return IntStream.iterate(0, id -> ledger.channel(id) != null, id -> id + 1)
        .mapToObj(this::channel)
        .toList();
  }

  /** Makes no blocks for a time. Submissions wait, as their senders would repeat them. */
  void pause(long ticks) {
    world.trace.log("ledger", "pauses for", ticks);
    downUntil = world.clock.now() + ticks;
  }

  void resume() {
    downUntil = 0;
  }

  void send(Object who, Submission submission, boolean mayBeLost) {
    world.archive.note(submission);
    if ((mayBeLost && dice.percent(lossPercent))
        || (submission instanceof Tx tx && heldUp.test(tx.sender()))) {
      world.trace.log(who, "loses submission", submission);
      readersOfTheLost.forEach(reader -> reader.accept(submission));
    } else {
      world.clock.after(dice.between(1, 200), () -> submitNow(who, submission));
    }
  }

  /** Runs a task of the cheats whose submissions do not add up to a storm. */
  void uncounted(Runnable task) {
    int before = submissions;
    task.run();
    submissions = before;
  }

  /** Signs one item with a key that the caller controls. */
  @Nullable Refusal submitNow(int sender, Item item) {
    long expiry = ledger.height() + world.window();
    Tx tx = Tx.sign(world.network.id(), sender, Stamps.keyOf(sender), expiry, List.of(item));
    return submitNow(world.plan.nameOf(sender) + "!", tx);
  }

  @Nullable Refusal submitNow(Object who, Submission submission) {
    Check.PROGRESS.that(++submissions < MOST_SUBMISSIONS_A_BLOCK, "a storm of submissions");
    byte[] bytes = submission.encode();
    world.trace.mix(bytes);
    Submission meant = inLongForm(submission);
    world.archive.note(meant);
    readers.forEach(reader -> reader.accept(meant));
    copiers.forEach(copier -> copier.accept(submission));
    Refusal refusal = ledger.submit(In.decode(bytes, Submission::read));
    world.trace.log(who, refusal == null ? "submits" : "submits in vain, " + refusal, submission);
    if (refusal == null) {
      queueReaders.forEach(reader -> reader.accept(meant));
    }
    if (submission instanceof Answer answer) {
      checks.onAnswer(answer);
    } else if (refusal == null && submission instanceof Tx tx && world.plan.isHonest(tx.sender())) {
      tx.items().forEach(item -> honestItems.add(item.getClass()));
    }
    return refusal;
  }

  /** The checks see a short hand-off as the fast one that it stands for. */
  private Submission inLongForm(Submission submission) {
    if (!(submission instanceof Tx tx && tx.items().getFirst() instanceof Item.ShortHandOff)) {
      return submission;
    }
    List<Item> items =
        tx.items().stream()
            .<Item>map(item -> ((Item.ShortHandOff) item).expand(ChannelEnds.in(ledger::channel)))
            .toList();
    return new Tx(tx.sender(), tx.expiry(), items, tx.signature());
  }

  private boolean beat() {
    submissions = 0;
    if (world.clock.now() >= downUntil) {
      byte[] bytes = ledger.nextBlock(epochMs, world.plan.ration(), true).encode();
      world.trace.mix(bytes);
      Block block = In.decode(bytes, Block::read);
      world.trace.log("ledger", "block", block.height());
      for (Status status : block.statuses()) {
        world.trace.log("ledger", "status", status);
        if (status instanceof Status.Lease lease && lease.pot() != null) {
          handedOff.add(lease.address());
        }
        if (status instanceof Status.Fixing fixing) {
          fixings.add(fixing);
        } else if (status instanceof Status.Contract contract && contract.thawed()) {
          onUnclaimed(contract);
        } else if (status instanceof Status.Lease lease && lease.unjudged() != null) {
          fastPots.put(lease.address(), lease);
        } else if (status instanceof Payment payment) {
          payments.add(payment.kind());
        }
      }
      rationSpent =
          block.statuses().stream().filter(status -> opensRationed(status, block.height())).count()
              >= world.plan.ration();
      mostLastAnswers = Math.max(mostLastAnswers, block.byLane().get(Lane.LAST_ANSWERS.ordinal()));
      postings.add(block, ledger::inClosedChannels);
      checks.onBlock(block);
      watchers.forEach(watcher -> watcher.accept(block));
    }
    return true;
  }

  /** A notice may act in the block of a thaw, so that no status shows the thaw alone. */
  private void onUnclaimed(Status.Contract contract) {
    if (contract.noticed() == null) {
      thaws++;
    }
    if (contract.floor() > 0 && contract.floor() == contract.shown().number()) {
      world.archive.noteFloor(contract);
    }
  }

  private static boolean opensRationed(Status status, long height) {
    Status.Window window =
        switch (status) {
          case Status.Contract contract -> contract.window();
          case Status.Channel channel -> channel.lone().window();
          case Status.Lease lease when lease.shown() == null || lease.isBeingJudged() ->
              lease.window();
          default -> null;
        };
    return window != null && window.opened() == height;
  }
}
