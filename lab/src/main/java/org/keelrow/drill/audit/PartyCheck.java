package org.keelrow.drill.audit;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.Channel;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;

/**
 * Follows one party's money. Each proxy must have moved what the model says, each channel's signed
 * balance must be its deposit plus those movements, and the ledger must have paid the rest.
 */
final class PartyCheck {
  private final Evidence evidence;
  private final LedgerRecord ledger;
  private final LeaseBook book;
  private final int party;
  private final Statement statement;
  private final Occasion occasion;
  private final boolean cashedOut;
  private final List<Finding> found = new ArrayList<>();

  /** The proxies that were not removed by agreement, which the ledger may have paid. */
  private final List<Proxied> standing = new ArrayList<>();

  private final Set<LeasePapers> asAnEnd = new HashSet<>();

  /** The channels that closed at an older version than the party holds. */
  private final Set<Integer> closedStale = new HashSet<>();

  private record Proxied(LeasePapers lease, int hop, boolean left, long change) {
    int channel() {
      return lease.terms().channels().get(hop);
    }

    long gain(Ending ending) {
      return ending.gain(lease, hop, left);
    }
  }

  PartyCheck(Evidence evidence, LeaseBook book, int party, Statement statement, Occasion occasion) {
    this.evidence = evidence;
    this.ledger = evidence.ledger();
    this.book = book;
    this.party = party;
    this.statement = statement;
    this.occasion = occasion;
    this.cashedOut = occasion == Occasion.CASHED_OUT;
  }

  /**
   * @param own the party's channels, by id
   */
  List<Finding> check(List<Integer> own, List<Channel> reported) {
    reported.stream().filter(this::staleVersionStood).map(Channel::getId).forEach(closedStale::add);
    statement.lines.forEach(this::checkLine);
    book.armedThrough(party).forEach(this::checkHasProxies);
    if (!reported.stream().map(Channel::getId).toList().equals(own)) {
      found.add(Finding.of(Finding.Kind.WRONG, "party " + party, "does not list its channels"));
    }
    reported.forEach(this::checkChannel);
    // A cheat whose own stale version stood keeps books that the ledger does not follow.
    if (!evidence.misconduct().isCheat(party) || closedStale.isEmpty()) {
      synchronized (ledger) {
        checkLedger(own);
      }
    }
    if (cashedOut && found.isEmpty()) {
      checkCashedOut(own);
    }
    return found;
  }

  private void checkLine(Statement.Place place, Statement.Line line) {
    LeasePapers lease = book.find(place.lease(), party).orElse(null);
    int hop = lease == null ? -1 : lease.terms().channels().indexOf(place.channel());
    if (lease == null || hop < 0) {
      found.add(
          Finding.of(
              Finding.Kind.WRONG,
              place.lease(),
              "party %d %s a proxy that the first end does not know of",
              party,
              line.removed ? "has removed" : "still has"));
      return;
    }
    Ending ending = book.ending(lease);
    if (ending == null && (line.removed || lease.term() == null)) {
      lease = book.readAgain(lease);
      ending = book.ending(lease);
    }
    Proxied proxy = new Proxied(lease, hop, lease.terms().parties().get(hop) == party, line.change);
    if (!evidence.market().roster().isHub(party)) {
      asAnEnd.add(lease);
    }
    if (!line.removed) {
      standing.add(proxy);
      if (!isRightlyWrittenOff(proxy, line)) {
        checkStanding(proxy, ending);
      }
    } else if (ending == null && lease.term() != null) {
      found.add(
          Finding.of(
              Finding.Kind.WRONG,
              place.lease(),
              "party %d has removed a proxy, but the lease goes on",
              party));
    } else {
      expect(
          place.lease(), "from hop " + hop, ending == null ? 0 : proxy.gain(ending), line.change);
    }
  }

  /** The neighbour's check covers the version that stood. */
  private boolean isRightlyWrittenOff(Proxied proxy, Statement.Line line) {
    if (!line.writtenOff
        || !evidence.misconduct().isCheat(party)
        || !closedStale.contains(proxy.channel())) {
      return false;
    }
    Status.Channel status = ledger.channel(proxy.channel());
    boolean empty = status.holds() == 0 && status.owed().total() == 0;
    long stake = proxy.lease().terms().stakes().of(proxy.left() ? Side.FIRST : Side.SECOND);
    return empty || (line.paidOut == stake && isNotInTheAnswer(proxy, status.peerOf(party)));
  }

