package org.keelrow.deploy;

import static java.util.stream.Collectors.joining;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.keelrow.keeper.KeeperMain;

/** Command lines that run a class of this program in another JVM. */
public final class Jvm {
  /**
   * Only optimised code uses the processor's AES and SHA instructions, without which a keeper
   * checks its records 40 times more slowly. A method that a thread waits for goes to the front of
   * the compiler's queue. See journal/keeper-restarts.md.
   */
  private static final List<String> DIGEST_FIRST =
      List.of(
          "-XX:CompileCommand=quiet",
          awaited("com.sun.crypto.provider.CounterMode::crypt"),
          awaited("sun.security.provider.SHA2::implCompress"),
          awaited("org.keelrow.keeper.seal.StateDigest*::*"));

  private Jvm() {}

  /** Runs it from the same class path as this JVM. */
  public static List<String> command(Resources resources, String mainClass, String... arguments) {
    List<String> flags = new ArrayList<>(resources.jvmFlags());
    flags.add(Jdk.FORKING);
    Installation.current()
        .ifPresent(own -> flags.add("-D" + Installation.PROPERTY + "=" + own.lib()));
    return command(flags, ownClassPath(), mainClass, List.of(arguments));
  }

  /** Runs a process from our jars, with its machine's added rules. */
  static List<String> command(
      Home home, Resources resources, Optional<Installation> installed, String mainClass) {
    List<String> flags = new ArrayList<>();
    String program = installed.map(Jvm::classPath).orElseGet(Jvm::ownClassPath);
    installed
        .filter(_ -> AotCache.isWanted() && !AotCache.hasJustStopped(home))
        .ifPresent(own -> flags.addAll(own.cache().use()));
    if (mainClass.equals(KeeperMain.class.getName())) {
      flags.addAll(DIGEST_FIRST);
    }
    flags.addAll(resources.jvmFlags());
    // A JVM finds a cache's jars in a folder that has moved only if it is given no others.
    if (Files.exists(home.addedRules())) {
      program += File.pathSeparator + jarsIn(home.addedRules());
    }
    return command(flags, program, mainClass, List.of(home.configFile().toString()));
  }

  static String classPath(Installation installation) {
    return installation.jars().stream().map(Path::toString).collect(joining(File.pathSeparator));
  }

  private static String awaited(String methods) {
    return "-XX:CompileCommand=BackgroundCompilation," + methods + ",false";
  }

  private static String ownClassPath() {
    return System.getProperty("java.class.path");
  }

  private static String jarsIn(Path folder) {
    return folder + File.separator + "*";
  }

  static List<String> command(
      List<String> flags, String classPath, String mainClass, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Jdk.java().toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    Installation.current().ifPresent(own -> command.addAll(own.nativeFlags()));
    command.addAll(flags);
    command.addAll(List.of("-cp", classPath, mainClass));
    command.addAll(arguments);
    return command;
  }
}
