package org.keelrow.drill.run;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.deploy.Keys;
import org.keelrow.drill.market.Deal;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.scenario.Scenario;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Signer;

/** One drill, attached to a network that runs. Any thread but the driver's may call it. */
public final class Run {
  private static final Duration PROGRESS_GAP = Duration.ofSeconds(10);

  private final Market market;
  private final Share share;
  private final Access access;
  private final Network network;
  private final Threads threads;
  private final Consumer<String> log;
  private final Recorder recorder;
  private final Driver driver;
  private final Desks desks;
  private final Chain chain;
  private final Contracts contracts;
  private volatile long timeZero;

  public Run(Market market, Share share, Access access, Threads threads, Consumer<String> log) {
    this.market = market;
    this.share = share;
    this.access = access;
    this.network = access.genesis().network();
    this.threads = threads;
    this.log = log;
    this.recorder = new Recorder(threads);
    this.driver = new Driver(access.hosts(), share, recorder);
    this.desks = new Desks(access.hosts(), market.book(), share);
    this.chain = new Chain(recorder, market.roster().publisher());
    this.contracts = new Contracts(market.scenario().random("ranks " + share.index()));
  }

  /** Starts to follow the ledger and to send. Add the observers first. */
  public void start() {
    access.ledger().followAll(chain);
    if (!Threads.await(patience(), () -> chain.height() >= 0)) {
      throw new DrillException("The ledger sent no block.");
    }
    driver.add(
        _ -> {
          contracts.retireMatured(chain.height());
          return true;
        });
    threads.start("driver", driver::loop);
  }

  public Market market() {
    return market;
  }

  public Scenario scenario() {
    return market.scenario();
  }

  public Share share() {
    return share;
  }

  public Desks desks() {
    return desks;
  }

  public Genesis genesis() {
    return access.genesis();
  }

  public Network network() {
    return network;
  }

  public LedgerClient ledger() {
    return access.ledger();
  }

  public Chain chain() {
    return chain;
  }

  public Threads threads() {
    return threads;
  }

  public Recorder recorder() {
    return recorder;
  }

  public Driver driver() {
    return driver;
  }

  /** For the driver's thread. Others use {@link #live} and {@link #retire}. */
  public Contracts contracts() {
    return contracts;
  }

  public List<NodeApi> nodes() {
    return access.nodes();
  }

  public NodeApi nodeOf(int party) {
    return access.hosts().get(party);
  }

  /** For questions. Commands go through {@link #execute}, so that they are recorded. */
  public KeelrowClient client(int party) {
    return nodeOf(party).client();
  }

  /** Any account's key. */
  public Signer signer(int account) {
    return Ed25519.SCHEME.signer(Keys.derived(scenario().seed(), account));
  }

  /** The contracts that get traffic now. */
  public List<Contract> live() {
    return driver.call(() -> List.copyOf(contracts.live()));
  }

  /** Stops the traffic to a contract that is about to be frozen. */
  public void retire(Contract contract) {
    driver.submit(() -> contracts.retire(contract));
  }

  /**
   * Sends a command, and repeats it until it is done or has failed, which may be never. The future
   * completes on the driver's thread, once the outcome is with the recorder.
   */
  public CompletableFuture<Result> execute(
      int party, Request.Builder command, @Nullable Deal deal) {
    CompletableFuture<Result> outcome = new CompletableFuture<>();
    driver.submit(
        () ->
            driver.send(
                party,
                command,
                deal,
                (result, _) -> {
                  driver.flushRecord();
                  outcome.complete(result);
                }));
    return outcome;
  }

  /**
   * Does a job for each of many items, as fast as the network answers, and waits for them all. It
   * gives up once none has finished for {@link #patience}.
   *
   * @return how many did not finish
   */
  public <T> int forAll(String what, List<T> items, Bulk.Job<T> job) {
    return forAll(what, items, Bulk::oneLane, job);
  }

  /** The same, paced by the slowest of each item's lanes. */
  public <T> int forAll(
      String what, List<T> items, Function<T, Collection<?>> lanesOf, Bulk.Job<T> job) {
    Bulk<T> bulk = new Bulk<>(items, network.params(), lanesOf, job);
    driver.submit(() -> driver.add(bulk));
    int left = awaitNone(what, () -> items.size() - bulk.finished());
    flushRecord();
    return left;
  }

  /** Waits while a count is above 0 and has fallen within {@link #patience}. Returns the count. */
  public int awaitNone(String what, IntSupplier count) {
    int least = Integer.MAX_VALUE;
    long fellAt = System.nanoTime();
    while (!Threads.await(PROGRESS_GAP, () -> count.getAsInt() == 0)) {
      int left = count.getAsInt();
      log(what + ": " + left + " to go");
      if (left < least) {
        least = left;
        fellAt = System.nanoTime();
      } else if (System.nanoTime() - fellAt > patience().toNanos()) {
        return left;
      }
    }
    return 0;
  }

  /** Returns once the observers have heard of every reply so far. */
  public void flushRecord() {
    driver.awaitRecorded();
  }

  /**
   * Long enough for anything that needs the ledger: claims, a hand-off and a payout, with waits.
   */
  public Duration patience() {
    Params params = network.params();
    return Driver.PATIENCE.plusMillis(5L * params.window() * params.blockMs());
  }

  public void startClock() {
    timeZero = System.nanoTime();
  }

  /** By {@link System#nanoTime}, so many seconds after time 0. */
  public long nanosAt(double seconds) {
    return timeZero + Math.round(seconds * 1e9);
  }

  /** Tells the person who runs the drill. */
  public void log(String line) {
    log.accept(line);
  }
}
