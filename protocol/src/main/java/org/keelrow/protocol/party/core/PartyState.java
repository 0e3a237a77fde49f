package org.keelrow.protocol.party.core;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

/** A party's own record: its policy, its ledger account and its errands on the ledger. */
public final class PartyState extends Stored {
  /** Items that a client asked for, repeated until the ledger shows them or they expire. */
  public record Errand(long id, List<Item> items, long since, long expiry) implements Writable {
    @Override
    public void write(Out out) {
      out.i64(id).list(items).count(since).count(expiry);
    }
  }

  public @Nullable Policy policy;
  public Status.Balance balance;
  long eventsNoted;

  /** The height at which it last set out to lower its price as a hub. */
  public long cheaperFrom;

  /** What approvals by trust have cost it in all. */
  public long trustLost;

  public List<Errand> errands = new ArrayList<>();

  private PartyState(Status.Balance balance) {
    this.balance = balance;
  }

  public static PartyState load(Store store, int account) {
    byte[] value = store.get(Records.prefix(account, Records.Kind.PARTY));
    if (value == null) {
      return new PartyState(new Status.Balance(account, 0, 0, 0, 0, 0));
    }
    In in = new In(value);
    Records.answer(in);
    PartyState self = new PartyState(Status.read(in, Status.Balance.class));
    self.policy = in.maybe(Policy::read);
    self.eventsNoted = in.count();
    self.errands =
        in.list(
            Integer.MAX_VALUE,
            i -> new Errand(i.i64(), i.list(Integer.MAX_VALUE, Item::read), i.count(), i.count()));
    self.cheaperFrom = in.isDone() ? 0 : in.count();
    self.trustLost = in.isDone() ? 0 : in.cents();
    return self;
  }

  @Override
  public byte[] key(int account) {
    return Records.prefix(account, Records.Kind.PARTY);
  }

  @Override
  public byte[] encode() {
    Out out = Records.begin(null).put(balance).maybe(policy).count(eventsNoted).list(errands);
    return out.count(cheaperFrom).count(trustLost).toBytes();
  }
}
