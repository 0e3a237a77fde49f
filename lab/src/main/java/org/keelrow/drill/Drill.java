package org.keelrow.drill;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.keelrow.drill.acts.Acts;
import org.keelrow.drill.audit.Audit;
import org.keelrow.drill.crew.Drivers;
import org.keelrow.drill.load.CashOut;
import org.keelrow.drill.load.Opening;
import org.keelrow.drill.load.Publisher;
import org.keelrow.drill.load.Traffic;
import org.keelrow.drill.local.LocalNetwork;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.remote.RemoteNetwork;
import org.keelrow.drill.run.Hooks;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Testbed;
import org.keelrow.drill.run.Threads;
import org.keelrow.drill.scenario.Act;
import org.keelrow.drill.scenario.Scenario;

/** One scenario from start to report. */
public final class Drill {
  private static final int REPORT_FORMAT = 1;

  private final Scenario scenario;
  private final Testbed network;
  private final Drivers crew;
  private final Run run;
  private final Publisher publisher;
  private final Opening opening;
  private final List<Hooks> hooks;
  private final Consumer<ObjectNode> save;
  private final ObjectNode report = JsonNodeFactory.instance.objectNode();

  private Drill(
      Market market,
      Testbed network,
      Drivers crew,
      Threads threads,
      Consumer<String> log,
      Consumer<ObjectNode> save) {
    this.save = save;
    this.scenario = market.scenario();
    this.network = network;
    this.crew = crew;
    this.run = new Run(market, crew.share(), network.access(), threads, log);
    this.publisher = new Publisher(run);
    this.opening = new Opening(run);
    Audit audit = new Audit(run, network.children());
    this.hooks = List.of(network.faults(run), new Acts(run, audit), audit, network.costs(run));
  }

  /**
   * Runs a scenario and returns its report. Only logs and settings are left in the folder.
   *
   * @param cores what the processes are sized for
   * @throws DrillException if it could not be run to its end
   */
  public static ObjectNode run(Scenario scenario, Path folder, int cores, Consumer<String> log) {
    Market market = new Market(scenario);
    try (LocalNetwork network = new LocalNetwork(market, folder, cores)) {
      log.accept("starting " + network.processes() + " processes in " + folder);
      return runOn(network, new Drivers(1), market, log, _ -> {}).put("cores", cores);
    }
  }

  /**
   * The same on a new network that already runs on other machines, laid out in the folder.
   *
   * @param save is given the report so far, before each phase and before the audit
   */
  public static ObjectNode attach(
      Scenario scenario,
      Path folder,
      Drivers crew,
      Consumer<String> log,
      Consumer<ObjectNode> save) {
    Market market = new Market(scenario);
    try (RemoteNetwork network = new RemoteNetwork(market, folder)) {
      log.accept("attaching to " + network.processes() + " processes");
      return runOn(network, crew, market, log, save);
    }
  }

  static ObjectNode runOn(
      Testbed network,
      Drivers crew,
      Market market,
      Consumer<String> log,
      Consumer<ObjectNode> save) {
    return runOn(network, crew, market, log, save, Drill::perform);
  }

  /** Opens the book and runs the phases, with no audit. */
  static void load(Testbed network, Market market) {
    runOn(network, new Drivers(1), market, _ -> {}, _ -> {}, Drill::trade);
  }

  private static ObjectNode runOn(
      Testbed network,
      Drivers crew,
      Market market,
      Consumer<String> log,
      Consumer<ObjectNode> save,
      Function<Drill, ObjectNode> script) {
    try (Threads threads = new Threads()) {
      return threads.supervise(
          () -> {
            network.awaitReady(threads);
            crew.awaitAssistants();
            return script.apply(new Drill(market, network, crew, threads, log, save));
          });
    }
  }

  /** Whether the audit ran, and found nothing wrong. */
  public static boolean isClean(ObjectNode report) {
    return report.path("audit").path("violations").asLong(-1) == 0;
  }

  private ObjectNode trade() {
    report
        .put("format", REPORT_FORMAT)
        .put("scenario", scenario.name())
        .put("scale", scenario.scale());
    report.put("processes", network.processes()).put("drivers", crew.share().drivers());
    run.start();
    run.driver().submit(() -> run.driver().add(publisher));
    opening.open();
    opening.report(report.putObject("book"));
    if (network instanceof LocalNetwork local) {
      report.withObjectProperty("book").put("disk_mb", local.diskBytes() >> 20);
    }
    crew.lendContracts(run);
    hooks.forEach(Hooks::beforeTimeZero);
    opening.awaitFirstHeight();
    runPhases();
    return report;
  }

  private ObjectNode perform() {
    trade();
    save.accept(report);
    hooks.forEach(Hooks::afterPhases);
    if (scenario.cashOut()) {
      new CashOut(run, opening.portfolios()).perform();
      run.flushRecord();
      hooks.forEach(Hooks::afterCashOut);
    }
    hooks.forEach(hook -> hook.report(report));
    return report;
  }

  private void runPhases() {
    List<Traffic> phases = Traffic.of(run, opening.portfolios());
    Usage usage = new Usage(run, network.children());
    usage.take();
    run.threads().start("usage", usage::sampleForever);
    run.startClock();
    report.put("time_zero_ms", System.currentTimeMillis());
    crew.start(run);
    run.driver().submit(() -> phases.forEach(run.driver()::add));
    hooks.forEach(Hooks::atTimeZero);
    List<Thread> acts = scenario.acts().stream().map(this::schedule).toList();

    ArrayNode entries = report.putArray("phases");
    for (Traffic traffic : phases) {
      run.log("phase " + traffic.phase().name());
      save.accept(report);
      ObjectNode entry =
          entries
              .addObject()
              .put("name", traffic.phase().name())
              .put("seconds", traffic.phase().seconds());
      Threads.sleepUntil(run.nanosAt(traffic.endsAtS()));
      entry.setAll(usage.take());
      entry.put(
          "live_contracts",
          run.driver()
              .call(
                  () ->
                      run.contracts().live().size()
                          + crew.lentAndLive(run)
                          + opening.portfolios().count()));
      run.log(Summaries.phase(entry.setAll(run.driver().call(traffic::report))));
    }

    hooks.forEach(Hooks::atLastPhaseEnd);
    acts.forEach(Threads::join);
    opening.portfolios().stopCurves();
    publisher.stop();
    run.awaitNone("waiting for replies", run.driver()::unanswered);
    crew.gather(run, phases);
    run.flushRecord();
    for (int i = 0; i < phases.size(); i++) {
      ((ObjectNode) entries.get(i)).setAll(run.driver().call(phases.get(i)::report));
    }
  }

  private Thread schedule(Act act) {
    return run.threads()
        .start(
            "act",
            () -> {
              Threads.sleepUntil(run.nanosAt(act.atS()));
              run.log("act " + act.kind() + (act.hub() == null ? "" : " on hub " + act.hub()));
              hooks.forEach(hook -> hook.perform(act));
            });
  }
}
