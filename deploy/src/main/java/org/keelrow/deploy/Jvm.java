package org.keelrow.deploy;

import static java.util.stream.Collectors.joining;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Command lines that run a class of this program in another JVM. */
public final class Jvm {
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
  static List<String> command(Home home, Optional<Installation> installed, String mainClass) {
    List<String> flags = new ArrayList<>();
    String program = installed.map(Jvm::classPath).orElseGet(Jvm::ownClassPath);
    installed
        .filter(_ -> AotCache.isWanted() && !AotCache.hasJustStopped(home))
        .ifPresent(own -> flags.addAll(own.cache().use()));
    flags.addAll(home.resources().jvmFlags());
    // A JVM finds a cache's jars in a folder that has moved only if it is given no others.
    if (Files.exists(home.addedRules())) {
      program += File.pathSeparator + jarsIn(home.addedRules());
    }
    return command(flags, program, mainClass, List.of(home.configFile().toString()));
  }

  static String classPath(Installation installation) {
    return installation.jars().stream().map(Path::toString).collect(joining(File.pathSeparator));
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
