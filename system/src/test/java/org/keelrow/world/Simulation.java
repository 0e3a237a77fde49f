package org.keelrow.world;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.cli.Keelrow;
import org.keelrow.deploy.Tethered;

/**
 * One seed's run in a {@link World}. It takes a JVM of its own, so that nothing static is left from
 * another run.
 *
 * @param history its length and digest
 * @param failure null if it passed
 */
record Simulation(String output, String history, @Nullable String failure) {
  /** In real time. Only a thread that the simulator cannot switch away from takes this long. */
  private static final Duration PATIENCE = Duration.ofMinutes(20);

  private static final List<String> FLAGS =
      List.of(
          "-Xmx3g",
          "-XX:+UseSerialGC",
          "-XX:ActiveProcessorCount=2",
          "-XX:-UseDynamicNumberOfCompilerThreads",
          "-XX:-UsePerfData",
          "-Xmn256m",
          "--finalization=disabled",
          // Every identity hash is the same, so no order depends on one.
          "-XX:+UnlockExperimentalVMOptions",
          "-XX:hashCode=2",
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "--add-opens=java.base/java.lang=ALL-UNNAMED",
          "--add-opens=java.base/java.io=ALL-UNNAMED",
          "--add-opens=java.base/sun.security.ec=ALL-UNNAMED",
          "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
          "-Djava.nio.channels.spi.SelectorProvider=" + Sockets.class.getName(),
          "-Djdk.trackAllThreads=false",
          "-Dhttp.keepAlive=false",
          "-Duser.timezone=UTC",
          "-Dio.netty.leakDetection.level=disabled",
          "-Dio.netty.handler.ssl.noOpenSsl=true",
          "-Dio.netty.machineId=00:00:00:00:00:01",
          "-Dio.netty.processId=1",
          "-Dcom.linecorp.armeria.transportType=nio",
          "-Dorg.slf4j.simpleLogger.log.org.keelrow=info");

  /** Runs in a new folder, and leaves its output, its processes' logs and its record there. */
  static Simulation run(long seed, int checkSeconds, Path where, List<String> flags)
      throws IOException, InterruptedException {
    Path folder = Files.createDirectories(where).toRealPath();
    List<String> command =
        new ArrayList<>(List.of("env", "-C", folder.toString(), "ROCKSDB_MUSL_LIBC=false"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(FLAGS);
    command.add("-Dworld.seed=" + seed);
    command.addAll(flags);
    Path agent = writeAgent(folder);
    command.addAll(
        List.of("-Xbootclasspath/a:" + agent, "-javaagent:" + agent, "-Djava.io.tmpdir=" + folder));
    command.addAll(List.of("-cp", classPath(), World.class.getName(), Keelrow.class.getName()));
    command.addAll(Schedule.command(seed, checkSeconds, folder));
    Path file = folder.resolve("output.txt");
    Process jvm = Tethered.start(command, ProcessBuilder.Redirect.to(file.toFile()), folder);
    try {
      if (!jvm.waitFor(PATIENCE)) {
        return new Simulation(Files.readString(file), "", "it did not end in " + PATIENCE);
      }
    } finally {
      jvm.destroyForcibly();
    }
    String output = Files.readString(file);
    return new Simulation(
        output, output.lines().toList().getLast(), failure(seed, jvm.exitValue(), output, folder));
  }

  private static @Nullable String failure(long seed, int code, String output, Path folder)
      throws IOException {
    if (code != 0) {
      return output
          .lines()
          .filter(
              line ->
                  line.matches("BROKEN.*|.*(The simulator|The drill failed|found violations).*"))
          .findFirst()
          .orElse("it exited with " + code);
    }
    if (!Schedule.isDrill(seed)) {
      return null;
    }
    JsonNode report = new ObjectMapper().readTree(folder.resolve("report.json").toFile());
    int stood = report.requiredAt("/disputes/stale_won").asInt();
    if (stood > 0) {
      return stood + " stale claims stood";
    }
    JsonNode after = report.requiredAt("/phases/1/update");
    return after.required("confirmed").asInt() == 0 || after.required("failed").asInt() > 0
        ? "updates failed after the faults had ended"
        : null;
  }

  private static String classPath() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }

  private static Path writeAgent(Path folder) throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().putValue("Manifest-Version", "1.0");
    manifest.getMainAttributes().putValue("Premain-Class", Binder.class.getName());
    manifest.getMainAttributes().putValue("Can-Retransform-Classes", "true");
    Path classes =
        Reflection.unchecked(
            () ->
                Path.of(Binder.class.getProtectionDomain().getCodeSource().getLocation().toURI()));
    Path agent = folder.resolve("world.jar");
    try (var jar = new JarOutputStream(Files.newOutputStream(agent), manifest);
        Stream<Path> files =
            Files.list(classes.resolve(Binder.class.getPackageName().replace('.', '/')))) {
      for (Path file : files.toList()) {
        jar.putNextEntry(new JarEntry(classes.relativize(file).toString()));
        Files.copy(file, jar);
      }
    }
    return agent;
  }
}
