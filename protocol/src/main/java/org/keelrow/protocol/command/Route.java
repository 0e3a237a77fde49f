package org.keelrow.protocol.command;

import java.util.List;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.doc.LeaseTerms;

/**
 * How the first end wants its contract carried.
 *
 * @param via the hubs, in order from the first end; empty to find the cheapest path
 * @param deadline the first term's deadline; 0 to leave it to the node and the hubs
 * @param renewAt when to first try renewing that term; 0 for its middle
 * @param stay whether to take a hand-off rather than look for another path when a hub declines
 */
public record Route(List<Integer> via, long deadline, long renewAt, boolean stay)
    implements Writable {
  public static final Route ANY = new Route(List.of(), 0, 0, false);

  public Route {
    Malformed.unless(via.size() <= LeaseTerms.MAX_HUBS, "a path has at most six hubs");
    Malformed.unless(via.stream().allMatch(hub -> hub >= 0), "a hub's id is negative");
    Malformed.unless(
        Math.min(deadline, renewAt) >= 0 && Math.max(deadline, renewAt) <= In.MAX_CENTS,
        "height out of range");
  }

  public static Route via(List<Integer> hubs) {
    return new Route(hubs, 0, 0, false);
  }

  public static Route read(In in) {
    return new Route(in.list(LeaseTerms.MAX_HUBS, In::id), in.count(), in.count(), in.flag());
  }

  @Override
  public void write(Out out) {
    out.counts(via).count(deadline).count(renewAt).flag(stay);
  }
}
