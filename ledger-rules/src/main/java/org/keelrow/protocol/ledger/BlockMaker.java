package org.keelrow.protocol.ledger;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.PackedHandOffs;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.rules.Refused;

/** Fills one block: the answers that cannot wait, then each lane's floor, then by priority. */
final class BlockMaker {
  /** Something that can fill places, and the lane that they count towards. */
  private record Source(Lane lane, BooleanSupplier fillPlace) {}

  private final State state;
  private final Answers answers;
  private final TxQueue queue;
  private final Params params;
  private final long height;
  private final boolean packsHandOffs;
  private final int[] byLane = new int[Lane.values().length];
  private final boolean sharesClaims;
  private final Ration ration;
  private FairLane.@Nullable Round secondRound;
  private int placesLeft;
  private long blockBytes;

  /** The places used so far, each counted by its budget for windows if that is more. */
  private double charged;

  BlockMaker(
      State state, Answers answers, TxQueue queue, long height, int ration, boolean packsHandOffs) {
    this.packsHandOffs = packsHandOffs;
    this.sharesClaims = state.edition().sharesClaims();
    this.ration = new Ration(ration, sharesClaims ? queue.lane(Lane.CLAIMS).senders() - 1 : 0);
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
    int floor = Lane.floor(params);
    // The first floor rotates, for blocks that have too little left for them all.
    for (int i = 0; i < sources.size(); i++) {
      fillFrom(sources.get(Math.floorMod(height + i, sources.size())), floor);
    }
    sources.forEach(source -> fillFrom(source, Double.POSITIVE_INFINITY));
    return Arrays.stream(byLane).boxed().toList();
  }

  /** The size of the transactions and answers that {@link #fill} took. */
  long bytes() {
    return blockBytes;
  }

  /** Whether its items may share a place with others of its sender's. */
  private boolean isPacked(Waiting tx) {
    return tx.lane() == Lane.HAND_OFFS
        ? packsHandOffs
        : tx.isOfPayouts() && !state.accounts.directory().edition().isFirst();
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
    boolean hasEqualPart = lane == Lane.CLAIMS && sharesClaims;
    FairLane.Round round = queue.lane(lane).round(height, hasEqualPart);

    return new Source(
        lane,
        () -> {
          Place place = new Place();
          boolean filled = round.fillPlace(place) || (hasEqualPart && fillFromUnusedShares(place));
          charged += place.extra();
          return filled;
        });
  }

  private boolean fillFromUnusedShares(Place place) {
    if (!ration.release()) {
      return false;
    }
    if (secondRound == null) {
      secondRound = queue.lane(Lane.CLAIMS).round(height, true);
    }
    return secondRound.fillPlace(place);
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
      int size = requireNonNull(dispute.best()).encode().length;
      bytes += size;
      if (bytes > WindowBudget.ANSWER_ROOM) {
        break;
      }
      answers.show(dispute);
      blockBytes += size;
      packed++;
    }
    return packed > 0;
  }

  /** Null if the item is refused, which costs its sender nothing. */
  private @Nullable Plan plan(int sender, Item item, long fee) {
    try {
      Plan plan = state.plan(sender, item, height);
      return plan.cents() + plan.burns(fee) <= state.accounts.get(sender).free() ? plan : null;
    } catch (Refused refused) {
      return null;
    }
  }

  /**
   * A place holds one transaction, or as many of one sender's hand-offs or payouts as it could have
   * sent in one. They fall due a few at a time, and others on the path send the same leases, so
   * their transactions as sent would leave most places nearly empty. Most traders have only a few
   * pots, so from the third edition on the payouts of other senders fill up such a place.
   */
  private final class Place implements FairLane.Place {
    private final PackedHandOffs shortHandOffs = new PackedHandOffs();
    private boolean packs;
    private int items;
    private int bytes = Tx.OVERHEAD;
    private long booked;
    private boolean full;
    private boolean admitsOthers;

    // What the senders before this one have put in.
    private int othersItems;
    private int othersBytes;

    /** Applies the acceptable items, up to the first that has no room or no budget. */
    @Override
    public @Nullable Waiting take(Waiting tx) {
      List<Waiting.Entry> entries = tx.entries();
      // Admission has seen to it that a transaction fits an empty place.
      boolean shared = items > 0;
      packs = isPacked(tx);
      if (shared && !packs) {
        full = true;
        return tx;
      }
      admitsOthers = tx.isOfPayouts() && state.edition().packsTightly();
      int done = 0;
      while (done < entries.size() && settle(tx.sender(), entries.get(done), shared)) {
        done++;
      }
      queue.forget(tx, done);
      if (done == entries.size()) {
        return null;
      }
      return full ? queue.byOwnDeadline(tx.from(done)) : tx.from(done);
    }

    @Override
    public boolean isFull() {
      return full;
    }

    @Override
    public boolean wantsMore() {
      return packs && !full && items > 0 && items < params.itemsPerTx();
    }

    @Override
    public double charge() {
      if (othersItems == 0) {
        return items > 0 ? 1 + extra() : 0;
      }
      return Math.max(
          (double) (items - othersItems) / params.itemsPerTx(),
          (double) (bytes - othersBytes) / Params.MAX_TX_BYTES);
    }

    @Override
    public boolean nextSender() {
      othersItems = items;
      othersBytes = bytes;
      full = false;
      return admitsOthers && items < params.itemsPerTx();
    }

    /** The budget for windows that it used beyond one place's. */
    double extra() {
      return Math.max(0, (double) booked / WindowBudget.PLACE - 1);
    }

    /** The bytes that one more short hand-off adds to those in this place. */
    private int pack(Item.ShortHandOff handOff) {
      int before = shortHandOffs.bytes();
      shortHandOffs.add(handOff);
      return shortHandOffs.bytes() - before;
    }

    /** Applies or refuses an item. False if it must wait. */
    private boolean settle(int sender, Waiting.Entry entry, boolean shared) {
      long fee = items > othersItems ? 0 : params.fee();
      Item item = entry.item();
      Plan plan = entry.expiry < height ? null : plan(sender, item, fee);
      if (plan == null) {
        return true;
      }
      int size = item instanceof Item.ShortHandOff handOff ? pack(handOff) : entry.size();
      if (shared && (items == params.itemsPerTx() || bytes + size > Params.MAX_TX_BYTES)) {
        full = true;
        admitsOthers = false;
        return false;
      }
      // Every place can still open one, so that a flood takes no more from others than its places.
      if (plan.rationed() && items > 0 && !ration.allows(sender)) {
        return false;
      }
      long end = plan.opensWindow() ? state.budget.endFor(plan, height) : height;
      if (end == WindowBudget.NO_ROOM) {
        return false;
      }
      if (plan.opensWindow()) {
        booked += state.budget.cost(plan.answerBytes());
      }
      state.accounts.burnFee(sender, plan.burns(fee));
      plan.effect().accept(end);
      blockBytes += size + (items == 0 ? Tx.OVERHEAD : 0);
      items++;
      bytes += size;
      if (plan.rationed()) {
        ration.take(sender);
      }
      return true;
    }
  }
}
