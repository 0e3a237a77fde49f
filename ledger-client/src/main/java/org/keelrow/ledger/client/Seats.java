package org.keelrow.ledger.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/** The replicas that a replica works with, itself among them, in the order of every config. */
public record Seats(List<Endpoint> replicas) implements Writable {
  private static final int MOST = 64;
  private static final int LONGEST_ADDRESS = 1024;

  public static Seats read(In in) {
    return new Seats(in.list(MOST, Seats::endpoint));
  }

  private static Endpoint endpoint(In in) {
    try {
      String text = in.text(LONGEST_ADDRESS);
      Address address = Address.parse(text);
      Malformed.unless(address.toString().equals(text), "a port with leading zeros");
      return new Endpoint(address, Fingerprint.of(in.bytes(Fingerprint.BYTES)));
    } catch (IllegalArgumentException e) {
      throw new Malformed("not a replica's card");
    }
  }

  @Override
  public void write(Out out) {
    out.count(replicas.size());
    for (Endpoint replica : replicas) {
      out.bytes(replica.address().toString().getBytes(UTF_8)).bytes(replica.fingerprint().bytes());
    }
  }
}
