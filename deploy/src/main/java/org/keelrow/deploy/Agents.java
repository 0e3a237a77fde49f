package org.keelrow.deploy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Link;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.net.Transport;

/** The operator's way to the agents of an {@link Inventory}. */
public final class Agents implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final long POLL_MS = 100;

  private record Answer(CompletableFuture<MachineReport> report) implements FrameHandler {
    @Override
    public void onFrame(Connection from, byte[] frame) {
      report.complete(AgentCall.decode(frame, MachineReport.class));
    }

    @Override
    public void onClose(Connection lost) {
      report.complete(failed("the connection has closed"));
    }
  }

  private final Map<String, Endpoint> cards;
  private final Transport transport;

  public Agents(Inventory inventory) {
    this.cards = inventory.agents();
    this.transport = new Transport(inventory.key(), null, 1);
  }

  /** Asks them all at once. One that cannot be reached gets a report with a failure. */
  public Map<Machine, MachineReport> reports(Collection<Machine> machines) {
    return call(machines, _ -> AgentCall.REPORT);
  }

  /** The same, once each has told its processes of these roles to begin, if they answered. */
  public Map<Machine, MachineReport> begin(Collection<Machine> machines, List<Role> roles) {
    return call(machines, _ -> AgentCall.toBegin(roles));
  }

  Map<Machine, MachineReport> call(
      Collection<Machine> machines, Function<Machine, AgentCall> calls) {
    Map<Machine, CompletableFuture<MachineReport>> asked = new LinkedHashMap<>();
    machines.forEach(machine -> asked.put(machine, call(machine, calls.apply(machine))));
    Map<Machine, MachineReport> reports = new LinkedHashMap<>();
    asked.forEach((machine, report) -> reports.put(machine, report.join()));
    return reports;
  }

  private CompletableFuture<MachineReport> call(Machine machine, AgentCall call) {
    Endpoint card = cards.get(machine.name());
    if (card == null) {
      return CompletableFuture.completedFuture(failed("it has no folder yet"));
    }
    var report = new CompletableFuture<MachineReport>();
    Link link = transport.connectOnDemand(card, new Answer(report));
    link.send(AgentCall.encode(call));
    Runnable lookAtDial =
        () -> {
          if (link.failure() instanceof String why) {
            report.complete(failed("cannot dial " + card.address() + ": " + why));
          }
        };
    var looks =
        transport.scheduler().scheduleWithFixedDelay(lookAtDial, POLL_MS, POLL_MS, MILLISECONDS);
    return report
        .completeOnTimeout(failed("it does not answer"), PATIENCE.toMillis(), MILLISECONDS)
        .whenComplete(
            (_, _) -> {
              looks.cancel(false);
              link.close();
            });
  }

  private static MachineReport failed(String why) {
    return new MachineReport(List.of(), why);
  }

  @Override
  public void close() {
    transport.close();
  }
}
