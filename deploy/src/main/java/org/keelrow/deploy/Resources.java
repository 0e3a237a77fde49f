package org.keelrow.deploy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one process may use.
 *
 * @param threads how many cores it spreads its work over
 * @param heapMb its heap, in megabytes
 * @param flags more JVM flags, which override the usual ones
 */
public record Resources(int threads, int heapMb, List<String> flags) {
  /** For a process with little to do, which should start quickly beside many others. */
  public static final Resources LIGHT = new Resources(1, 384, List.of("-XX:TieredStopAtLevel=1"));

  /** Above this, a full collection on one thread would pause for most of a second. */
  private static final int LARGEST_SERIAL_HEAP_MB = 768;

  /** Less inlining takes under half the time to compile, and the code is about as fast. */
  private static final List<String> THRIFTY_COMPILER =
      List.of(
          "-XX:MaxInlineLevel=6",
          "-XX:FreqInlineSize=70",
          "-XX:InlineSmallCode=800",
          "-XX:LoopOptsCount=5");

  /**
   * What outlives two young collections is cached, and copying it again doubles each pause. The
   * classes must fit too, or loading them sets off full collections.
   */
  private static final List<String> SHORT_PAUSES =
      List.of("-XX:MaxTenuringThreshold=1", "-XX:MetaspaceSize=128m");

  /**
   * What outlives two young collections mostly outlives many, so it is not copied again. Records
   * are rewritten often, so most of the search for their pointers is left to the pause, which does
   * it once. See journal/collectors.md.
   */
  private static final List<String> LARGE_HEAP_COLLECTOR =
      List.of(
          "-XX:+UseG1GC",
          "-XX:G1HeapRegionSize=8m",
          "-XX:MaxTenuringThreshold=1",
          "-XX:SurvivorRatio=6",
          "-XX:MaxGCPauseMillis=40",
          "-XX:G1RSetUpdatingPauseTimePercent=50");

  /** A young collection then pauses for about as long on any number of cores. */
  private static final int YOUNG_MB_A_CORE = 64;

  private static final int FIRST_OLD_MB = 32;
  private static final int YOUNG_MB = 400;
  private static final int SPARING_YOUNG_MB = 192;
  private static final String PARALLEL = "-XX:+UseParallelGC";

  /** With fewer, a full collection could pause a node for long enough to start a takeover. */
  private static final int LEAST_PARALLEL_THREADS = 7;

  /** With less, a large exit always brings a full collection. */
  private static final int LEAST_PARALLEL_HEAP_MB = 2048;

  private static final String WHOLE_HEAP = "-XX:+AlwaysPreTouch";
  private static final int LEAST_HEAP_MB = 32;

  /** The rest of a machine's memory is for code, buffers and databases. */
  private static final double HEAP_SHARE = 0.5;

  private static final int SUPERVISOR_MB = 200;
  private static final int GIVING_WAY_NICENESS = 10;
  private static final String CORES = "-XX:ActiveProcessorCount=";

  /** Linux gives this process's niceness as the 17th field after its name. */
  private static final boolean NICED =
      TextFiles.lastLines(Path.of("/proc/self/stat")).stream()
          .anyMatch(stat -> stat.matches(".*\\)( \\S+){16} -?[1-9].*"));

  public Resources {
    if (threads < 1 || heapMb < LEAST_HEAP_MB) {
      throw new IllegalArgumentException("a process needs a thread and 32 MB of heap");
    }
  }

  public static Resources of(int threads, int heapMb) {
    return new Resources(threads, heapMb, List.of());
  }

  /**
   * For a busy node on several cores. Little outlives a request, so the collector with the cheapest
   * barriers also has short pauses. It fills its heap before it collects old objects, and a page
   * that it touched first in a pause would double that pause.
   */
  public static Resources busyNode(int threads, int heapMb) {
    return parallel(threads, heapMb).with(WHOLE_HEAP);
  }

  /** For a node whose load is not known. It has a busy one's collector if it has the means. */
  public static Resources node(int threads, int heapMb) {
    return threads >= LEAST_PARALLEL_THREADS && heapMb >= LEAST_PARALLEL_HEAP_MB
        ? parallel(threads, heapMb)
        : of(threads, heapMb);
  }

  private static Resources parallel(int threads, int heapMb) {
    return new Resources(
        threads,
        heapMb,
        List.of(
            PARALLEL,
            "-Xmn" + YOUNG_MB + "m",
            "-XX:InitialTenuringThreshold=1",
            "-XX:MaxTenuringThreshold=1"));
  }

