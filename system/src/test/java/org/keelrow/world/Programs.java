package org.keelrow.world;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.keelrow.world.Binder.PROCEED;

import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Starts, signals and ends {@link Program}s where the JDK would do so to real processes. */
public final class Programs {
  /** Above any real one, so that {@code /proc} has nothing under it. */
  private static final long FIRST_PID = 5_000_000;

  private static final long HEAP_BYTES = 384 << 20;
  private static final long JVM_START_NANOS = 300_000_000;
  private static final List<Program> ALL = new ArrayList<>();
  private static final Map<Path, Host> HOSTS = new TreeMap<>();

  private Programs() {}

  static void install() {
    var output =
        new PrintStream(
            new OutputStream() {
              @Override
              public void write(int one) throws IOException {
                write(new byte[] {(byte) one}, 0, 1);
              }

              @Override
              public void write(byte[] bytes, int from, int length) throws IOException {
                (Program.current() instanceof Program program ? program.output : World.CONSOLE)
                    .write(bytes, from, length);
              }
            },
            true,
            UTF_8);
    System.setOut(output);
    System.setErr(output);
  }

  static Program startFirst(List<String> command) {
    return launch(new Host("lab"), World.CONSOLE, command);
  }

  /** The one that starts all others, and plays their clients. No fault befalls it. */
  static Program first() {
    return ALL.getFirst();
  }

  static List<Host> servers() {
    return List.copyOf(HOSTS.values());
  }

  /** Writes where every thread stands to {@code stacks.txt}. */
  static void writeStacks() {
    try (var out = new PrintStream("stacks.txt", UTF_8)) {
      for (Program program : ALL) {
        for (Thread thread : program.threads.values()) {
          out.printf("%n%s, thread %s:%n", program.host.name, thread.getName());
          Stream.of(thread.getStackTrace()).forEach(frame -> out.println("  " + frame));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static long maxMemory(Runtime runtime) {
    return HEAP_BYTES;
  }

  /** Of the shell's scripts only those that stop and continue a process do anything here. */
  @Hook("java/lang/ProcessBuilder.start()")
  public static Object start(ProcessBuilder builder) throws IOException {
    List<String> command = builder.command();
    if (command.contains("-cp")) {
      File log = builder.redirectOutput().file();
      Path home = Path.of(command.getLast()).toAbsolutePath().resolveSibling("");
      return launch(
          HOSTS.computeIfAbsent(home, _ -> new Host(World.FOLDER.relativize(home).toString())),
          new Log(log),
          command.subList(command.indexOf("-cp") + 2, command.size()));
    }
    if (!command.getFirst().equals("sh")) {
      throw World.abort("no such program: " + command, null);
    }
    String script = command.get(2);
    if (script.startsWith("kill -")) {
      ALL.get((int) (Long.parseLong(command.get(3)) - FIRST_PID))
          .setPaused(script.contains("STOP"));
    }
    var shell = new Program(0, first().host, OutputStream.nullOutputStream());
    shell.end(0, false);
    return shell;
  }

  @Hook("java/lang/Runtime.halt(")
  public static void halt(Runtime runtime, int code) {
    if (Program.current() instanceof Program program) {
      program.end(code, false);
      Threads.neverReturn();
    }
  }

  @Hook("java/lang/Runtime.exit(")
  public static void exit(Runtime runtime, int code) {
    Program.required().shutDown(code);
    Threads.neverReturn();
  }

  @Hook("java/lang/Runtime.addShutdownHook(")
  public static Object addShutdownHook(Runtime runtime, Thread hook) {
    return Program.current() instanceof Program program ? program.shutdownHooks.add(hook) : PROCEED;
  }

  @Hook("java/lang/Thread.setDefaultUncaughtExceptionHandler(")
  public static Object setOnUncaught(Thread.UncaughtExceptionHandler handler) {
    Program.required().onUncaught = handler;
    return handler;
  }

  @Hook("java/lang/Thread.getDefaultUncaughtExceptionHandler(")
  public static @Nullable Object onUncaught() {
    return Program.current() instanceof Program program ? program.onUncaught : PROCEED;
  }

  private static Program launch(Host host, OutputStream output, List<String> command) {
    var program = new Program(FIRST_PID + ALL.size(), host, output);
    ALL.add(program);
    String[] arguments = command.stream().skip(1).toArray(String[]::new);
    Runnable main =
        () -> {
          Thread.currentThread().setContextClassLoader(ClassLoader.getSystemClassLoader());
          try {
            Reflection.type(command.getFirst())
                .getMethod("main", String[].class)
                .invoke(null, (Object) arguments);
          } catch (ReflectiveOperationException e) {
            Thread thread = Thread.currentThread();
            thread
                .getUncaughtExceptionHandler()
                .uncaughtException(thread, Objects.requireNonNullElse(e.getCause(), e));
            program.shutDown(1);
          }
        };
    World.after(World.RANDOM.nextLong(JVM_START_NANOS), () -> Threads.start(program, "main", main));
    return program;
  }

  /** A program's output, which no fault delays or loses. */
  private static final class Log extends OutputStream {
    private final File file;

    Log(File file) {
      this.file = file;
    }

    @Override
    public void write(int one) throws IOException {
      write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
      FileCalls.unseen(
          () -> {
            try (var out = new FileOutputStream(file, true)) {
              out.write(bytes, from, length);
            }
          });
    }
  }
}
