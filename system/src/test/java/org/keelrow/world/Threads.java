package org.keelrow.world;

import static java.util.Objects.requireNonNull;
import static org.keelrow.world.Binder.PROCEED;

import java.lang.reflect.Constructor;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes every thread a virtual one, which its {@link Program} schedules. A platform thread is never
 * started. It stays as the face of the virtual thread that runs its task, since libraries subclass
 * it.
 */
public final class Threads {
  static final Class<?> VIRTUAL = Reflection.type("java.lang.VirtualThread");

  private static final Constructor<?> NEW_VIRTUAL =
      Reflection.constructor(VIRTUAL, Executor.class, String.class, int.class, Runnable.class);

  /** By the id of the face. */
  private static final Map<Long, Thread> BODIES = new ConcurrentHashMap<>();

  private static final ThreadLocal<Thread> FACE = new ThreadLocal<>();

  private Threads() {}

  static void start(Executor scheduler, String name, Runnable task) {
    create(scheduler, name, task).start();
  }

  static void neverReturn() {
    new CompletableFuture<>().join();
  }

  public static Thread currentThread() {
    return FACE.get() instanceof Thread face ? face : Thread.currentThread();
  }

  @Hook("java/lang/Thread.start(")
  @SuppressWarnings("DoNotCall") // Its task is to run on another thread than itself.
  public static Object start(Thread face) {
    if (!(Program.current() instanceof Program program)
        || face.getClass().getName().startsWith("jdk.internal.")) {
      return PROCEED;
    }
    Thread body =
        create(
            Libraries.isShared(face) ? Programs.first() : program,
            face.getName(),
            () -> {
              FACE.set(face);
              try {
                face.run();
              } catch (RuntimeException | Error e) {
                face.getUncaughtExceptionHandler().uncaughtException(face, e);
              }
            });
    if (BODIES.putIfAbsent(face.threadId(), body) != null) {
      throw new IllegalThreadStateException();
    }
    body.start();
    return face;
  }

  @Hook("java/lang/Thread.interrupt(")
  public static Object interrupt(Thread face) {
    return onBody(face, Thread::interrupt);
  }

  @Hook("java/util/concurrent/locks/LockSupport.unpark(")
  public static Object unpark(@Nullable Thread face) {
    return onBody(face, LockSupport::unpark);
  }

  @Hook("java/lang/Thread.isInterrupted(")
  public static Object isInterrupted(Thread face) {
    return bodyOf(face) instanceof Thread body ? body.isInterrupted() : PROCEED;
  }

  @Hook("java/lang/Thread.alive(")
  public static Object isAlive(Thread face) {
    return bodyOf(face) instanceof Thread body ? body.isAlive() : PROCEED;
  }

  @Hook("java/lang/Thread.threadState(")
  public static Object state(Thread face) {
    return bodyOf(face) instanceof Thread body ? body.getState() : PROCEED;
  }

  @Hook("java/lang/Thread.getStackTrace(")
  public static Object stack(Thread face) {
    return bodyOf(face) instanceof Thread body ? body.getStackTrace() : PROCEED;
  }

  @Hook("java/lang/Thread.join(J)")
  public static Object join(Thread face, long millis) throws InterruptedException {
    if (bodyOf(face) instanceof Thread body) {
      body.join(millis);
      return face;
    }
    return PROCEED;
  }

  /** A pool's workers could be shared by programs, so each task gets a thread. */
  @Hook("java/util/concurrent/ForkJoinPool.poolSubmit(")
  public static Object submit(Object pool, boolean signal, ForkJoinTask<?> task) {
    return fork(task);
  }

  @Hook("java/util/concurrent/ForkJoinTask.fork(")
  public static Object fork(ForkJoinTask<?> task) {
    start(Program.required(), "pool", task::quietlyInvoke);
    return task;
  }

  /** Likewise, since such a pool may be static. */
  @Hook("java/util/concurrent/Executors.newCachedThreadPool(L")
  public static Object cachedPool(ThreadFactory threads) {
    return new ThreadPoolExecutor(
        0, Integer.MAX_VALUE, 0, TimeUnit.SECONDS, new SynchronousQueue<>(), threads);
  }

  /** The JDK's own is shut down when the collector finds it. */
  @Hook("java/util/concurrent/Executors.newSingleThreadExecutor(L")
  public static Object singleThread(ThreadFactory threads) {
    return Executors.newFixedThreadPool(1, threads);
  }

  @Hook({
    "java/lang/VirtualThread.parkOnCarrierThread(",
    "java/util/concurrent/ForkJoinPool.scheduleDelayedTask("
  })
  public static void refuse() {
    throw World.abort("a thread would wait in real time", null);
  }

  @Hook("java/lang/VirtualThread.runContinuation(")
  public static void onRun(Thread thread) {
    if (Thread.currentThread() != World.CARRIER || Program.running == null) {
      throw World.abort("a virtual thread runs outside the simulation", null);
    }
    Program.running.onRun(thread);
  }

  @Hook("java/lang/VirtualThread.afterDone(Z")
  public static void onDone(Thread thread) {
    requireNonNull(Program.running).threads.remove(thread.threadId());
  }

  private static Thread create(Executor scheduler, String name, Runnable task) {
    return (Thread) Reflection.unchecked(() -> NEW_VIRTUAL.newInstance(scheduler, name, 0, task));
  }

  private static @Nullable Thread bodyOf(@Nullable Thread face) {
    return face == null || face.isVirtual() ? null : BODIES.get(face.threadId());
  }

  private static Object onBody(@Nullable Thread face, Consumer<Thread> action) {
    if (bodyOf(face) instanceof Thread body) {
      action.accept(body);
      return body;
    }
    return PROCEED;
  }
}
