package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.keelrow.net.OperatorsWord;
import org.keelrow.net.ProcessConfig;

/** The replicas of a {@link TestNetwork} as real processes. */
final class ReplicaProcesses implements AutoCloseable {
  private final Path folder;
  private final TestNetwork net;
  private final String javaFlags;
  private final Map<Integer, Process> running = new HashMap<>();
  private final Set<Integer> begun = new HashSet<>();

  ReplicaProcesses(Path folder, TestNetwork net, String... javaFlags) {
    this.javaFlags = String.join(" ", javaFlags);
    this.folder = folder;
    this.net = net;
  }

  Path writeConfig(int seat) {
    Path file = folder.resolve("ledger-" + seat + ".toml");
    net.config(seat).write(file);
    return file;
  }

  void start(int... seats) throws IOException {
    for (int seat : seats) {
      Process process = command(seat).start();
      running.put(seat, process);
      if (begun.add(seat)) {
        ProcessConfig config = net.config(seat);
        Thread.startVirtualThread(() -> begin(process, config));
      }
    }
  }

  private static void begin(Process replica, ProcessConfig config) {
    while (replica.isAlive() && OperatorsWord.tell(config, OperatorsWord.BEGIN).isEmpty()) {
      LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
    }
  }

  /** Gives the exit code of a replica that is bound by files' modes, even if this user is root. */
  int runWithoutPrivileges(int seat) throws Exception {
    ProcessBuilder command = command(seat);
    if (System.getProperty("user.name").equals("root")) {
      command.command().addAll(0, List.of("setpriv", "--bounding-set=-all", "--inh-caps=-all"));
    }
    Process process = command.start();
    running.put(seat, process);
    Await.until("it exits", () -> !process.isAlive());
    return process.exitValue();
  }

  private ProcessBuilder command(int seat) {
    var command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Djava.io.tmpdir=" + folder,
            "-Dorg.slf4j.simpleLogger.log.org.keelrow=info",
            "-cp",
            System.getProperty("java.class.path"),
            LedgerMain.class.getName(),
            writeConfig(seat).toString());
    command.environment().put("JDK_JAVA_OPTIONS", javaFlags);
    var log = ProcessBuilder.Redirect.appendTo(folder.resolve("ledger-" + seat + ".log").toFile());
    return command.redirectErrorStream(true).redirectOutput(log);
  }

  void kill(int... seats) {
    for (int seat : seats) {
      Objects.requireNonNull(running.remove(seat)).destroyForcibly().onExit().join();
    }
  }

  long cpuMillis(int seat) {
    return Objects.requireNonNull(running.get(seat))
        .info()
        .totalCpuDuration()
        .orElseThrow()
        .toMillis();
  }

  void signal(String name, int seat) throws Exception {
    long pid = Objects.requireNonNull(running.get(seat)).pid();
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start().waitFor())
        .isZero();
  }

  @Override
  public void close() {
    kill(running.keySet().stream().mapToInt(Integer::intValue).toArray());
  }
}
