package org.keelrow.node;

import java.util.List;
import org.keelrow.net.Address;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.chain.Profile;

/** Another node, or this one, as somewhere to send mail. */
interface Peer {
  /** Mail behind more than this would be sent again before it was read. */
  int MOST_QUEUED_BYTES = 16 << 20;

  static boolean sendIfRoom(Connection to, byte[] frame) {
    return to.queuedBytes() < MOST_QUEUED_BYTES && to.send(frame);
  }

  /** Where a party's node and any standby are listed. None if it has no usable address. */
  static List<Endpoint> copiesOf(Profile profile) {
    Fingerprint node = Fingerprint.of(profile.node().encode());
    try {
      return Address.parseCopies(profile.address()).stream()
          .map(address -> new Endpoint(address, node))
          .toList();
    } catch (IllegalArgumentException notAnAddress) {
      return List.of();
    }
  }

  List<Endpoint> endpoints();

  /** Returns false if the frame was dropped at once. */
  boolean send(byte[] frame);

  /** Its old copy may still run and dial, so mail now goes only to the copy with this address. */
  default void hasMovedHere() {}

  void close();
}
