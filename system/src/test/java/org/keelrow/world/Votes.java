package org.keelrow.world;

import static org.keelrow.world.Reflection.call;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Checks that a keeper starts with each entry that it has confirmed. The others cover for one that
 * does not, so clients would seldom show it.
 */
public final class Votes {
  private static final String KEEPER = "org/keelrow/keeper/";
  private static final Map<Host, Keeper> KEEPERS = new HashMap<>();

  private record Vote(long epoch, long seq) {}

  /**
   * @param votes by log, the last entry that it has confirmed
   */
  private record Keeper(Program program, Path data, Map<Object, Vote> votes) {}

  private Votes() {}

  static boolean isKeeper(Host host) {
    return KEEPERS.containsKey(host);
  }

  /** Only a later epoch may replace an entry of the promised one. */
  @Hook(KEEPER + "wire/Packet.write(")
  public static void onSend(Object packet) {
    Object message = call(packet, "message");
    if (message.getClass().getSimpleName().equals("State")
        && KEEPERS.get(Program.required().host) instanceof Keeper keeper) {
      Vote head = voteFor(call(message, "head"));
      if (head.epoch() == (long) call(call(message, "promise"), "epoch")) {
        keeper.votes().put(call(packet, "node"), head);
      }
    }
  }

  /** Its first call comes after the disk is read, and before the keeper listens. */
  @Hook(KEEPER + "Peers.use(")
  public static void onStart(Object peers) {
    Program program = Program.required();
    Keeper before = KEEPERS.get(program.host);
    if (before == null || !before.program().equals(program)) {
      Object vault = valueOf(peers, "vault");
      Path data = ((Path) valueOf(vault, "folder")).toAbsolutePath().normalize();
      Map<Object, Vote> votes = before == null ? new LinkedHashMap<>() : before.votes();
      Map<?, ?> shelves = (Map<?, ?>) valueOf(vault, "shelves");
      votes.forEach(
          (log, vote) -> {
            if (shelves.get(log) instanceof Object shelf) {
              requireKept(program.host, vote, valueOf(shelf, "replica"));
            }
          });
      KEEPERS.put(program.host, new Keeper(program, data, votes));
    }
  }

  /** A disk that is emptied, put back or damaged may lack anything. */
  @Hook("org/keelrow/deploy/Folders.delete(")
  public static void onSpoilt(Path folder) {
    KEEPERS.values().stream()
        .filter(keeper -> keeper.data().startsWith(folder.toAbsolutePath().normalize()))
        .forEach(keeper -> keeper.votes().clear());
  }

  private static void requireKept(Host host, Vote vote, Object replica) {
    Vote head = voteFor(call(replica, "head"));
    if ((long) call(call(replica, "promise"), "epoch") <= vote.epoch()
        && (head.epoch() < vote.epoch() || head.seq() < vote.seq())) {
      throw World.abort(
          "%s had confirmed entry %d, and starts with only %d"
              .formatted(host.name, vote.seq(), head.seq()),
          null);
    }
  }

  private static Vote voteFor(Object position) {
    return new Vote((long) call(position, "epoch"), (long) call(position, "seq"));
  }

  private static Object valueOf(Object owner, String field) {
    return Reflection.unchecked(() -> Reflection.field(owner.getClass(), field).get(owner));
  }
}
