package org.keelrow.world;

import java.io.InputStream;
import java.io.OutputStream;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One run of a main class, as a process. It takes the steps of its threads in a random order. Once
 * it has ended, they never run again.
 */
final class Program extends Process implements Executor {
  static final int KILLED = 137;
  private static final long DYING_NANOS = 100_000_000;
  private static final int TERMINATED = 143;

  /** Whose step is under way. */
  static @Nullable Program running;

  final Host host;
  final OutputStream output;
  final Map<Long, Thread> threads = new TreeMap<>();
  final List<Thread> shutdownHooks = new ArrayList<>();
  Thread.@Nullable UncaughtExceptionHandler onUncaught;

  /** Its own copies of what libraries keep in static fields. */
  final Map<String, Object> singletons = new HashMap<>();

  private final long pid;
  private final List<Runnable> ready = new ArrayList<>();
  private final List<Held> held = new ArrayList<>();
  private final CompletableFuture<Process> exit = new CompletableFuture<>();
  private @Nullable Integer code;
  private boolean dying;
  private boolean paused;
  private boolean due;
  private boolean stepBegins;
  private boolean stopping;

  /** What the system takes back when a process ends. */
  interface Held {
    void release(boolean powerLost) throws Exception;
  }

  Program(long pid, Host host, OutputStream output) {
    this.pid = pid;
    this.host = host;
    this.output = output;
  }

  /** Null on the JVM's own threads, and between steps. */
  static @Nullable Program current() {
    return Thread.currentThread().isVirtual() ? running : null;
  }

  static Program required() {
    if (current() instanceof Program program) {
      return program;
    }
    throw World.abort("a real thread has called into the simulation", null);
  }

  void hold(Held resource) {
    held.add(resource);
  }

  @Override
  public void execute(Runnable step) {
    if (!Thread.currentThread().isVirtual() && Thread.currentThread() != World.CARRIER) {
      throw World.abort("a real thread has woken a simulated one", null);
    }
    if (isAlive()) {
      ready.add(step);
      goOn();
    }
  }

  void setPaused(boolean paused) {
    this.paused = paused;
    goOn();
  }

  private void goOn() {
    if (!due && !paused && !ready.isEmpty()) {
      due = true;
      World.after(World.RANDOM.nextLong(1, 2 * host.stepNanos), this::step);
    }
  }

  private void step() {
    if (!paused && !ready.isEmpty()) {
      Collections.swap(ready, World.RANDOM.nextInt(ready.size()), ready.size() - 1);
      Time.readings = 0;
      running = this;
      stepBegins = true;
      do {
        ready.removeLast().run();
      } while (Monitors.waitedForARealThread());
      running = null;
      Monitors.afterStep();
    }
    due = false;
    goOn();
  }

  void onRun(Thread thread) {
    if (stepBegins) {
      stepBegins = false;
      threads.put(thread.threadId(), thread);
      World.noteStep(host.name, thread.getName());
    }
  }

  /** It takes no further step. What it holds is released between steps, and then it has exited. */
  void end(int exitCode, boolean powerLost) {
    if (isAlive()) {
      code = exitCode;
      ready.clear();
      World.after(0, () -> release(powerLost));
    }
  }

  private void release(boolean powerLost) {
    Monitors.forget(this);
    Reflection.unchecked(
        () -> {
          for (Held resource : held) {
            resource.release(powerLost);
          }
          if (powerLost) {
            host.disk.losePower();
          }
          return this;
        });
    held.clear();
    threads.clear();
    singletons.clear();
    shutdownHooks.clear();
    Threads.start(Programs.first(), "reaper", () -> exit.complete(this));
  }

  /** Runs its shutdown hooks, and then ends. */
  void shutDown(int exitCode) {
    if (!stopping) {
      stopping = true;
      Threads.start(
          this,
          "shutdown",
          () -> {
            List<Thread> hooks = List.copyOf(shutdownHooks);
            hooks.forEach(Thread::start);
            for (Thread hook : hooks) {
              Reflection.unchecked(
                  () -> {
                    hook.join();
                    return hook;
                  });
            }
            end(exitCode, false);
          });
    }
  }

  @Override
  public void destroy() {
    shutDown(TERMINATED);
  }

  @Override
  public Process destroyForcibly() {
    if (dying) {
      return this;
    }
    boolean powerLost = isAlive() && Weather.cutsPower(this);
    if (powerLost && Votes.isKeeper(host)) {
      // Its disk stops first, so that a sync is under way as it dies.
      dying = true;
      host.diskHangs = true;
      World.after(
          DYING_NANOS,
          () -> {
            host.diskHangs = false;
            end(KILLED, true);
          });
    } else {
      end(KILLED, powerLost);
    }
    return this;
  }

  @Override
  public boolean isAlive() {
    return code == null;
  }

  @Override
  public int exitValue() {
    if (code == null) {
      throw new IllegalThreadStateException("it has not exited");
    }
    return code;
  }

  @Override
  public int waitFor() {
    return exit.join().exitValue();
  }

  @Override
  public CompletableFuture<Process> onExit() {
    return exit.copy();
  }

  @Override
  public long pid() {
    return pid;
  }

  /** It knows nothing, since real figures would differ from run to run. */
  @Override
  public ProcessHandle.Info info() {
    return (ProcessHandle.Info)
        Proxy.newProxyInstance(
            null, new Class<?>[] {ProcessHandle.Info.class}, (_, _, _) -> Optional.empty());
  }

  @Override
  public OutputStream getOutputStream() {
    return OutputStream.nullOutputStream();
  }

  @Override
  public InputStream getInputStream() {
    return InputStream.nullInputStream();
  }

  @Override
  public InputStream getErrorStream() {
    return InputStream.nullInputStream();
  }
}
