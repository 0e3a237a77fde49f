package org.keelrow.net;

import java.net.InetAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The problems of a process that cannot dial, or cannot be dialled, over all its transports. */
final class NetworkProblems {
  static final NetworkProblems OF_PROCESS = new NetworkProblems(Resolver.SYSTEM);

  private static final int MOST_NAMED = 3;

  private final Resolver resolver;
  private final Set<Reachability> transports = new CopyOnWriteArraySet<>();

  NetworkProblems(Resolver resolver) {
    this.resolver = resolver;
  }

  void add(Reachability transport) {
    transports.add(transport);
  }

  void remove(Reachability transport) {
    transports.remove(transport);
  }

  /**
   * Failed dials are warnings, since a process does without any one peer. If it lacks too many, it
   * also says what it waits for.
   */
  void reportTo(Problems problems, Address listen) {
    problems
        .watch(() -> warning("cannot_dial", "cannot dial ", Reachability::unreached))
        .watch(
            () ->
                warning(
                    "host_name",
                    "uses the last address that worked, since ",
                    Reachability::badNames))
        .watch(() -> loopback(listen));
  }

  private @Nullable Problem warning(
      String cause, String opening, Function<Reachability, List<String>> list) {
    List<String> all = transports.stream().map(list).flatMap(List::stream).distinct().toList();
    int named = Math.min(all.size(), MOST_NAMED);
    String more = all.size() > named ? ", and " + (all.size() - named) + " more" : "";
    return all.isEmpty()
        ? null
        : Problem.warning(cause, opening + String.join(", ", all.subList(0, named)) + more);
  }

  /** Debian's and Ubuntu's hosts files give the machine's own name as 127.0.1.1. */
  private @Nullable Problem loopback(Address listen) {
    InetAddress bound = resolver.listenedAt(listen);
    if (bound == null
        || !bound.isLoopbackAddress()
        || listen.host().matches("(?i)(.*[.-])?localhost(\\..*)?")) {
      return null;
    }
    boolean matters = transports.stream().anyMatch(Reachability::spansMachines);
    return new Problem(
        matters ? Problem.Kind.FAULT : Problem.Kind.WARNING,
        "loopback",
        ("cannot be dialled from another machine, since %s is %s on this one; mend its hosts file,"
                + " or listen on an IP address, and restart it")
            .formatted(listen.host(), bound.getHostAddress()));
  }
}
