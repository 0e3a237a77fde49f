package org.keelrow.deploy;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.keelrow.net.Address;
import org.keelrow.net.Connection;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.TomlFiles;
import org.keelrow.net.Transport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The part of a supervisor that answers its operator's {@link AgentCall}s, and nobody else's. */
final class Agent implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Agent.class);

  private record Settings(
      @JsonProperty(required = true) Address listen,
      @JsonProperty(required = true) Path identity,
      @JsonProperty(required = true) Fingerprint operator) {}

  private final Site site;
  private final Transport transport;
  private final ExecutorService worker =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("agent").daemon().factory());

  Agent(Site site) {
    Settings settings = settingsOf(site);
    this.site = site;
    this.transport = new Transport(Identity.read(settings.identity), null, 1);
    try {
      transport.listen(settings.listen, settings.operator::equals, this::onFrame);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  static boolean isSetUp(Site site) {
    return Files.exists(fileOf(site));
  }

  static Endpoint setUp(Site site, Address listen, Fingerprint operator) {
    Path key = site.folder().resolve("agent.pem");
    Identity identity = Identity.generate();
    identity.write(key);
    TomlFiles.write(fileOf(site), new Settings(listen, key, operator));
    return new Endpoint(listen, identity.fingerprint());
  }

  @Override
  public void close() {
    transport.close();
    worker.close();
  }

  private static Path fileOf(Site site) {
    return site.folder().resolve("agent.toml");
  }

  private static Settings settingsOf(Site site) {
    return TomlFiles.read(fileOf(site), Settings.class);
  }

  private void onFrame(Connection from, byte[] frame) {
    worker.execute(() -> from.send(AgentCall.encode(answer(frame).readableBy(from.greeting()))));
  }

  private MachineReport answer(byte[] frame) {
    try {
      AgentCall call = AgentCall.decode(frame, AgentCall.class);
      apply(call);
      MachineReport report = MachineReport.of(site, settingsOf(site).listen.host());
      return call.begin() == null
          ? report
          : new MachineReport(
              report.processes(), report.failure(), new Beginning(site).hasSeenTheLedger());
    } catch (RuntimeException e) {
      LOG.warn("A call of the operator has failed", e);
      return new MachineReport(List.of(), requireNonNullElse(e.getMessage(), e.toString()));
    }
  }

  private void apply(AgentCall call) {
    Rewiring rewiring = new Rewiring(site);
    if (call.newKeeper() != null && rewiring.keepers().isEmpty()) {
      Home keeper =
          new Upgrade(site, LOG::info)
              .addKeeper(
                  site.homes().getFirst(), settingsOf(site).listen, call.newKeeper().toResources());
      LOG.info("The operator has added {}", keeper.name());
    }
    call.serve().forEach(rewiring::serve);
    for (Served node : call.use()) {
      for (Home home : site.homes()) {
        if (home.isNode() && home.logId().equals(node.logId())) {
          rewiring.relist(home, node.keepers());
          LOG.info("The operator has given {} the keepers {}", home.name(), node.keepers());
        }
      }
    }
    call.forget().forEach(rewiring::forget);
    if (call.begin() != null) {
      new Beginning(site).tellAll(call.begin());
    }
  }
}
