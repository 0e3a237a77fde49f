package org.keelrow.node.api.books;

import org.keelrow.api.v1.Lock;
import org.keelrow.api.v1.MoneyPage;
import org.keelrow.api.v1.MoneyQuery;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.node.Host;
import org.keelrow.node.api.common.BlockClock;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.common.Search;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.party.Views;

/** Where is my money? Lists every cent of a party that is not free. */
public final class MoneyReport {
  private final Views views;
  private final Names names;
  private final Params params;
  private final BlockClock clock;
  private final MoneyPage.Builder found = MoneyPage.newBuilder();

  public MoneyReport(Host host, Names names, int account) {
    this.views = host.views(account);
    this.names = names;
    this.params = host.network().params();
    this.clock = BlockClock.of(host);
  }

  /** Adds what only the first page has: the totals, the bonds and what is leaving channels. */
  public MoneyReport withTotals(PartySummary totals) {
    found.setTotals(totals);
    add(
        lock(Lock.Kind.BONDS, totals.getLedger().getBonded() - totals.getPotBonds())
            .setWhy("bonds posted with claims and hand-offs")
            .setWaitingFor("their dispute windows to end"),
        clock.height() + (long) Params.LONGEST_WINDOWS * params.window());
    add(
        lock(Lock.Kind.BONDS, totals.getPotBonds())
            .setWhy("bonds posted with fast hand-offs")
            .setWaitingFor("their unjudged pots to be judged"),
        views.judgedBy(clock.height()));
    add(
        lock(Lock.Kind.REDEMPTIONS, totals.getLedger().getRedeeming())
            .setWhy("asked to be redeemed")
            .setWaitingFor("the issuer to redeem or return it"),
        clock.height() + params.issuerPatience());
    views.channels(0, this::addChannel);
    return this;
  }

  public MoneyPage page(MoneyQuery query) {
    Search.Found<LeaseView> page =
        new Search<>(views::leases, LeaseView::address)
            .page(
                query.getPageToken(),
                query.getPageSize(),
                view -> view.locked() > 0 || view.inPot() > 0);
    page.items().forEach(this::addLease);
    return found.setNextPageToken(page.nextToken()).build();
  }

  private boolean addChannel(ChannelView view) {
    Status.Channel status = view.status();
    String id = Integer.toString(status.id());
    Status.Window window = status.answerWindow();
    add(
        lock(Lock.Kind.CHANNEL, view.withdrawing())
            .setId(id)
            .setWhy("being withdrawn from the channel with " + names.nameOf(view.peer()))
            .setWaitingFor(
                status.lone().askedBy(status.peerOf(view.peer())) > 0
                    ? "the lone withdrawal's window to end"
                    : "the neighbour's signature and a block, or else its expiry"),
        Math.max(view.withdrawalExpiry(), window == null ? 0 : window.end()));
    if (view.halfSigned() > 0) {
      add(
          lock(Lock.Kind.CHANNEL, view.halfSigned())
              .setId(id)
              .setWhy("in a half-signed version of the channel with " + names.nameOf(view.peer()))
              .setWaitingFor("the neighbour to sign or replace it, or else the channel to close"),
          views.halfSignedBackBy(view, clock.height()));
    }
    if (view.claiming()) {
      add(
          lock(Lock.Kind.CHANNEL, view.free())
              .setId(id)
              .setWhy(
                  because(
                      "the channel with " + names.nameOf(view.peer()) + " is being claimed",
                      view.reason()))
              .setWaitingFor("the claim to be in a block, and its dispute window to end"),
          clock.height() + (Params.LONGEST_WINDOWS + 1L) * params.window());
    }
    if (status.isUsable()) {
      return true;
    }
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
    ChannelView.Due rest = views.dueBeyondTheDebt(view);
    add(
        lock(Lock.Kind.CHANNEL, rest.cents())
            .setId(id)
            .setWhy(why)
            .setWaitingFor("the ledger to pay out the proxies that were withdrawn alone"),
        rest.backBy());
    add(
        lock(Lock.Kind.CHANNEL, view.owed())
            .setId(id)
            .setWhy(why)
            .setWaitingFor("the verdict on a hand-off that was drawn from it"),
        status.unjudged() > 0
            ? views.judgedBy(clock.height())
            : clock.height() + (long) Params.LONGEST_WINDOWS * params.window());
    return true;
  }

  private void addLease(LeaseView view) {
    add(
        view,
        lock(Lock.Kind.LEASE, view.locked() - view.withdrawn()),
        why(view),
        Release.of(view, views, params));
    if (view.withdrawn() > 0) {
      add(view, lock(Lock.Kind.WITHDRAWN, view.withdrawn()), why(view), Release.WITHDRAWN);
    }
    if (view.inPot() > 0) {
      add(
          view,
          lock(Lock.Kind.POT, view.inPot()),
          "this end's stake in a handed-off contract",
          Release.ofPot(view, views, params, clock.height()));
    }
  }

  private void add(LeaseView view, Lock.Builder lock, String why, Release release) {
    ContractView contract = Release.isHub(view) ? null : views.contract(view.terms().contract());
    add(
        lock.setId(view.address().toString())
            .setContract(view.terms().contract().toString())
            .setReference(contract == null ? "" : contract.reference())
            .setWhy(because(why, view.reason()))
            .setWaitingFor(release.waitingFor()),
        release.backBy());
  }

  private static String why(LeaseView view) {
    String what = Release.isHub(view) ? "lent to" : "staked in";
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
      found.addLocks(lock.setBackBy(backBy).setBackAt(backBy == 0 ? "" : clock.timeOf(backBy)));
    }
  }
}
