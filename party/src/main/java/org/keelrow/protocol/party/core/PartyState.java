package org.keelrow.protocol.party.core;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/** A party's own record: its policy, its ledger account and its requests to the ledger. */
public final class PartyState extends Stored {
  /** Items that a client asked for, repeated until the ledger shows them or they expire. */
  public record LedgerRequest(long id, List<Item> items, long since, long expiry)
      implements Writable {
    private static LedgerRequest read(In in) {
      return new LedgerRequest(
          in.i64(), in.list(Integer.MAX_VALUE, Item::read), in.count(), in.count());
    }

    @Override
    public void write(Out out) {
      out.i64(id).list(items).count(since).count(expiry);
    }
  }

  /** Stands where a balance's tag would, which is never 0. */
  private static final int WITH_PAYMENTS = 0;

  /** Stands before that, and is no balance's tag either. */
  private static final int WITH_UPTIME = 255;

  public final Uptime uptime;
  private Status.Balance balance;
  private @Nullable Policy policy;
  private long eventsNoted;
  private List<LedgerRequest> ledgerRequests = List.of();
  private long cheaperFrom;
  private long trustLost;
  private long paymentsThrough;
  private Profile.@Nullable Offer withdrawnOffer;

  private PartyState(int account) {
    uptime = own(new Uptime());
    balance = new Status.Balance(account, 0, 0, 0, 0, 0);
  }

  private PartyState(In in) {
    Records.answer(in);
    uptime = own(in.skips(WITH_UPTIME) ? new Uptime(in) : new Uptime());
    paymentsThrough = in.skips(WITH_PAYMENTS) ? in.count() : 0;
    balance = Status.read(in, Status.Balance.class);
    policy = in.maybe(Policy::read);
    eventsNoted = in.count();
    ledgerRequests = List.copyOf(in.list(Integer.MAX_VALUE, LedgerRequest::read));
    cheaperFrom = in.isDone() ? 0 : in.count();
    trustLost = in.isDone() ? 0 : in.cents();
    withdrawnOffer = in.isDone() ? null : Profile.Offer.read(in);
  }

  public static PartyState load(Store store, int account) {
    byte[] value = store.get(Records.prefix(account, Records.Kind.PARTY));
    return value == null ? new PartyState(account) : new PartyState(new In(value));
  }

  public Status.Balance balance() {
    return balance;
  }

  public List<LedgerRequest> ledgerRequests() {
    return ledgerRequests;
  }

  /** It last set out to lower its price as a hub at this height, or never did before it. */
  public long cheaperFrom() {
    return cheaperFrom;
  }

  /** What approvals by trust have cost it in all. */
  public long trustLost() {
    return trustLost;
  }

  /** The offer that it last withdrew, whose sizes hold when it lends again. */
  public Profile.@Nullable Offer withdrawnOffer() {
    return withdrawnOffer;
  }

  public void withdraws(Profile.Offer offer) {
    withdrawnOffer = offer;
    save();
  }

  public void onLedger(Status.Balance next) {
    balance = next;
    save();
  }

  /** The last block whose payments have their events. */
  public long paymentsThrough() {
    return paymentsThrough;
  }

  public void bookedPaymentsThrough(long height) {
    paymentsThrough = height;
    save();
  }

  public void setPolicy(Policy next) {
    // What could not be read back must never be saved.
    policy = In.decode(next.encode(), Policy::read);
    save();
  }

  public void add(LedgerRequest request) {
    ledgerRequests = Stream.concat(ledgerRequests.stream(), Stream.of(request)).toList();
    save();
  }

  public void remove(LedgerRequest request) {
    List<LedgerRequest> rest = new ArrayList<>(ledgerRequests);
    rest.remove(request);
    ledgerRequests = List.copyOf(rest);
    save();
  }

  public void lowersItsPrice(long height) {
    cheaperFrom = height;
    save();
  }

  public void loseByTrust(long cents) {
    if (cents > 0) {
      trustLost = Math.min(In.MAX_CENTS, trustLost + cents);
      save();
    }
  }

  @Override
  public byte[] key(int account) {
    return Records.prefix(account, Records.Kind.PARTY);
  }

  @Override
  public byte[] encode() {
    Out out = Records.begin(null);
    if (!uptime.isEmpty()) {
      out.u8(WITH_UPTIME).put(uptime);
    }
    if (paymentsThrough > 0) {
      out.u8(WITH_PAYMENTS).count(paymentsThrough);
    }
    out.put(balance).maybe(policy).count(eventsNoted).list(ledgerRequests);
    out.count(cheaperFrom).count(trustLost);
    return (withdrawnOffer == null ? out : out.put(withdrawnOffer)).toBytes();
  }

  public Policy policyOr(Policy fallback) {
    return policy == null ? fallback : policy;
  }

  /** A restart reads on through the events from this number. */
  long eventsNoted() {
    return eventsNoted;
  }

  void noteEvents(long count) {
    eventsNoted = count;
    save();
  }
}
