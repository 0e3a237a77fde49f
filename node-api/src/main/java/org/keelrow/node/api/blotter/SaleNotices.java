package org.keelrow.node.api.blotter;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.keelrow.api.v1.BlotterRow.State;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.Labels;
import org.keelrow.rules.StripTerms;

/**
 * How a seller's blotter speaks first: when both have entered a sale, so that neither would offer,
 * and when it has amended a row whose offer it rejected, so that the buyer need not keep trying.
 *
 * <p>A notice is an open that carries a seller's row. Its path does not exist, so it cannot open
 * whoever approves it, and it is withdrawn once it has arrived. Both ends keep it as a failed
 * contract, where a row that is entered later finds it. The party with the lower account speaks
 * first, and the other only answers.
 *
 * <p>Either side also gives notice when a row that may have differed ends or moves to another
 * counterparty, since the former one would hear no more of it. That is a {@link Farewell}.
 *
 * <p>A notice counts as given only once its contract shows that it has arrived.
 */
public final class SaleNotices {
  private static final Pattern REFERENCE =
      Pattern.compile(
          "notice at (\\d{1,18}) of the (sale|moved trade|ended trade) (.*)", Pattern.DOTALL);

  /** Half of the invitations that a node lets one party have waiting. */
  private static final int MOST_OPEN_WITH_A_PEER = 10_000;

  private static final int FIRST_PAUSE_BLOCKS = 4;

  private record Key(int peer, String tradeId) {
    Key {
      tradeId = Labels.key(tradeId);
    }
  }

  private record Notice(long height, ContractView contract, Trade trade) {
    boolean isLost() {
      return contract.reason().startsWith(ContractView.REFUSED)
          || contract.reason().equals(ContractView.EXPIRED);
    }

    boolean isUnanswered() {
      return contract.asks().stream().anyMatch(ask -> ask.stage() == Ask.Stage.SENT);
    }
  }

  private final int account;
  private final long lease;
  private final Map<Key, List<Notice>> byTrade = new HashMap<>();

  /** When this node last heard that the counterparty has moved or ended its row. */
  private final Map<Key, Long> moved = new HashMap<>();

  /** This party's latest farewell to each counterparty of a trade. */
  private final Map<Key, Notice> farewells = new HashMap<>();

  /** The trades whose terms this party has sent, in an offer or perhaps in a rejection. */
  private final Set<Key> told = new HashSet<>();

  private final Multiset<Integer> openByPeer = HashMultiset.create();
  private final List<Notice> onTheWay = new ArrayList<>();

  /** The lease length is in blocks. */
  SaleNotices(int account, long lease) {
    this.account = account;
    this.lease = lease;
  }

  public static boolean isNotice(ContractView contract) {
    return !contract.isOpened() && REFERENCE.matcher(contract.reference()).matches();
  }

  static Command.Open notice(TradeNote note, StripTerms terms, long height) {
    return notice(note, terms, height, "sale");
  }

  static Command.Open farewell(TradeNote note, Farewell owed, StripTerms terms, long height) {
    return notice(
        note.on(owed.trade()), terms, height, note.isClosed() ? "ended trade" : "moved trade");
  }

  private static Command.Open notice(TradeNote note, StripTerms terms, long height, String what) {
    Trade trade = note.trade();
    return new Command.Open(
        trade.peer(),
        terms.rules(),
        terms.toBlob(),
        "notice at " + height + " of the " + what + " " + note.id(),
        Route.via(List.of(trade.peer())),
        Ask.Scope.LONGEST,
        true);
  }

  /** Takes note of any of the party's contracts that is a notice, or may call for one. */
  void add(ContractView contract) {
    int peer = contract.terms().account(contract.side().other());
    if (!contract.isOpened() && (contract.side() == Side.FIRST || contract.wasRejectedHere())) {
      told.add(new Key(peer, contract.reference()));
    }
    Matcher reference = REFERENCE.matcher(contract.reference());
    StripTerms terms =
        reference.matches() && !contract.isOpened()
            ? TermsMapping.forwardOf(contract.terms())
            : null;
    if (terms == null) {
      return;
    }
    var notice =
        new Notice(
            Long.parseLong(reference.group(1)), contract, Trade.of(terms, contract.side(), peer));
    Key key = new Key(peer, reference.group(3));
    if (reference.group(2).equals("sale")) {
      byTrade.computeIfAbsent(key, _ -> new ArrayList<>()).add(notice);
    } else if (contract.side() == Side.SECOND) {
      moved.merge(key, contract.progressedAt(), Math::max);
    } else {
      farewells.merge(key, notice, BinaryOperator.maxBy(Comparator.comparingLong(Notice::height)));
    }
    if (contract.side() == Side.FIRST && contract.phase() == ContractView.Phase.OPENING) {
      onTheWay.add(notice);
      openByPeer.add(peer);
    }
  }

  /**
   * The counterparty's latest sale under this row's id, from this desk's side. There is none if it
   * has offered to buy or moved its row since, or has stopped repeating it.
   */
  Optional<Trade> theirs(TradeNote note, List<ContractView> contracts, long height) {
    long offered = lastOffer(contracts);
    return sent(note, Side.SECOND)
        .filter(notice -> notice.height > Math.max(offered, height - 2 * lease))
        .filter(notice -> notice.contract.progressedAt() > movedAt(note))
        .max(Comparator.comparingLong(Notice::height))
        .map(Notice::trade);
  }

  /** The counterparty's latest notice under this row's id, or zero. */
  Hash latest(TradeNote note) {
    return latest(note, Long.MAX_VALUE);
  }

