package org.keelrow.protocol.ledger;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refusal;

/**
 * Leases, contracts or used bank references by address. They are kept encoded, and the finished
 * ones only until {@link ColdRecords} takes them. One that changes after that is on the heap again,
 * and hides its old copy.
 */
final class Table<H extends Table.Value> {
  /** What a table holds. */
  interface Value extends Writable {
    /** Those whose snapshots show it. */
    List<Integer> accounts();

    /** Whether it has no open window and holds no money. It may still change. */
    boolean isFinished();

    /** What the rules still need of a finished one. The archive has its signatures. */
    Writable withoutSignatures();

    default long inPot() {
      return 0;
    }
  }

  /** The first byte of a value in the cold store. A sender can name either kind as the other. */
  enum Kind {
    LEASE("the lease is not on the ledger"),
    CONTRACT("the contract has not been claimed"),
    BANK_REFERENCE("the bank reference has not been used");

    private final String whyMissing;

    Kind(String whyMissing) {
      this.whyMissing = whyMissing;
    }
  }

  private record Slot(ColdStore.Row row, long inPot) {}

  private final Kind kind;
  private final Function<In, H> reader;
  private final ColdRecords cold;
  private final CopyableMap<Hash, Slot> byAddress = new CopyableMap<>();
  private Map<Hash, ColdStore.Row> finished = new HashMap<>();
  private long inPots;

  Table(Kind kind, Function<In, H> reader, ColdRecords cold) {
    this.kind = kind;
    this.reader = reader;
    this.cold = cold;
  }

  /** Any thread may ask. */
  @Nullable H find(Hash address) {
    Slot slot = byAddress.get(address);
    return slot == null ? decodeCold(cold.find(address)) : decode(slot.row);
  }

  boolean has(Hash address) {
    return byAddress.get(address) != null || decodeCold(cold.find(address)) != null;
  }

  H get(Hash address) {
    H held = find(address);
    if (held == null) {
      throw Refusal.NOT_FOUND.because(kind.whyMissing);
    }
    return held;
  }

  void put(Hash address, H held) {
    int[] accounts = new IntArrayList(held.accounts()).toIntArray();
    var row = new ColdStore.Row(address, accounts, held.encode());
    Slot old = byAddress.put(address, new Slot(row, held.inPot()));
    inPots += held.inPot() - (old == null ? 0 : old.inPot);
    if (held.isFinished()) {
      finished.put(address, row);
    } else {
      finished.remove(address);
    }
  }

  long inPots() {
    return inPots;
  }

  int onHeap() {
    return byAddress.size();
  }

  int finishedCount() {
    return finished.size();
  }

  /** As the cold store keeps them. */
  List<ColdStore.Row> finishedRows() {
    List<ColdStore.Row> rows = new ArrayList<>();
    for (ColdStore.Row row : finished.values()) {
      byte[] value = new Out(256).choice(kind).put(decode(row).withoutSignatures()).toBytes();
      rows.add(new ColdStore.Row(row.address(), row.accounts(), value));
    }
    return rows;
  }

  void dropFinished() {
    finished.keySet().forEach(byAddress::remove);
    finished = new HashMap<>();
  }

  /** The rows that are on the heap now, in no order, for any thread to read later. */
  Supplier<Stream<ColdStore.Row>> copy() {
    Supplier<Stream<Slot>> slots = byAddress.copy();
    return () -> slots.get().map(Slot::row);
  }

  H decode(ColdStore.Row row) {
    return In.decode(row.value(), reader);
  }

  /** Null unless it is of this table's kind. */
  @Nullable H decodeCold(byte @Nullable [] value) {
    In in = value == null ? null : new In(value);
    return in != null && in.skips(kind.ordinal()) ? in.rest(reader) : null;
  }
}
