package org.keelrow.world;

import static org.keelrow.world.Binder.PROCEED;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Wakes threads that wait for a monitor. The JVM leaves that to a real thread of its own, whose
 * timing would differ from run to run. So the carrier waits for that thread after each step, and
 * then does its work, in a fixed order.
 */
public final class Monitors {
  private static final int BLOCKING = state("BLOCKING");
  private static final List<Integer> WAITING = List.of(state("WAITING"), state("TIMED_WAITING"));

  /** The collector's threads take the monitors of these classes, and no step ends inside one. */
  private static final List<String> OF_THE_COLLECTOR =
      List.of(
          "java.lang.ref.",
          "jdk.internal.ref.",
          "java.nio.",
          "java.io.FileDescriptor",
          "java.util.zip.");

  private static final VarHandle STATE = handle("state", int.class);
  private static final VarHandle LISTED = handle("onWaitingList", boolean.class);
  private static final Method UNBLOCK = Reflection.method(Threads.VIRTUAL, "unblock");

  /** The ids of those that the JVM's thread has taken from its list. */
  private static final Set<Long> TAKEN = ConcurrentHashMap.newKeySet();

  private static final List<Waiter> WAITERS = new ArrayList<>();

  /** The thread whose step has just ended because a monitor was held. */
  private static @Nullable Thread blocked;

  private Monitors() {}

  private record Waiter(Thread thread, @Nullable Program program) {}

  @Hook("java/lang/VirtualThread.afterYield(")
  public static void onYield(Thread thread) {
    int state = (int) STATE.getVolatile(thread);
    blocked = state == BLOCKING ? thread : null;
    if (state == BLOCKING || WAITING.contains(state)) {
      WAITERS.add(new Waiter(thread, Program.running));
    }
  }

  @Hook("java/lang/VirtualThread.runContinuation(")
  public static void onRun(Thread thread) {
    WAITERS.removeIf(waiter -> waiter.thread == thread);
  }

  @Hook("java/lang/VirtualThread.compareAndSetOnWaitingList(")
  public static void onTaken(Thread thread) {
    TAKEN.add(thread.threadId());
  }

  @Hook("java/lang/VirtualThread.unblock(")
  public static Object unblock(Thread thread) {
    return Thread.currentThread() == World.CARRIER ? PROCEED : thread;
  }

  /** Nothing that the collector finds may wake a simulated thread. */
  @Hook("java/lang/ref/ReferenceQueue.remove(")
  public static void awaitGarbage() {
    if (Program.current() != null) {
      Threads.neverReturn();
    }
  }

  /**
   * If a real thread has cut a step short, this waits for it, and makes the rest of the step ready.
   */
  static boolean waitedForARealThread() {
    Thread thread = blocked;
    blocked = null;
    if (thread == null
        || OF_THE_COLLECTOR.stream()
            .noneMatch(thread.getStackTrace()[0].getClassName()::startsWith)) {
      return false;
    }
    while (!wakeIfDue(thread)) {
      Thread.yield();
    }
    return true;
  }

  static void afterStep() {
    WAITERS.forEach(waiter -> wakeIfDue(waiter.thread));
  }

  static void forget(Program dead) {
    WAITERS.removeIf(waiter -> waiter.program == dead);
  }

  private static boolean wakeIfDue(Thread thread) {
    while ((boolean) LISTED.getVolatile(thread)) {
      Thread.yield();
    }
    if (TAKEN.isEmpty() || !TAKEN.remove(thread.threadId())) {
      return false;
    }
    Reflection.unchecked(() -> UNBLOCK.invoke(thread));
    return true;
  }

  private static int state(String name) {
    return Reflection.unchecked(() -> Reflection.field(Threads.VIRTUAL, name).getInt(null));
  }

  private static VarHandle handle(String name, Class<?> type) {
    return Reflection.unchecked(
        () ->
            MethodHandles.privateLookupIn(Threads.VIRTUAL, MethodHandles.lookup())
                .findVarHandle(Threads.VIRTUAL, name, type));
  }
}
