package org.keelrow.deploy;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.net.ProcessConfig.Role;

/** The processes of one {@link Site} that has just been laid out. Closing it kills them. */
public final class Fleet implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(100);

  private final List<Child> children;
  private final Readiness readiness;

  /** Each is told once, so that none begins again after a fault. */
  private final Set<Child> untold = ConcurrentHashMap.newKeySet();

  private Fleet(List<Child> children, Readiness readiness) {
    this.children = children;
    this.readiness = readiness;
    children.stream().filter(child -> child.config().role() != Role.KEEPER).forEach(untold::add);
  }

  /** Starts them all, and does not wait. */
  public static Fleet start(Site site) {
    return start(site, Child::new);
  }

  static Fleet start(Site site, Function<Home, Child> child) {
    var fleet = new Fleet(site.homes().stream().map(child).toList(), new Readiness(site));
    fleet.children.forEach(Child::start);
    return fleet;
  }

  public List<Child> children() {
    return children;
  }

  public Child child(String name) {
    return children.stream()
        .filter(child -> child.name().equals(name))
        .findAny()
        .orElseThrow(() -> new DeployException("There is no process called " + name + "."));
  }

  /** A client of the ledger that goes through no proxy. The fleet closes it. */
  public LedgerClient ledger() {
    return readiness.ledger();
  }

  public boolean isReady(Child child) {
    return child.isAlive() && readiness.hasStarted(child.config());
  }

  /**
   * Tells them to begin, and waits until all serve. Throws, with the end of its log, if one exits
   * or takes too long.
   */
  public void awaitReady(Duration patience) {
    await(children, patience);
  }

  public void awaitReady(Child child, Duration patience) {
    await(List.of(child), patience);
  }

  private void await(List<Child> awaited, Duration patience) {
    long started = System.nanoTime();
    for (Child child : awaited) {
      while (untold.contains(child) || !isReady(child)) {
        untold.removeIf(each -> Beginning.tell(each.config()));
        for (Child any : awaited) {
          if (!any.isAlive()) {
            throw failure(any, "stopped while it was starting");
          }
        }
        if (System.nanoTime() - started > patience.toNanos()) {
          throw failure(child, "was not ready after " + patience.toSeconds() + " s");
        }
        LockSupport.parkNanos(POLL.toNanos());
      }
    }
  }

  private static DeployException failure(Child child, String what) {
    return new DeployException(
        "%s %s. The end of %s:%n%s"
            .formatted(child.name(), what, child.home().log(), TextFiles.tail(child.home().log())));
  }

  /** Asks all to stop at once, and kills those that have not in time. */
  public void stop(Duration patience) {
    try (var stopping = Executors.newVirtualThreadPerTaskExecutor()) {
      children.forEach(child -> stopping.execute(() -> child.stop(patience)));
    }
  }

  @Override
  public void close() {
    children.forEach(Child::kill);
    readiness.close();
  }
}
