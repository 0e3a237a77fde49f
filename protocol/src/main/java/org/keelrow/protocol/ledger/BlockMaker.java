package org.keelrow.protocol.ledger;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.rules.Refused;

/** Fills one block: the answers that cannot wait, then each lane's floor, then by priority. */
final class BlockMaker {
  /** A lane's floor is this fraction of the block's places, and of its budget for windows. */
  private static final int FLOORS_IN_A_BLOCK = 30;

  /** Something that can fill places, and the lane that they count towards. */
  private record Source(Lane lane, BooleanSupplier fillPlace) {}

  private final State state;
  private final Answers answers;
  private final TxQueue queue;
  private final Params params;
  private final long height;
  private final int[] byLane = new int[Lane.values().length];
  private int placesLeft;
  private int blankClaimsLeft;

  /** The places used so far, each counted by its budget for windows if that is more. */
  private double charged;

  BlockMaker(State state, Answers answers, TxQueue queue, long height, int blankClaims) {
    this.blankClaimsLeft = blankClaims;
    this.state = state;
    this.answers = answers;
    this.queue = queue;
    this.height = height;
    params = state.params;
    placesLeft = params.blockCap();
  }

  /** Returns the number of transactions in each lane. */
  List<Integer> fill() {
    // The budget guarantees that these fit.
    while (packAnswers(this::nextLastAnswer)) {
      count(Lane.LAST_ANSWERS);
    }
    List<Source> sources =
        List.of(
            answersOf(Lane.ANSWERS, Dispute.Line.FIRST),
            transactionsOf(Lane.HAND_OFFS),
            new Source(Lane.UNUSED, () -> false),
            transactionsOf(Lane.CLAIMS),
            transactionsOf(Lane.REST),
            answersOf(Lane.ANSWERS, Dispute.Line.FURTHER));
    int floor = Math.max(1, params.blockCap() / FLOORS_IN_A_BLOCK);
    // The first floor rotates, for blocks that have too little left for them all.
    for (int i = 0; i < sources.size(); i++) {
      fillFrom(sources.get(Math.floorMod(height + i, sources.size())), floor);
    }
    sources.forEach(source -> fillFrom(source, Double.POSITIVE_INFINITY));
    return Arrays.stream(byLane).boxed().toList();
  }

  private void fillFrom(Source source, double most) {
    double limit = charged + most;
    while (placesLeft > 0 && charged < limit && source.fillPlace.getAsBoolean()) {
      count(source.lane);
    }
  }

  private void count(Lane lane) {
    byLane[lane.ordinal()]++;
    placesLeft--;
    charged++;
  }

  private Source answersOf(Lane lane, Dispute.Line line) {
    return new Source(lane, () -> packAnswers(() -> answers.next(line)));
  }

  private Source transactionsOf(Lane lane) {
    FairLane.Round round = queue.lane(lane).round(height);
    return new Source(lane, () -> round.fillPlace(this::run));
  }

  private @Nullable Dispute nextLastAnswer() {
    for (Dispute.Line line : Dispute.Line.values()) {
      Dispute dispute = answers.next(line);
      if (dispute != null && dispute.window().end() == height) {
        return dispute;
      }
    }
    return null;
  }

  /** Shows as many answers as fit one transaction, and says whether there were any. */
  private boolean packAnswers(Supplier<@Nullable Dispute> next) {
    int packed = 0;
    int bytes = 0;
    while (packed < params.itemsPerTx()) {
      Dispute dispute = next.get();
      if (dispute == null) {
        break;
      }
      bytes += requireNonNull(dispute.best()).encode().length;
      if (bytes > WindowBudget.ANSWER_ROOM) {
        break;
      }
      answers.show(dispute);
      packed++;
    }
    return packed > 0;
  }

  /** Applies a transaction's acceptable items, up to the first whose window has no budget. */
  private FairLane.Outcome run(Waiting tx) {
    List<Waiting.Entry> entries = tx.entries();
    boolean placed = false;
    long booked = 0;
    int done = 0;
    for (; done < entries.size(); done++) {
      long fee = placed ? 0 : params.fee();
      Plan plan = plan(tx.sender(), entries.get(done), fee);
      if (plan == null) {
        continue;
      }
      boolean blank =
          entries.get(done).item() instanceof Item.ClaimLease claim && claim.version() == null;
      // Every place can still open one, so that a flood takes no more from others than its places.
      if (blank && placed && blankClaimsLeft <= 0) {
        break;
      }
      long end = plan.opensWindow() ? state.budget.endFor(plan, height) : height;
      if (end == WindowBudget.NO_ROOM) {
        break;
      }
      if (plan.opensWindow()) {
        booked += state.budget.cost(plan.answerBytes());
      }
      state.accounts.burnFee(tx.sender(), fee);
      plan.effect().accept(end);
      placed = true;
      blankClaimsLeft -= blank ? 1 : 0;
    }
    queue.forget(tx.sender(), entries.subList(0, done));
    double extra = Math.max(0, (double) booked / WindowBudget.PLACE - 1);
    charged += extra;
    return new FairLane.Outcome(
        placed ? 1 + extra : 0, done == entries.size() ? null : tx.from(done));
  }

  /** Null if the item is refused, which costs its sender nothing. */
  private @Nullable Plan plan(int sender, Waiting.Entry entry, long fee) {
    if (queue.expiry(entry) < height) {
      return null;
    }
    try {
      Plan plan = state.plan(sender, entry.item(), height);
      return plan.cents() + fee <= state.accounts.get(sender).free() ? plan : null;
    } catch (Refused refused) {
      return null;
    }
  }
}
