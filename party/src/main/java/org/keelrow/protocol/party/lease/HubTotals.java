package org.keelrow.protocol.party.lease;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.keelrow.protocol.command.HubFigures;
import org.keelrow.protocol.party.core.Counts;
import org.keelrow.protocol.party.seam.ChannelFacts;
import org.keelrow.protocol.rules.Refusal;

/** The running totals behind {@link HubFigures}. They are for its owner, and no rule reads them. */
final class HubTotals {
  // By channel, the hub's own principal.
  private final Int2LongMap armed = new Int2LongOpenHashMap(0);
  private final Int2LongMap unarmed = new Int2LongOpenHashMap(0);

  private final Map<HubFigures.Cause, Long> refused = new LinkedHashMap<>();

  /** Only for a hub's lease. */
  void add(Holding lease, Exposure counted, int sign) {
    Int2LongMap byChannel =
        switch (counted.stage()) {
          case ACTIVE, LEAVING -> armed;
          case INSTALLING, RECOVERING, ENDED -> unarmed;
        };
    for (int hop : lease.hops()) {
      if (counted.crosses(hop)) {
        long own = lease.terms().stakes().of(lease.sideOn(hop));
        Counts.sum(byChannel, lease.terms().channels().get(hop), sign * own);
      }
    }
  }

  void onRefused(LeaseState lease, Refusal code, String reason) {
    if (lease.isHub() && !lease.isArmed()) {
      refused.merge(new HubFigures.Cause(code, reason), 1L, Long::sum);
    }
  }

  HubFigures figures(Iterable<? extends ChannelFacts> channels, boolean offers) {
    List<HubFigures.Capital> open = new ArrayList<>();
    for (ChannelFacts channel : channels) {
      if ((offers || !armed.isEmpty()) && !channel.status().closed()) {
        long earning = armed.get(channel.id());
        long all = earning + unarmed.get(channel.id()) + Math.max(0, channel.ownFree());
        open.add(new HubFigures.Capital(channel.id(), channel.peer(), earning, all));
      }
    }
    return new HubFigures(open, new LinkedHashMap<>(refused));
  }
}
