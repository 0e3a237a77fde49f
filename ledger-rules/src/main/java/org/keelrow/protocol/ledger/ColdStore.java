package org.keelrow.protocol.ledger;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseTerms;

/**
 * Where the ledger keeps its finished leases and contracts. They come in <i>segments</i>, which
 * never change and are named by their hashes. The ledger's state is the list of those names, oldest
 * first, and the store answers only from the list that it is given.
 *
 * <p>A store may wait, or throw anything but a refusal, but never answers without one of the listed
 * segments. Any thread may read.
 */
public interface ColdStore {
  /** For a ledger that keeps everything on the heap. */
  ColdStore NONE =
      new ColdStore() {
        @Override
        public Hash add(List<Hash> segments, List<Row> rows) {
          throw new IllegalStateException("this ledger has no cold store");
        }

        @Override
        public void open(List<Hash> segments) {
          Malformed.unless(segments.isEmpty(), "this ledger has no cold store");
        }

        @Override
        public byte @Nullable [] find(List<Hash> segments, Hash address) {
          return null;
        }

        @Override
        public List<Row> latestIn(List<Hash> segments, int number, @Nullable IntSet accounts) {
          return List.of();
        }
      };

  /** An encoded lease or contract, with the accounts that it concerns. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody changes or compares them.
  record Row(Hash address, int[] accounts, byte[] value) implements Writable {
    public static Row read(In in) {
      Hash address = Hash.read(in);
      int[] accounts = new int[(int) in.upTo(LeaseTerms.MAX_HUBS + 2)];
      Arrays.setAll(accounts, _ -> in.id());
      return new Row(address, accounts, in.bytes(Integer.MAX_VALUE));
    }

    /** Null stands for all accounts. */
    public boolean concerns(@Nullable IntSet wanted) {
      for (int account : accounts) {
        if (wanted == null || wanted.contains(account)) {
          return true;
        }
      }
      return false;
    }

    @Override
    public void write(Out out) {
      out.put(address).count(accounts.length);
      for (int account : accounts) {
        out.count(account);
      }
      out.bytes(value);
    }
  }

  /** Makes the segment that follows these. Returns its name, which depends on the rows alone. */
  Hash add(List<Hash> segments, List<Row> rows);

  /** The ledger has been read from an image that lists these. */
  void open(List<Hash> segments);

  /** The value in the last segment that has this address. */
  byte @Nullable [] find(List<Hash> segments, Hash address);

  /** The rows of one segment that concern these accounts, unless a later one replaces them. */
  List<Row> latestIn(List<Hash> segments, int number, @Nullable IntSet accounts);
}
