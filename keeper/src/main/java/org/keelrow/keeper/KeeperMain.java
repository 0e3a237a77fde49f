package org.keelrow.keeper;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.keelrow.keeper.damage.Damage;
import org.keelrow.keeper.damage.Scrubber;
import org.keelrow.keeper.disk.Limits;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.client.KnownSeats;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.net.ConfigException;
import org.keelrow.net.ConfigWatch;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Monitor;
import org.keelrow.net.Problems;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.Service;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Network;

/** A keeper process: the backup service, the watchtower, and a watch on its own config file. */
public final class KeeperMain implements AutoCloseable {
  private final KeeperServer server;

  /** The server takes calls before its constructor has returned. */
  private final CompletableFuture<KeeperServer> started = new CompletableFuture<>();

  private final LedgerClient ledger;
  private final Watch watch;
  private final NoticeSender notices;
  private final OfferCalls offers;
  private final GuestCare guests;
  private final ConfigWatch reloader;
  private final Monitor monitor;
  private final Scrubber scrubber;
  private final Scrubber takeBack;

  /** Starts a keeper with the config that was read from this file. */
  public KeeperMain(Path configFile, ProcessConfig config) throws IOException {
    Genesis genesis = GenesisFile.read(config.genesis());
    Network network = genesis.network();
    Transport transport = Transport.of(config);
    Damage damage = new Damage(config.data());
    var admissions =
        new Admissions(
            configFile.toAbsolutePath().resolveSibling("."),
            genesis.accounts().size(),
            config.serves(),
            config.data().toFile()::getUsableSpace);
    ledger = new LedgerClient(transport, KnownSeats.of(config), network);
    offers =
        new OfferCalls(
            admissions,
            ledger::lookUp,
            call -> lastSeal(call.logAt(transport.identity().fingerprint())));
    try {
      server =
          new KeeperServer(
              transport,
              config.listen(),
              config.data(),
              config.serves(),
              Limits.DEFAULT.withMostAccounts(admissions::mostAccounts),
              offers::listen);
    } catch (IllegalArgumentException e) {
      throw new ConfigException(configFile, String.valueOf(e.getMessage()));
    }
    started.complete(server);
    admissions.noteMoved(config.keepers());
    admissions.start(server::serve);
    guests = new GuestCare(admissions, server::guestsLogs, transport);
    scrubber = new Scrubber(damage, server.vault()::check);
    takeBack = new Scrubber(damage, _ -> server.takeBackReadableFiles());
    // The watchtower repeats an answer until a block shows it, so receipts only set its pace.
    watch = new Watch(server, network.params(), ledger::submit);
    watch.start(ledger.followWindows(List.of(), watch)::add);
    notices = new NoticeSender(server.vault(), watch::height, ledger, network.params());
    notices.start();
    // Nodes and their keepers come and go without a restart, which would cost a catch-up.
    reloader =
        new ConfigWatch(
            configFile,
            edited -> {
              ledger.configure(edited.ledger());
              admissions.configure(edited.serves());
              admissions.noteMoved(edited.keepers());
            });
    monitor =
        Monitor.start(
            config,
            new Problems()
                .watch(server.problems()::damage)
                .watch(server.problems()::fork)
                .watch(server.problems()::holdups)
                .watch(watch::problem)
                .watch(server.problems()::quota)
                .watch(server.histories()::problem)
                .watch(damage::problem),
            scrape -> {
              server.report(scrape);
              watch.report(scrape);
            });
  }

  public static void main(String[] args) throws Exception {
    Service.run(
        args,
        ProcessConfig.Role.KEEPER,
        config -> {
          noteDamageBeforeACrash(new Damage(config.data()));
          return new KeeperMain(Path.of(args[0]), config);
        });
  }

  private @Nullable Seal lastSeal(@Nullable Fingerprint log) {
    return log == null ? null : started.join().lastSeal(log);
  }

  /** Any thread may be the first to meet damage, and so may the start. */
  private static void noteDamageBeforeACrash(Damage damage) {
    Thread.UncaughtExceptionHandler crash = Thread.getDefaultUncaughtExceptionHandler();
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          try {
            damage.note(failure);
          } finally {
            crash.uncaughtException(thread, failure);
          }
        });
  }

  @Override
  public void close() throws IOException {
    monitor.close();
    scrubber.close();
    takeBack.close();
    reloader.close();
    guests.close();
    offers.close();
    notices.close();
    watch.close();
    ledger.close();
    server.close();
  }
}
