package org.keelrow.protocol.ledger;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.IssuerBook;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/**
 * The ledger's whole state at one moment, with the cold store's segments by name. Taking one copies
 * only references; writing it may run on any thread while blocks go on. Replicas in the same state
 * write the same bytes.
 */
public final class Image {
  public static final int FORMAT = 1;

  private static final int CHUNK_BYTES = 1 << 20;

  /** The tag of a record. Only ever appended to. */
  private enum Part {
    HEAD,
    ACCOUNT,
    CHANNEL,
    LEASE,
    CONTRACT,
    DISPUTE,
    TRANSACTION,
    BACKLOG,
    END,
    SEGMENT,
    TURNOVER,
    REDEMPTION,
    ENDORSEMENT,
    BANK_REFERENCE
  }

  private final Writable head;
  private final List<Status> accounts = new ArrayList<>();
  private final List<Channels.Held> channels;
  private final List<Hash> segments;
  private final Supplier<Stream<ColdStore.Row>> leases;
  private final Supplier<Stream<ColdStore.Row>> contracts;
  private final Supplier<Stream<Dispute>> disputes;
  private final List<IssuerBook.Turnover> turnovers;
  private final List<IssuerBook.Redemption> redemptions;
  private final List<IssuerBook.Endorsement> endorsements;
  private final Supplier<Stream<ColdStore.Row>> references;
  private final List<Writable> transactions;
  private final List<TxQueue.Backlog> backlogs;

  Image(Hash network, long height, State state, TxQueue queue) {
    long arrivals = queue.arrivals();
    head = out -> out.put(network).count(height).count(arrivals);
    accounts.addAll(state.calendar());
    for (Status.Listing listing : state.accounts.listings()) {
      accounts.add(listing);
      accounts.add(state.accounts.get(listing.account()));
    }
    accounts.addAll(state.accounts.directory().fixings().all());
    channels = state.channels.all();
    segments = state.cold.segments();
    leases = state.leases.table().copy();
    contracts = state.contracts.table().copy();
    disputes = state.disputes.copy();
    turnovers = state.issuers.turnovers();
    redemptions = state.issuers.redemptions.all();
    endorsements = state.issuers.endorsements();
    references = state.issuers.references.copy();
    transactions = queue.stored();
    backlogs = queue.backlogs();
  }

  /** Gives the image in chunks of about 1 MiB at most. The caller keeps their boundaries. */
  public void write(Consumer<byte[]> chunks) {
    write(chunks, Part.HEAD, List.of(head));
    write(chunks, Part.ACCOUNT, accounts);
    write(chunks, Part.CHANNEL, channels);
    write(chunks, Part.SEGMENT, segments);
    write(chunks, Part.LEASE, values(leases.get()));
    write(chunks, Part.CONTRACT, values(contracts.get()));
    write(chunks, Part.DISPUTE, disputes.get().sorted(Comparator.comparing(Dispute::key)).toList());
    write(chunks, Part.TURNOVER, turnovers);
    write(chunks, Part.REDEMPTION, redemptions);
    write(chunks, Part.ENDORSEMENT, endorsements);
    write(chunks, Part.BANK_REFERENCE, values(references.get()));
    write(chunks, Part.TRANSACTION, transactions);
    write(chunks, Part.BACKLOG, backlogs);
    chunks.accept(chunk(Part.END).toBytes());
  }

  /** Fills an empty state and queue, and returns the height. */
  static long read(Iterator<byte[]> chunks, Hash network, State state, TxQueue queue) {
    In head = next(chunks);
    Malformed.unless(head.choice(Part.values()) == Part.HEAD, "not the start of a ledger image");
    Malformed.unless(Hash.read(head).equals(network), "an image of another network's ledger");
    long height = head.count();
    queue.restoreArrivals(head.count());
    List<Hash> segments = new ArrayList<>();
    List<Item> showingNothing = new ArrayList<>();
    while (true) {
      In in = next(chunks);
      Part part = in.choice(Part.values());
      if (part == Part.END) {
        state.requireSupport(state.edition());
        state.cold.restore(segments);
        if (segments.isEmpty()) {
          BareHandOffs.refuseAmong(showingNothing, state.leases);
        }
        return height;
      }
      while (!in.isDone()) {
        switch (part) {
          case ACCOUNT -> state.accounts.restore(Status.read(in));
          case CHANNEL -> state.channels.restore(Channels.Held.read(in));
          case SEGMENT -> segments.add(Hash.read(in));
          case LEASE -> state.leases.restore(Leases.Held.read(in));
          case CONTRACT -> state.contracts.restore(Contracts.Held.read(in));
          case DISPUTE -> state.disputes.restore(Dispute.read(in));
          case TURNOVER -> state.issuers.add(IssuerBook.Turnover.read(in));
          case REDEMPTION -> state.issuers.redemptions.add(IssuerBook.Redemption.read(in));
          case ENDORSEMENT -> state.issuers.add(IssuerBook.Endorsement.read(in));
          case BANK_REFERENCE -> state.issuers.add(Issuers.Used.read(in));
          case TRANSACTION -> {
            TxQueue.Stored tx = TxQueue.Stored.read(in);
            tx.items().stream().filter(BareHandOffs::showsNothing).forEach(showingNothing::add);
            queue.restore(tx);
          }
          case BACKLOG -> queue.restore(TxQueue.Backlog.read(in));
          case HEAD, END -> throw new Malformed("a ledger image has one head");
        }
      }
    }
  }

  /** The segments of the cold store that one of an image's chunks lists. */
  public static List<Hash> segmentsIn(byte[] chunk) {
    List<Hash> segments = new ArrayList<>();
    In in = new In(chunk).format(FORMAT);
    if (in.choice(Part.values()) == Part.SEGMENT) {
      while (!in.isDone()) {
        segments.add(Hash.read(in));
      }
    }
    return segments;
  }

  private static List<Writable> values(Stream<ColdStore.Row> rows) {
    return rows.sorted(Comparator.comparing(ColdStore.Row::address))
        .<Writable>map(row -> out -> out.raw(row.value()))
        .toList();
  }

  private static In next(Iterator<byte[]> chunks) {
    Malformed.unless(chunks.hasNext(), "the ledger image is cut short");
    return new In(chunks.next()).format(FORMAT);
  }

  private static Out chunk(Part part) {
    return new Out().u8(FORMAT).choice(part);
  }

  private static void write(Consumer<byte[]> chunks, Part part, List<? extends Writable> records) {
    Iterator<? extends Writable> rest = records.iterator();
    while (rest.hasNext()) {
      Out out = chunk(part);
      while (rest.hasNext() && out.size() < CHUNK_BYTES) {
        out.put(rest.next());
      }
      chunks.accept(out.toBytes());
    }
  }
}
