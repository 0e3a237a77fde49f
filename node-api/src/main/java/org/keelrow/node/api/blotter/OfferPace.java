package org.keelrow.node.api.blotter;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;

/**
 * When each of a blotter's rows may be offered again. Every offer that fails stays at both ends as
 * a failed contract, so one that the seller rejected is repeated when the seller gives notice of a
 * change, and otherwise rarely. Any other is repeated after a pause that grows.
 */
final class OfferPace {
  private static final int GROWTH = 3;
  private static final int FIRST_PAUSE_BLOCKS = 4;
  private static final int LONGEST_PAUSES_PER_TERM = 4;
  private static final int TERMS_AFTER_A_REJECTION = 4;

  /** The notice is the seller's latest when the offer was made. */
  private record Offer(long height, long pause, Hash notice) {}

  private final Params params;
  private final Map<String, Offer> offers = new HashMap<>();
  private final Map<String, Long> quiet = new HashMap<>();

  /** The rows that have been imported since their last offer, which nothing holds back. */
  private final Set<String> imported = new HashSet<>();

  OfferPace(Params params) {
    this.params = params;
  }

  /** After a restart, finds a rejected offer again among the row's saved contracts. */
  void recall(TradeNote note, List<ContractView> contracts, SaleNotices notices) {
    if (offers.containsKey(note.id())
        || imported.contains(note.id())
        || !TradeMatching.wasRejected(note)) {
      return;
    }
    contracts.stream()
        .filter(contract -> contract.side() == Side.FIRST)
        .map(ContractView::progressedAt)
        .max(Comparator.naturalOrder())
        .ifPresent(height -> offered(note, notices.latest(note, height), height));
  }

  /** The height from which the row may be offered, given the seller's latest notice or zero. */
  long nextOffer(TradeNote note, Hash notice) {
    Offer last = offers.get(note.id());
    if (last == null) {
      return 0;
    }
    if (!last.notice.equals(notice)) {
      // An offer's request id holds its height, so one in the same block would be a mere repeat.
      return last.height + 1;
    }
    boolean rejected = TradeMatching.wasRejected(note);
    return last.height + (rejected ? (long) TERMS_AFTER_A_REJECTION * params.lease() : last.pause);
  }

  void offered(TradeNote note, Hash notice, long height) {
    Offer last = offers.get(note.id());
    long longest = Math.max(params.window(), params.lease() / LONGEST_PAUSES_PER_TERM);
    long pause = last == null ? FIRST_PAUSE_BLOCKS : Math.min(GROWTH * last.pause, longest);
    imported.remove(note.id());
    offers.put(note.id(), new Offer(height, pause, notice));
  }

  /** A new sale keeps quiet for a window, since the buyer's offer usually comes first. */
  long quietUntil(TradeNote note, long height) {
    return quiet.computeIfAbsent(note.id(), _ -> height + params.window());
  }

  void forget(String tradeId) {
    imported.add(tradeId);
    offers.remove(tradeId);
    quiet.remove(tradeId);
  }

  void forgetAll() {
    imported.clear();
    offers.clear();
    quiet.clear();
  }
}