  /** The same, for a process that should give way when a shared machine is short of cores. */
  public Resources givingWay() {
    return with("-XX:JavaPriority5_To_OSPriority=" + GIVING_WAY_NICENESS);
  }

  /** The same, for a process whose heap is large only for the sake of a rare burst. */
  public Resources sparing() {
    return with("-Xmn" + Math.min(SPARING_YOUNG_MB, youngMb()) + "m");
  }

  /** The same, with the flags that it would have on a machine with so many cores. */
  Resources seeing(int cores) {
    return with(CORES + coresOf(cores));
  }

  List<String> jvmFlags() {
    List<String> all = new ArrayList<>();
    all.add("-Xmx" + heapMb + "m");
    all.add(
        "-Xms"
            + (flags.contains(WHOLE_HEAP) || flags.contains(PARALLEL) ? heapMb : firstHeapMb())
            + "m");
    // Else each of many JVMs on one machine sizes its thread pools for all of the cores.
    int cores = cores();
    all.add(CORES + cores);
    all.add("-XX:+UseCompactObjectHeaders");
    // ExitOnOutOfMemoryError would exit with 3, which is how a node says that it was fenced.
    all.add("-XX:OnOutOfMemoryError=kill -KILL %p");
    all.add("-XX:-UsePerfData");
    if (flags.stream().noneMatch(flag -> flag.matches("-XX:\\+Use.*GC"))) {
      all.addAll(collector(cores));
    }
    // The optimising compiler's threads must all be there when Child lowers their priority.
    all.add("-XX:-UseDynamicNumberOfCompilerThreads");
    // The JVM's priorities are absolute, and as root it would undo an operator's 'nice'.
    if (!NICED) {
      all.addAll(List.of("-XX:ThreadPriorityPolicy=1", "-XX:CompilerThreadPriority=0"));
    }
    all.addAll(THRIFTY_COMPILER);
    if (cores == 1) {
      all.addAll(SHORT_PAUSES);
    }
    if (threads > 1) {
      // Parties are scattered over the heap, so small pages cost a miss for each. Only Linux has
      // the flag.
      all.addAll(List.of("-XX:+IgnoreUnrecognizedVMOptions", "-XX:+UseTransparentHugePages"));
    }
    all.addAll(flags);
    return all;
  }

  /** The cache's objects go into the old generation, which must have room from the start. */
  /**
   * The same with its share of a machine's memory.
   *
   * @param heapsMb what all processes there ask for, this one too
   */
  Resources shareOf(long memoryMb, long heapsMb) {
    long share = (long) ((memoryMb - SUPERVISOR_MB) * HEAP_SHARE) * heapMb / heapsMb;
    return new Resources(threads, Math.clamp(share, LEAST_HEAP_MB, Integer.MAX_VALUE), flags);
  }

  private int firstHeapMb() {
    return Math.min(
        heapMb, Math.max(heapMb / 4, youngMb() + (hasLargeHeap() ? youngMb() : FIRST_OLD_MB)));
  }

  private int cores() {
    return flags.reversed().stream()
        .filter(flag -> flag.matches(CORES + "[1-9]\\d{0,3}"))
        .map(flag -> Integer.parseInt(flag.substring(CORES.length())))
        .findFirst()
        .orElseGet(() -> coresOf(Runtime.getRuntime().availableProcessors()));
  }

  private int coresOf(int available) {
    return Math.min(Math.max(2, threads), available);
  }

  /** On one core, no heap is worth a concurrent collector. */
  private boolean hasLargeHeap() {
    return cores() > 1 && heapMb > LARGEST_SERIAL_HEAP_MB;
  }

  private int youngMb() {
    return Math.min(YOUNG_MB_A_CORE * (hasLargeHeap() ? cores() : 1), heapMb / 4);
  }

  private Resources with(String flag) {
    return new Resources(threads, heapMb, Stream.concat(flags.stream(), Stream.of(flag)).toList());
  }

  private List<String> collector(int cores) {
    String young = "-Xmn" + youngMb() + "m";
    if (hasLargeHeap()) {
      return Stream.concat(LARGE_HEAP_COLLECTOR.stream(), Stream.of(young)).toList();
    }
    // Only a small young generation keeps pauses short. With cores to spare, old objects are
    // collected beside the work, in regions that are large enough for a keeper's entries.
    return cores > 2
        ? List.of("-XX:+UseG1GC", "-XX:G1HeapRegionSize=4m", young)
        : List.of("-XX:+UseSerialGC", young);
  }
}
