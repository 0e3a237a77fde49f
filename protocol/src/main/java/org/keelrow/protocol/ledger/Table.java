package org.keelrow.protocol.ledger;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refusal;

/**
 * Leases or contracts by address. They are kept encoded, and the finished ones only until {@link
 * ColdRecords} takes them. One that changes after that is on the heap again, and hides its old
 * copy.
 */
final class Table<H extends Table.Value> {
  /** A lease or a contract. */
  interface Value extends Writable {
    Status status();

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
    CONTRACT("the contract has not been claimed");

    private final String whyMissing;

    Kind(String whyMissing) {
      this.whyMissing = whyMissing;
    }
  }

  private static final class Slot {
    final ColdStore.Row row;
    final long inPot;
    final boolean finished;

    /** Its place in the list of the live or the finished. */
    int position;

    Slot(ColdStore.Row row, long inPot, boolean finished) {
      this.row = row;
      this.inPot = inPot;
      this.finished = finished;
    }
  }

  private final Kind kind;
  private final Function<In, H> reader;
  private final ColdRecords cold;
  private final Map<Hash, Slot> byAddress = new ConcurrentHashMap<>();

  // A copy of an array takes a hundredth of the time that a walk through the map does.
  private final List<Slot> live = new ArrayList<>();
  private final List<Slot> finished = new ArrayList<>();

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
    return byAddress.containsKey(address) || decodeCold(cold.find(address)) != null;
  }

  H get(Hash address) {
    H held = find(address);
    if (held == null) {
      throw Refusal.NOT_FOUND.because(kind.whyMissing);
    }
    return held;
  }

  void put(Hash address, H held) {
    Slot old = byAddress.get(address);
    var row =
        old == null
            ? new ColdStore.Row(
                address, new IntArrayList(held.status().accounts()).toIntArray(), held.encode())
            : new ColdStore.Row(old.row.address(), old.row.accounts(), held.encode());
    var slot = new Slot(row, held.inPot(), held.isFinished());
    if (old != null) {
      Slot last = listOf(old).getLast();
      last.position = old.position;
      listOf(old).set(old.position, last);
      listOf(old).removeLast();
      inPots -= old.inPot;
    }
    slot.position = listOf(slot).size();
    listOf(slot).add(slot);
    inPots += slot.inPot;
    byAddress.put(address, slot);
  }

  private List<Slot> listOf(Slot slot) {
    return slot.finished ? finished : live;
  }

  long inPots() {
    return inPots;
  }

  int onHeap() {
    return live.size() + finished.size();
  }

  int finishedCount() {
    return finished.size();
  }

  /** As the cold store keeps them. */
  List<ColdStore.Row> finishedRows() {
    List<ColdStore.Row> rows = new ArrayList<>();
    for (Slot slot : finished) {
      byte[] value = new Out(256).choice(kind).put(decode(slot.row).withoutSignatures()).toBytes();
      rows.add(new ColdStore.Row(slot.row.address(), slot.row.accounts(), value));
    }
    return rows;
  }

  void dropFinished() {
    finished.forEach(slot -> byAddress.remove(slot.row.address()));
    finished.clear();
  }

  /** The rows that are on the heap now, in no order, for any thread to read later. */
  Supplier<Stream<ColdStore.Row>> copy() {
    List<Slot> slots = new ArrayList<>(live);
    List<Slot> more = new ArrayList<>(finished);
    return () -> Stream.concat(slots.stream(), more.stream()).map(slot -> slot.row);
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
