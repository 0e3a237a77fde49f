package org.keelrow.node.api;

import org.keelrow.api.v1.Lock;
import org.keelrow.api.v1.MoneyPage;
import org.keelrow.api.v1.MoneyQuery;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.node.Host;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.Views;
import org.keelrow.rules.StandardRules;

/** Where is my money? Lists every cent of a party that is not free. */
final class MoneyReport {
  private final Views views;
  private final Names names;
  private final Params params;
  private final BlockClock clock;
  private final MoneyPage.Builder found = MoneyPage.newBuilder();

  MoneyReport(Host host, Names names, int account) {
    this.views = host.views(account);
    this.names = names;
    this.params = host.network().params();
    this.clock = BlockClock.of(host);
  }

  /** Adds what only the first page has: the totals, the bonds and the channels that are closing. */
  MoneyReport withTotals(PartySummary totals) {
    found.setTotals(totals);
    add(
        lock(Lock.Kind.BONDS, totals.getLedger().getBonded())
            .setWhy("bonds posted with claims and hand-offs")
            .setWaitingFor("their dispute windows to end"),
        clock.height() + (long) Params.LONGEST_WINDOWS * params.window());
    views.channels(0, this::addChannel);
    return this;
  }

  MoneyPage page(MoneyQuery query) {
    Page page = new Page(query.getPageSize());
    views.leases(
        Page.hashAt(query.getPageToken()),
        page.visitor(
            LeaseView::address, view -> view.locked() > 0 || stakeInPot(view) > 0, this::addLease));
    return found.setNextPageToken(page.nextToken()).build();
  }

  private boolean addChannel(ChannelView view) {
    Status.Channel status = view.status();
    if (status.isUsable()) {
      return true;
    }
    String id = Integer.toString(status.id());
    String why =
        because("the channel with " + names.nameOf(view.peer()) + " was claimed", view.reason());
    if (status.window() != null) {
      add(
          lock(Lock.Kind.CHANNEL, view.free())
              .setId(id)
              .setWhy(why)
              .setWaitingFor("its dispute window to end"),
          status.window().end());
    }
    add(
        lock(Lock.Kind.CHANNEL, status.owed().of(view.side()))
            .setId(id)
            .setWhy(why)
            .setWaitingFor("the verdict on a hand-off that was drawn from it"),
        clock.height() + (long) Params.LONGEST_WINDOWS * params.window());
    return true;
  }

  private void addLease(LeaseView view) {
    String id = view.address().toString();
    String contract = view.terms().contract().toString();
    add(
        lock(Lock.Kind.LEASE, view.locked())
            .setId(id)
            .setContract(contract)
            .setWhy(because(why(view), view.reason()))
            .setWaitingFor(view.waitingFor()),
        view.backBy());
    if (stakeInPot(view) > 0) {
      addPot(view, lock(Lock.Kind.POT, stakeInPot(view)).setId(id).setContract(contract));
    }
  }

  private void addPot(LeaseView view, Lock.Builder lock) {
    ContractView contract = views.contract(view.terms().contract());
    boolean backs =
        contract != null
            && !contract.version().settled()
            && contract.version().lease().equals(view.address());
    long from = clock.height();
    if (contract != null && backs) {
      ContractTerms terms = contract.terms();
      from = Math.max(from, StandardRules.BOOK.named(terms.rules()).maturity(terms.params()));
    }
    // Alone, an end needs the hand-off's window and then a claim's.
    add(
        lock.setWhy(because("this end's stake in a handed-off contract", view.reason()))
            .setWaitingFor(
                backs
                    ? "the contract's maturity, an agreed settlement or a re-route"
                    : "both ends' release of the pot, or else a claim"),
        from + (Params.LONGEST_WINDOWS + 1L) * params.window());
  }

  /** Until the verdict is known, the stake is counted in the lease's own proxies. */
  private static long stakeInPot(LeaseView view) {
    Amounts stakes = view.terms().stakes();
    if (!(view.verdict() instanceof Verdict.HandedOff)
        || (view.status() != null && view.status().potPaid() != null)
        || isHub(view)) {
      return 0;
    }
    return view.position() == 0 ? stakes.first() : stakes.second();
  }

  private static boolean isHub(LeaseView view) {
    return view.position() > 0 && view.position() <= view.terms().hubs();
  }

  private static String why(LeaseView view) {
    String what = isHub(view) ? "lent to" : "staked in";
    return switch (view.stage()) {
      case INSTALLING -> what + " a lease that is being installed";
      case ACTIVE -> what + " a live lease";
      case LEAVING -> what + " a lease that will not be renewed";
      case RECOVERING, ENDED -> "owed by a lease that has ended";
    };
  }

  private static String because(String why, String reason) {
    return reason.isEmpty() ? why : why + ": " + reason;
  }

  private static Lock.Builder lock(Lock.Kind kind, long amount) {
    return Lock.newBuilder().setKind(kind).setAmount(amount);
  }

  private void add(Lock.Builder lock, long backBy) {
    if (lock.getAmount() > 0) {
      found.addLocks(lock.setBackBy(backBy).setBackAt(clock.timeOf(backBy)));
    }
  }
}
