package org.keelrow.keeper.admission;

import java.util.Locale;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * What a keeper answers to anyone who asks, or applies.
 *
 * @param operator empty if its owner has named none
 * @param places how many more nodes it would admit
 * @param serves whether it serves the caller
 * @param refusal why it did not admit the caller, if that applied
 */
public record KeeperOffer(String operator, int places, int quotaMb, boolean serves, String refusal)
    implements Writable {
  public static KeeperOffer read(In in) {
    return new KeeperOffer(in.text(40), in.id(), in.id(), in.flag(), in.text(400));
  }

  /** Who runs the keeper with this card. On loopback, as in a trial, each port counts as a host. */
  public String operatorAt(Endpoint keeper) {
    Address address = keeper.address();
    String host =
        address.equals(Address.loopback(address.port())) ? address.toString() : address.host();
    return (isOperator(operator) ? operator : host).toLowerCase(Locale.ROOT);
  }

  static boolean isOperator(String name) {
    return name.matches("[A-Za-z0-9.-]{1,40}");
  }

  @Override
  public void write(Out out) {
    out.text(operator).count(places).count(quotaMb).flag(serves).text(refusal);
  }
}
