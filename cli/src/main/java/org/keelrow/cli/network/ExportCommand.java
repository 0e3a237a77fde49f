package org.keelrow.cli.network;

import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Words;
import org.keelrow.deploy.Invitation;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.proof.Exporter;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.Transport;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keelrow ledger export}. */
@Command(name = "export", description = "Write the ledger's signed history to a file")
public final class ExportCommand implements Runnable {
  @Parameters(paramLabel = "FILE", description = "A new file")
  private Path file;

  @Option(
      names = "--from",
      paramLabel = "BLOCK",
      description = "The first block that is wanted. Default: the archive's first")
  private @Nullable Long from;

  @Option(names = "--to", paramLabel = "BLOCK", description = "The last. Default: the latest")
  private @Nullable Long to;

  @Mixin private NetworkOptions options;
  @Mixin private Screen screen;

  @Override
  public void run() {
    if ((from != null && from < 0) || (to != null && to < Math.max(1, from == null ? 0 : from))) {
      throw Failure.usage("Blocks are numbered from 1, and --to cannot be before --from.");
    }
    if (Files.exists(file)) {
      throw Failure.refused(file + " exists already. Name a new file.");
    }
    Invitation network = options.network();
    Genesis genesis = GenesisFile.read(network.genesis());
    try (var transport = new Transport(Identity.generate(), options.proxy(), 1)) {
      Exporter.Range range = export(transport, network.ledger(), genesis);
      screen.say(
          "Wrote blocks %d to %d to %s, in %s bytes."
              .formatted(range.first(), range.last(), file, Words.number(Files.size(file))));
      if (from != null && range.first() < from) {
        screen.say("It starts early, since a replay needs a state that the replicas have kept.");
      }
    } catch (IOException e) {
      throw Failure.refused("Cannot write " + file + ": " + e);
    } catch (Refused why) {
      throw new Failure(
          why.code() == Refusal.OVERLOADED || why.code() == Refusal.NOT_READY
              ? Failure.Exit.UNAVAILABLE
              : Failure.Exit.REFUSED,
          "Nothing was written, since " + why.detail() + ".");
    }
  }

  /** It asks who the replicas are first, since a majority of today's must sign. */
  private Exporter.Range export(Transport transport, List<Endpoint> known, Genesis genesis)
      throws IOException {
    List<Endpoint> replicas;
    try (var ledger = new LedgerClient(transport, known, genesis.network())) {
      replicas = ledger.seats().join().dialledAs(known).replicas();
    } catch (CompletionException e) {
      throw e.getCause() instanceof Refused why ? why : e;
    }
    try (var ledger = new LedgerClient(transport, replicas, genesis.network())) {
      return write(new Exporter(ledger, replicas, genesis));
    }
  }

  /** The file gets its name only once it is whole. */
  private Exporter.Range write(Exporter exporter) throws IOException {
    Path draft = Path.of(file + "." + ProcessHandle.current().pid() + ".part");
    draft.toFile().deleteOnExit();
    try (var opened = new FileOutputStream(draft.toFile())) {
      var out = new BufferedOutputStream(opened, 1 << 16);
      Exporter.Range range = exporter.write(from, to, out);
      out.flush();
      opened.getFD().sync();
      Files.move(draft, file);
      PlainFiles.syncFolder(file.toAbsolutePath().resolveSibling("."));
      return range;
    } finally {
      Files.deleteIfExists(draft);
    }
  }
}