  /**
   * A neighbour that dies before it hears that its last proposal was accepted answers with the
   * version before. That lacks the proxies which it was adding, so their leases cannot have armed.
   */
  private boolean isNotInTheAnswer(Proxied proxy, int neighbour) {
    return proxy.lease().term() == null
        && !evidence.misconduct().isCheat(neighbour)
        && !book.hasProxy(proxy.lease(), proxy.hop(), !proxy.left());
  }

  private void checkStanding(Proxied proxy, @Nullable Ending ending) {
    LeasePapers lease = proxy.lease();
    LeaseVersion.Active term = lease.term();
    Status.Lease status = ledger.lease(lease.address());
    boolean closed = ledger.channel(proxy.channel()).closed();
    if (ending == null && term != null && !closed && !isSettled(lease)) {
      checkLive(proxy, term);
      return;
    }
    long owed = (ending == null ? 0 : proxy.gain(ending)) - proxy.change();
    boolean decided =
        closed && status != null && (status.verdict() != null || awaitsJudging(status, ending));
    boolean paid = status != null && status.hasPaid(proxy.hop());
    boolean refund = term == null || (ending != null && ending.isRefund());
    // A closed channel's proxy only waits for its pot to be judged, or for room in a block.
    boolean mayWait = occasion == Occasion.AFTER_PHASES && !refund;
    if (!paid && !(decided && (owed == 0 || mayWait))) {
      found.add(
          Finding.of(
                  refund ? Finding.Kind.STUCK_INSTALL : Finding.Kind.HELD_UP,
                  lease.address(),
                  "party %d still has %d cents in its proxy in channel %d",
                  party,
                  owed,
                  proxy.channel())
              .costing(party, owed));
    }
  }

  private static boolean awaitsJudging(Status.Lease status, @Nullable Ending ending) {
    return status.unjudged() != null && ending != null && ending.isHandOff();
  }

  /**
   * The left party has put up interest for the term, and the right has taken only what is earned.
   */
  private void checkLive(Proxied proxy, LeaseVersion.Active term) {
    LeasePapers lease = proxy.lease();
    long now = ledger.height() + evidence.skew();
    Amounts stakes = lease.terms().stakes();
    long interest =
        proxy.left() ? -proxy.change() - stakes.first() : proxy.change() + stakes.second();
    long least =
        proxy.left()
            ? book.earned(lease, term, term.deadline()).stream()
                .skip(proxy.hop())
                .mapToLong(Long::longValue)
                .sum()
            : 0;
    if (interest != least) {
      // The first end funds a mandate of 17 days, and a hub a term of two.
      long days = proxy.hop() == 0 ? 17 : 2;
      long ahead = proxy.left() ? days * evidence.genesis().params().lease() / 2 : 0;
      long most = book.mostOnHop(lease, proxy.hop(), now + ahead);
      long nearest = Math.max(least, Math.min(interest, most));
      expect(
          lease.address(),
          "from hop " + proxy.hop(),
          proxy.change() + (proxy.left() ? interest - nearest : nearest - interest),
          proxy.change());
    }
  }

  private boolean isSettled(LeasePapers lease) {
    Promise promise = evidence.requests().promise(lease.terms().contract());
    return cashedOut || promise == null || promise.settledAt != null;
  }

  private void checkHasProxies(LeasePapers lease) {
    int position = lease.terms().parties().indexOf(party);
    for (int hop = Math.max(0, position - 1);
        hop <= Math.min(position, lease.terms().hubs());
        hop++) {
      if (!statement.lines.containsKey(
          new Statement.Place(lease.address(), lease.terms().channels().get(hop)))) {
        found.add(
            Finding.of(
                Finding.Kind.WRONG,
                lease.address(),
                "armed, but party %d has no proxy on hop %d",
                party,
                hop));
      }
    }
  }

