package org.keelrow.protocol.command;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Side;

/**
 * A channel as one of its parties holds it.
 *
 * @param version the latest that counts
 * @param signed the latest complete version; null while that is version 0
 * @param free this party's free balance, less a withdrawal that it has signed; 0 once closed
 * @param halfSigned the part of {@code free} that a version which does not count yet would take
 * @param changing the leases whose proxies such versions change
 * @param owed what the closed channel will pay this party if a pending hand-off comes back
 * @param withdrawing what that withdrawal takes, until it is in a block or expires
 * @param pendingVersions how many versions it has signed that are not complete
 * @param claiming whether this party has decided to claim it, and the ledger does not show that yet
 * @param reason why it is closing or closed; otherwise empty
 */
public record ChannelView(
    Status.Channel status,
    Side side,
    int peer,
    ChannelVersion version,
    @Nullable Cosigned<ChannelVersion> signed,
    long free,
    long peerFree,
    long halfSigned,
    List<Hash> changing,
    long owed,
    long withdrawing,
    long withdrawalExpiry,
    int proxies,
    int pendingVersions,
    boolean claiming,
    String reason) {

  /** A sum, and the latest height at which it is back. */
  public record Due(long cents, long backBy) {
    public Due plus(Due other) {
      return new Due(cents + other.cents, Math.max(backBy, other.backBy));
    }
  }
}
