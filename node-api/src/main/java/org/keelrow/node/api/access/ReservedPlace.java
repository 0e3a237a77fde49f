package org.keelrow.node.api.access;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.command.Urgency;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Views;

/**
 * Where a command that protects money has room, whatever else its token or its node has under way.
 * A token has one place for each such kind of command and each contract or lease of its party. So
 * the book bounds what a token gains by them.
 *
 * @param subject zero for the party itself, whose place also serves for any unknown id
 * @param forAStep whether it decides on a node's own step, which no trade's approval may keep out
 */
public record ReservedPlace(int account, Hash subject, Class<?> kind, boolean forAStep) {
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
    boolean exists = !named.isZero() && (views.terms(named) != null || views.lease(named) != null);
    return new ReservedPlace(
        account,
        exists ? named : Hash.ZERO,
        command.getClass(),
        command instanceof Command.Decide decision && Step.isTagged(decision.ask()));
  }
}
