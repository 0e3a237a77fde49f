package org.keelrow.node.api.access;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Urgency;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Views;

/**
 * Where a command that protects money has room, whatever else its token or its node has under way.
 * A token has one place for each such kind of command and each contract or lease that holds money.
 * So the live book bounds what a token gains by them.
 *
 * @param subject zero for the party itself, whose place also serves for any other id
 */
public record ReservedPlace(int account, Hash subject, Object kind) {
  private static final int LARGEST_REQUEST_BYTES = 8 << 10;

  /** Null if the command has none. */
  public static @Nullable ReservedPlace of(int account, Command command, int bytes, Views views) {
    if (Urgency.of(command) != Urgency.PROTECTIVE || bytes > LARGEST_REQUEST_BYTES) {
      return null;
    }
    Hash named =
        switch (command) {
          case Command.OnContract on -> on.contract();
          case Command.HandOff(Hash leaseOrContract) -> leaseOrContract;
          case Command.DeclineRenewal(Hash lease) -> lease;
          default -> Hash.ZERO;
        };
    Hash subject = !named.isZero() && views.holdsMoney(named) ? named : Hash.ZERO;
    return new ReservedPlace(account, subject, Urgency.kindOf(command));
  }
}
