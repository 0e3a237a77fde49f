package org.keelrow.protocol.command;

import java.util.List;
import java.util.Map;
import org.keelrow.protocol.rules.Refusal;

/**
 * How a hub's business goes.
 *
 * @param channels those that have not closed; none if it neither offers to lend nor has lent
 * @param refused how many opens and re-routes it has turned away since it started
 */
public record HubFigures(List<Capital> channels, Map<Cause, Long> refused) {
  /**
   * The hub's own money in one channel.
   *
   * @param earning the principal of armed leases
   * @param all that, what is free, and the principal of leases being installed or recovered
   */
  public record Capital(int channel, int peer, long earning, long all) {
    public double earningShare() {
      return all <= 0 ? 0 : (double) earning / all;
    }
  }

  /** The reason is one of a few fixed texts. Only the code is told to others. */
  public record Cause(Refusal code, String reason) {}
}
