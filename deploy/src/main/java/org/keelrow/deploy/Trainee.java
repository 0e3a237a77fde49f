package org.keelrow.deploy;

import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.keelrow.keeper.KeeperMain;
import org.keelrow.ledger.LedgerMain;
import org.keelrow.node.NodeMain;

/**
 * One JVM that runs many of a site's processes and records what they use, so that a single {@link
 * AotCache} suits them all.
 */
public final class Trainee {
  private static final Resources RESOURCES = Resources.of(2, 768);

  private final Installation installation;
  private final Path folder;
  private final Set<String> apart;

  /**
   * @param folder for the record and the log
   * @param apart the processes that run as usual, so that they can be killed
   */
  public Trainee(Installation installation, Path folder, Set<String> apart) {
    this.installation = installation;
    this.folder = folder;
    this.apart = apart;
  }

  /** Runs the processes whose folders are named, until it is told to stop. */
  public static void main(String[] folders) {
    for (String folder : folders) {
      Thread.ofPlatform().start(() -> run(new Home(Path.of(folder))));
    }
  }

  private static void run(Home home) {
    String[] args = {home.configFile().toString()};
    try {
      switch (home.config().role()) {
        case LEDGER -> LedgerMain.main(args);
        case KEEPER -> KeeperMain.main(args);
        case NODE -> NodeMain.main(args);
      }
    } catch (Exception e) {
      throw new IllegalStateException(home.name() + " did not start", e);
    }
  }

  /** Starts a site. The record is written when the fleet is {@link Fleet#stop stopped}. */
  public Fleet start(Site site) {
    List<String> together =
        site.homes().stream()
            .filter(home -> !apart.contains(home.name()))
            .map(home -> home.folder().toString())
            .toList();
    Process shared = launch(List.of("-XX:AOTMode=record"), together);
    return Fleet.start(
        site, home -> apart.contains(home.name()) ? new Child(home) : new Child(home, _ -> shared));
  }

  /** Turns the record into a cache, and returns where that is. */
  Path assemble() {
    Path cache = folder.resolve("cache");
    Process assembly = launch(List.of("-XX:AOTMode=create", "-XX:AOTCache=" + cache), List.of());
    if (assembly.onExit().join().exitValue() != 0) {
      throw new DeployException("The JDK made no cache:\n" + TextFiles.tail(log()));
    }
    return cache;
  }

  private Process launch(List<String> mode, List<String> arguments) {
    List<String> flags = new ArrayList<>(RESOURCES.jvmFlags());
    flags.addAll(mode);
    // Machine code would tie the cache to this processor's instructions.
    flags.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTAdapterCaching"));
    flags.add("-XX:AOTConfiguration=" + folder.resolve("record"));
    List<String> command =
        Jvm.command(flags, Jvm.classPath(installation), Trainee.class.getName(), arguments);
    return Tethered.start(command, Redirect.appendTo(log().toFile()), folder);
  }

  private Path log() {
    return folder.resolve("trainee.log");
  }
}
