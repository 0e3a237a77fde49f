package org.keelrow.net;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/** What this process has used of its heap and cores. */
final class JvmMetrics {
  private JvmMetrics() {}

  static void addTo(Scrape scrape) {
    Runtime heap = Runtime.getRuntime();
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    scrape.gauge(
        "jvm.heap_bytes", "Heap in use, with garbage", heap.totalMemory() - heap.freeMemory());
    scrape.gauge("jvm.heap_limit_bytes", "The most heap that it may use", heap.maxMemory());
    scrape.counter("jvm.cpu_seconds", "Time on all cores", cpu.toMillis() / 1e3);
    scrape.counter("jvm.paused_seconds", "Time stopped to collect garbage", pausedMs() / 1e3);
  }

  /** ZGC and Shenandoah also report their cycles, during which the program runs. */
  private static long pausedMs() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .filter(collector -> !collector.getName().endsWith("Cycles"))
        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
        .sum();
  }
}
