package org.keelrow.node.store;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.seal.Digested;
import org.keelrow.keeper.seal.StateDigest.Member;
import org.keelrow.protocol.store.Records.Kind;

/**
 * The records that stay on the heap, in pools that keep one kind from crowding out another. Every
 * update reads a contract, so contracts come first. Leases get the room that those leave, since an
 * exit reads a great many at once.
 */
final class HotRecords {
  private static final Kind[] KINDS = Kind.values();

  private final long mostBytes;
  private final RecordPool contracts;
  private final RecordPool leases;
  private final RecordPool others;

  /**
   * @param mostBytes for contracts. All kinds together take an eighth more at most.
   */
  HotRecords(long mostBytes) {
    this.mostBytes = mostBytes;
    contracts = new RecordPool(mostBytes);
    others = new RecordPool(mostBytes / 16);
    leases = new RecordPool(roomForLeases());
  }

  /** Null says nothing about whether the record exists. */
  byte @Nullable [] find(byte[] key) {
    RecordPool pool = poolOf(key);
    return pool == null ? null : pool.find(key);
  }

  @Nullable Member memberOf(byte[] key) {
    RecordPool pool = poolOf(key);
    return pool == null ? null : pool.memberOf(key);
  }

  /** It must be given every write, in order. */
  void put(List<Digested> writes) {
    for (Digested each : writes) {
      byte[] key = each.write().key();
      RecordPool pool = poolOf(key);
      if (pool != null) {
        boolean isRewritten = key[Integer.BYTES] != Kind.TERMS.ordinal();
        pool.put(each.write(), isRewritten ? each.member() : null);
      }
    }
    leases.resize(roomForLeases());
  }

  /** As {@link RecordPool#offer}. */
  void offer(byte[] key, byte[] value, BooleanSupplier isStillLast) {
    RecordPool pool = poolOf(key);
    if (pool != null) {
      pool.offer(key, value, isStillLast);
    }
  }

  private long roomForLeases() {
    return Math.min(mostBytes * 2 / 3, mostBytes * 9 / 8 - contracts.bytes() - others.bytes());
  }

  /** Null for a kind that is seldom read again. */
  private @Nullable RecordPool poolOf(byte[] key) {
    int kind = Byte.toUnsignedInt(key[Integer.BYTES]);
    return kind >= KINDS.length
        ? null
        : switch (KINDS[kind]) {
          case CONTRACT, TERMS -> contracts;
          case LEASE -> leases;
          case PARTY, CHANNEL, NEIGHBOUR_COSTS -> others;
          default -> null;
        };
  }
}
