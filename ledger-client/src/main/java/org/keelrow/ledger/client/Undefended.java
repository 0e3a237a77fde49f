package org.keelrow.ledger.client;

import java.util.List;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * Who might have nobody to answer a claim, if the ledger went on after an upgrade.
 *
 * @param parties their names
 * @param oldHosts some hosts from which a process of another release still dials
 */
public record Undefended(List<String> parties, List<String> oldHosts) implements Writable {
  /** That of a replica's problem while there are any. */
  public static final String CAUSE = "undefended";

  public static final Undefended NOBODY = new Undefended(List.of(), List.of());

  private static final int LONGEST_NAME = 260;

  public static Undefended read(In in) {
    return new Undefended(readNames(in), readNames(in));
  }

  public static List<String> readNames(In in) {
    return in.list(Integer.MAX_VALUE, each -> each.text(LONGEST_NAME));
  }

  public static void writeNames(Out out, List<String> names) {
    out.count(names.size());
    names.forEach(out::text);
  }

  /** Whom the ledger waits for, with at most so many names. */
  public String inWords(int most) {
    return "the nodes and keepers of "
        + String.join(",", parties.subList(0, Math.min(most, parties.size())))
        + (parties.size() > most ? " and " + (parties.size() - most) + " more" : "")
        + " to follow the ledger with this release"
        + (oldHosts.isEmpty()
            ? ""
            : " (another release still runs at " + String.join(", ", oldHosts) + ")");
  }

  @Override
  public void write(Out out) {
    writeNames(out, parties);
    writeNames(out, oldHosts);
  }
}