  /** The same among those that had arrived before a height. */
  Hash latest(TradeNote note, long before) {
    return sent(note, Side.SECOND)
        .filter(notice -> notice.contract.progressedAt() < before)
        .max(Comparator.comparingLong(Notice::height))
        .map(notice -> notice.contract.address())
        .orElse(Hash.ZERO);
  }

  /** Whether the row differs from one that has since ended, or moved to another counterparty. */
  boolean isOutdated(TradeNote note, List<ContractView> contracts) {
    return note.state() == State.DIFFERS
        && Stream.concat(contracts.stream(), sent(note, Side.SECOND).map(Notice::contract))
                .mapToLong(ContractView::progressedAt)
                .reduce(0, Math::max)
            <= movedAt(note);
  }

  /**
   * Whether the counterparty may have found that its row differs from this one. It may whenever it
   * has been sent the terms, since its answer can be on its way, or lost.
   */
  boolean mayDifferThere(TradeNote note) {
    Key key = new Key(note.trade().peer(), note.id());
    return note.state() == State.DIFFERS || told.contains(key) || byTrade.containsKey(key);
  }

  boolean hasArrived(String tradeId, Farewell owed) {
    return lastTry(tradeId, owed)
        .filter(sent -> !sent.isLost() && !sent.isUnanswered())
        .isPresent();
  }

  boolean isOnItsWay(String tradeId, Farewell owed) {
    return lastTry(tradeId, owed).filter(Notice::isUnanswered).isPresent();
  }

  private Optional<Notice> lastTry(String tradeId, Farewell owed) {
    return Optional.ofNullable(farewells.get(new Key(owed.trade().peer(), tradeId)))
        .filter(sent -> sent.height > owed.since());
  }

  /** Counts one more notice to this party, unless too many are open. */
  boolean takeRoom(int peer) {
    return openByPeer.count(peer) < MOST_OPEN_WITH_A_PEER && openByPeer.add(peer);
  }

  /** When to repeat a notice if this try is lost. The pauses double. */
  long retryAfter(long tried, long owedSince) {
    return tried + Math.max(FIRST_PAUSE_BLOCKS, Math.min(tried - owedSince, lease / 4));
  }

  /** The height from which a sale's notice that was lost may be repeated, or 0. */
  long retryAt(TradeNote note) {
    return sent(note, Side.FIRST)
        .filter(Notice::isLost)
        .mapToLong(lost -> retryAfter(lost.height, note.pricedAt()))
        .max()
        .orElse(0);
  }

  private long movedAt(TradeNote note) {
    return moved.getOrDefault(new Key(note.trade().peer(), note.id()), -1L);
  }

  /** Whether the row is a sale that has changed since an offer for it failed. */
  static boolean hasChanged(TradeNote note, List<ContractView> contracts) {
    return note.state() == State.WAITING
        && contracts.stream().anyMatch(contract -> contract.side() == Side.SECOND);
  }

  /**
   * Whether a sale that has no contract under way should be told to its counterparty. A notice from
   * before the row last changed does not count, since other terms may have stood in between.
   */
  boolean isOwed(TradeNote note, List<ContractView> contracts, long height) {
    // The other cannot know that a desk which offered to buy now sells, so that desk speaks too.
    boolean first =
        hasChanged(note, contracts)
            || (account < note.trade().peer() && lastOffer(contracts) < height - lease / 2)
            || contracts.stream().anyMatch(contract -> contract.side() == Side.FIRST);
    boolean speaks =
        theirs(note, contracts, height).isPresent() || (first && !hasRejected(note, contracts));
    return speaks
        && sent(note, Side.FIRST)
            .max(Comparator.comparingLong(Notice::height))
            .filter(
                last ->
                    !last.isLost()
                        && last.trade.equals(note.trade())
                        && last.height > Math.max(note.pricedAt(), height - lease))
            .isEmpty();
  }

  /**
   * Whether this end said no to the last offer while the row stood. A notice would bring it back.
   */
  private static boolean hasRejected(TradeNote note, List<ContractView> contracts) {
    return TradeMatching.wasRejectedHere(note)
        || TradeMatching.rejectedOffer(note, contracts).isPresent();
  }

  /** For this party's notices that have arrived. */
  List<Command.Once> withdrawals() {
    List<Command.Once> withdrawals = new ArrayList<>();
    for (Notice notice : onTheWay) {
      notice.contract.asks().stream()
          .filter(ask -> ask.stage() == Ask.Stage.WAITING)
          .map(ask -> new Command.WithdrawAsk(notice.contract.address(), ask.step().id()))
          .forEach(withdrawals::add);
    }
    return withdrawals;
  }

  /** The heights at which those of this party's notices were sent that are still open. */
  List<Long> open() {
    return onTheWay.stream().map(Notice::height).toList();
  }

  private Stream<Notice> sent(TradeNote note, Side own) {
    return byTrade.getOrDefault(new Key(note.trade().peer(), note.id()), List.of()).stream()
        .filter(notice -> notice.contract.side() == own);
  }

  /** When the counterparty last offered, or the least long. No ask stands over half a term. */
  private long lastOffer(List<ContractView> contracts) {
    return contracts.stream()
        .filter(contract -> contract.side() == Side.SECOND)
        .flatMapToLong(
            offer ->
                LongStream.concat(
                    LongStream.of(offer.progressedAt()),
                    offer.asks().stream().mapToLong(ask -> ask.expiry() - lease / 2)))
        .max()
        .orElse(Long.MIN_VALUE);
  }
}
