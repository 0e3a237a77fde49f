package org.keelrow.protocol.party;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.channel.SlotIndex;
import org.keelrow.protocol.party.contract.ContractIndex;
import org.keelrow.protocol.party.core.InvitationRoom;
import org.keelrow.protocol.party.core.RecordIndex;
import org.keelrow.protocol.party.lease.LeaseIndex;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Write;

/**
 * A standby's head start: all that a node's parties would rebuild from their channels, leases and
 * contracts, kept up as the records change. A party that starts from it reads only what is in
 * dispute. One thread at a time.
 */
public final class Preload {
  /** One party's part. */
  public record Indexes(SlotIndex slots, LeaseIndex leases, ContractIndex contracts) {
    private RecordIndex<?> of(Records.Kind kind) {
      return kind == Records.Kind.LEASE ? leases : contracts;
    }
  }

  private record Indexed(int account, Records.Kind kind, Hash address) {}

  private final Params params;
  private final Store store;
  private final Store later;
  private final InvitationRoom invitations;
  private final Map<Integer, Indexes> parties = new HashMap<>();

  /**
   * Reads every lease and contract in the store.
   *
   * @param later the store that the parties will get, which is not read before then
   */
  public Preload(Params params, Store store, Store later, InvitationRoom invitations) {
    this.later = later;
    this.params = params;
    this.store = store;
    this.invitations = invitations;
    for (int account : Records.accounts(store)) {
      for (Records.Kind kind : List.of(Records.Kind.LEASE, Records.Kind.CONTRACT)) {
        RecordIndex<?> index = of(account).of(kind);
        Router.scan(store, account, kind, (key, value) -> index.add(Records.address(key), value));
      }
      Router.scan(store, account, Records.Kind.CHANNEL, of(account).slots::putChannel);
      of(account).slots.rehash();
    }
  }

  /**
   * @param apply gives the store these writes
   */
  public void onWrites(List<Write> writes, Runnable apply) {
    List<Indexed> changed = writes.stream().flatMap(Preload::indexed).distinct().toList();
    changed.forEach(each -> of(each.account).of(each.kind).remove(each.address));
    apply.run();
    for (Write write : writes) {
      if (isOf(Records.Kind.CHANNEL, write.key())) {
        of(Records.account(write.key())).slots.putChannel(write.key(), write.value());
      }
    }
    changed.forEach(
        each ->
            of(each.account)
                .of(each.kind)
                .add(each.address, store.get(Records.key(each.account, each.kind, each.address))));
    changed.forEach(each -> of(each.account).slots.rehash());
  }

  /** Gives up a party's part, for its {@link Setup}. */
  public @Nullable Indexes take(int account) {
    return parties.remove(account);
  }

  private Indexes of(int account) {
    return parties.computeIfAbsent(
        account,
        _ -> {
          SlotIndex slots = new SlotIndex();
          return new Indexes(
              slots,
              new LeaseIndex(account, params, store, later, slots),
              new ContractIndex(account, store, invitations));
        });
  }

  private static boolean isOf(Records.Kind kind, byte[] key) {
    return Records.account(key) != Records.LOG_ACCOUNT && key[Integer.BYTES] == kind.ordinal();
  }

  /** A contract is read together with its terms, which a large batch may write apart from it. */
  private static Stream<Indexed> indexed(Write write) {
    byte[] key = write.key();
    return Stream.of(Records.Kind.LEASE, Records.Kind.CONTRACT, Records.Kind.TERMS)
        .filter(kind -> isOf(kind, key))
        .map(
            kind ->
                new Indexed(
                    Records.account(key),
                    kind == Records.Kind.TERMS ? Records.Kind.CONTRACT : kind,
                    Records.address(key)));
  }
}
