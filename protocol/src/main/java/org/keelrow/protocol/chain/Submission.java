package org.keelrow.protocol.chain;

import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.SignedLease;

/** What is sent to the ledger: a signed transaction, or an answer, which needs no key or fee. */
public sealed interface Submission extends Writable permits Tx, Answer {
  static Submission read(In in) {
    return switch (in.u8()) {
      case Tx.TAG -> Tx.readBody(in);
      case Tx.PACKED_TAG -> Tx.readPacked(in);
      case Answer.OnChannel.TAG -> new Answer.OnChannel(Cosigned.read(in, ChannelVersion::read));
      case Answer.OnContract.TAG -> new Answer.OnContract(Cosigned.read(in, ContractVersion::read));
      case Answer.OnLease.TAG ->
          new Answer.OnLease(Hash.read(in), SignedLease.read(in), in.list(2, Signature::read));
      default -> throw new Malformed("unknown submission");
    };
  }
}
