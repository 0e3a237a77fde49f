package org.keelrow.deploy;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Command lines that run a class of this program in another JVM. */
public final class Jvm {
  private Jvm() {}

  public static List<String> command(Resources resources, String mainClass, String... arguments) {
    return command(resources, ownClassPath(), mainClass, List.of(arguments));
  }

  /** Runs a process from the jars that its folder pins, or ours, with its machine's added rules. */
  static List<String> command(Home home, String mainClass) {
    String program = home.isPinned() ? jarsIn(home.pinnedJars()) : ownClassPath();
    return command(
        home.resources(),
        program + File.pathSeparator + jarsIn(home.addedRules()),
        mainClass,
        List.of(home.configFile().toString()));
  }

  private static String ownClassPath() {
    return System.getProperty("java.class.path");
  }

  private static String jarsIn(Path folder) {
    return folder + File.separator + "*";
  }

  private static List<String> command(
      Resources resources, String classPath, String mainClass, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.addAll(resources.jvmFlags());
    command.addAll(List.of("-cp", classPath, mainClass));
    command.addAll(arguments);
    return command;
  }
}