  private void checkChannel(Channel channel) {
    int id = channel.getId();
    String name = DisputeLog.channel(id);
    if (staleVersionStood(channel) && !evidence.misconduct().isCheat(party)) {
      found.add(
          Finding.of(
              Finding.Kind.STALE_WON,
              name,
              "closed at version %d, and party %d holds %d",
              ledger.channel(id).shown(),
              party,
              channel.getVersion()));
    }
    if (channel.getStage() == Channel.Stage.CLOSED) {
      return;
    }
    if (cashedOut) {
      found.add(Finding.of(Finding.Kind.HELD_UP, name, "not closed at party %d", party));
    }
    if (!statement.hasHad(id, channel.getFree())) {
      expect(name, "free", statement.free(id), channel.getFree());
    }
    expect(name, "deposited less withdrawn", funds(id), statement.free(id) - statement.change(id));
    Cosigned<ChannelVersion> signed = Exports.channelVersion(channel);
    if (signed == null) {
      expect(name, "free with no signed version", funds(id), channel.getFree());
    } else if (signed.body().number() == channel.getVersion()) {
      ChannelVersion version = signed.body();
      Side side = ledger.channel(id).sideOf(party);
      long byVersion =
          funds(id) + side.pick(version.net(), -version.net()) - version.locked().of(side);
      expect(name, "free by the signed version", channel.getFree(), byVersion);
      Blob key = evidence.genesis().accounts().get(channel.getPeer().getId()).key();
      if (!signed
          .by(side.other())
          .isBy(Ed25519.SCHEME.verifier(key), version.digest(evidence.network()))) {
        found.add(
            Finding.of(
                Finding.Kind.WRONG,
                name,
                "party %d does not hold its neighbour's signature",
                party));
      }
    }
  }

  private boolean staleVersionStood(Channel channel) {
    Status.Channel status = ledger.channel(channel.getId());
    return status.closed() && status.shown() < channel.getVersion();
  }

  private void checkLedger(List<Integer> own) {
    long owed = evidence.genesis().accounts().get(party).balance();
    for (int id : own) {
      Status.Channel channel = ledger.channel(id);
      long debt = channel.lone().debts().of(channel.sideOf(party));
      owed += deposit(id) + (channel.closed() ? statement.change(id) + debt : -funds(id));
    }
    for (Proxied proxy : standing) {
      Status.Lease status = ledger.lease(proxy.lease().address());
      Ending ending =
          status != null && status.hasPaid(proxy.hop()) ? book.ending(proxy.lease()) : null;
      owed += ending == null ? 0 : proxy.gain(ending) - proxy.change();
    }
    for (LeasePapers lease : asAnEnd) {
      owed += fromPot(lease);
    }
    expect("ledger", "before fees and bonds", owed, ledger.gross(party));
    long mayLose = evidence.misconduct().bondsStaked(party) * evidence.genesis().params().bond();
    long lost = ledger.balance(party).bondsLost();
    if (lost > mayLose) {
      found.add(
          Finding.of(
                  Finding.Kind.WRONG,
                  "party " + party,
                  "lost %d cents of bonds for honest claims",
                  lost - mayLose)
              .costing(party, lost - mayLose));
    }
  }

  /** With everything on the ledger, the balance follows from the model without any event. */
  private void checkCashedOut(List<Integer> own) {
    long owed =
        evidence.genesis().accounts().get(party).balance()
            + own.stream().mapToLong(this::deposit).sum();
    for (LeasePapers lease : book.armedThrough(party)) {
      Ending ending = book.ending(lease);
      int position = lease.terms().parties().indexOf(party);
      if (ending != null) {
        owed += position > 0 ? ending.gain(lease, position - 1, false) : 0;
        owed += position <= lease.terms().hubs() ? ending.gain(lease, position, true) : 0;
        owed += asAnEnd.contains(lease) ? fromPot(lease) : 0;
      }
    }
    expect("cash-out", "before fees and bonds", owed, ledger.gross(party));
  }

  /** What a pot has paid this end. {@link LeaseCheck} holds that split against the record. */
  private long fromPot(LeasePapers lease) {
    Status.Lease status = ledger.lease(lease.address());
    Amounts paid = status == null ? null : status.potPaid();
    if (paid != null) {
      return party == lease.firstEnd() ? paid.first() : lease.total() - paid.first();
    }
    if (status != null && status.pot() != null && isSettled(lease)) {
      long stake = lease.terms().stakes().of(party == lease.firstEnd() ? Side.FIRST : Side.SECOND);
      found.add(
          Finding.of(Finding.Kind.HELD_UP, lease.address(), "its pot has not paid party %d", party)
              .costing(party, stake));
    }
    return 0;
  }

  /** What it has put in by now. A hub withdraws alone what an absent neighbour owes it. */
  private long funds(int id) {
    Status.Channel channel = ledger.channel(id);
    return channel.deposited().minus(channel.withdrawn()).of(channel.sideOf(party));
  }

  /** What it had in a channel at the genesis. */
  private long deposit(int channel) {
    if (channel >= evidence.genesis().channels().size()) {
      return 0;
    }
    Genesis.Channel funded = evidence.genesis().channels().get(channel);
    return funded.first() == party ? funded.deposits().first() : funded.deposits().second();
  }

  private void expect(Object subject, String what, long owed, long has) {
    if (owed != has) {
      found.add(Finding.amount(subject, party, what, owed, has));
    }
  }
}
