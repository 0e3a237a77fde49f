package org.keelrow.ledger.client;

import java.util.List;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * Which releases follow the ledger, by their own word.
 *
 * @param inForce the number of the ledger's edition
 * @param away the members whose nodes do not follow it
 * @param settled false while a replica is so new that its followers may not have found it yet
 */
public record Census(int inForce, List<Group> groups, Some away, boolean settled)
    implements Writable {
  /** The cause of a replica's problem while {@link #mayBeUndefended}. */
  public static final String UNDEFENDED = "undefended";

  /** The edition of 0.8.0, which is the oldest release whose keepers a replica serves. */
  public static final int OLDEST_SERVED = 4;

  private static final int MAX_TEXT = 300;

  /** The processes of one kind that run one release, whose own edition that is. */
  public record Group(Role role, String release, int edition, Some processes) implements Writable {
    static Group read(In in) {
      return new Group(in.choice(Role.values()), in.text(MAX_TEXT), in.id(), Some.read(in));
    }

    @Override
    public void write(Out out) {
      out.choice(role).text(release).count(edition).put(processes);
    }
  }

  /** How many there are, and the first few. A node goes by a party's name, and others by host. */
  public record Some(int count, List<String> names) implements Writable {
    private static final int MOST_NAMED = 8;

    public static Some of(List<String> all) {
      return new Some(all.size(), all.stream().sorted().limit(MOST_NAMED).toList());
    }

    static Some read(In in) {
      return new Some(in.id(), in.list(MOST_NAMED, each -> each.text(MAX_TEXT)));
    }

    public String inWords() {
      return String.join(", ", names.stream().distinct().toList())
          + (count > names.size() ? " and " + (count - names.size()) + " more" : "");
    }

    @Override
    public void write(Out out) {
      out.count(count).count(names.size());
      names.forEach(out::text);
    }
  }

  public static Census read(In in) {
    return new Census(in.id(), in.list(Integer.MAX_VALUE, Group::read), Some.read(in), in.flag());
  }

  /** Those that run a release without this edition. */
  public List<Group> lacking(int edition) {
    return groups.stream().filter(group -> group.edition < edition).toList();
  }

  /**
   * Whether a member is away whose keepers may still run 0.7.0 or earlier, and so see no window. A
   * node that follows has found a quorum of its keepers on its own release.
   */
  public boolean mayBeUndefended() {
    return inForce < OLDEST_SERVED && away.count > 0;
  }

  @Override
  public void write(Out out) {
    out.count(inForce).list(groups).put(away).flag(settled);
  }
}
