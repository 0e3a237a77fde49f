package org.keelrow.ledger.client;

import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;

/** Names one object on the ledger. */
public sealed interface Subject extends Writable {
  static Subject read(In in) {
    return switch (in.u8()) {
      case 1 -> new Account(in.id());
      case 2 -> new Channel(in.id());
      case 3 -> new Lease(Hash.read(in));
      case 4 -> new Contract(Hash.read(in));
      case 5 -> new Listing(Blob.read(in, 32));
      default -> throw new Malformed("unknown subject");
    };
  }

  /** Its status is its balance. */
  record Account(int id) implements Subject {
    @Override
    public void write(Out out) {
      out.u8(1).count(id);
    }
  }

  /** The account with this public key. */
  record Listing(Blob key) implements Subject {
    @Override
    public void write(Out out) {
      out.u8(5).put(key);
    }
  }

  record Channel(int id) implements Subject {
    @Override
    public void write(Out out) {
      out.u8(2).count(id);
    }
  }

  record Lease(Hash address) implements Subject {
    @Override
    public void write(Out out) {
      out.u8(3).put(address);
    }
  }

  record Contract(Hash address) implements Subject {
    @Override
    public void write(Out out) {
      out.u8(4).put(address);
    }
  }
}
