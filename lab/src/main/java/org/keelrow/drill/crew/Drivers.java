package org.keelrow.drill.crew;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Gatherers;
import org.keelrow.drill.crew.Line.Kind;
import org.keelrow.drill.load.Traffic;
import org.keelrow.drill.run.Contract;
import org.keelrow.drill.run.NodeApi;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Share;
import org.keelrow.drill.run.Threads;
import org.keelrow.net.Address;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;

/** The leading driver's {@link Assistant}s, of which there may be none. Methods come in order. */
public final class Drivers {
  private static final String KEY_FILE = "drivers.pem";
  private static final int CONTRACTS_A_FRAME = 10_000;
  private static final Duration OUTAGE_GAP = Duration.ofMillis(100);

  private final Share share;
  private final Lines lines = new Lines();
  private final List<Line> assistants = new ArrayList<>();
  private final List<Contract> lent = new ArrayList<>();
  private final List<Thread> listeners = new ArrayList<>();
  private final Queue<In> meters = new ConcurrentLinkedQueue<>();
  private volatile boolean phasesOver;

  public Drivers(int drivers) {
    this.share = new Share(0, drivers);
  }

  /** All drivers of a laid-out network share one key, and trust no other. */
  public static void writeKey(Path folder) {
    Identity.generate().write(folder.resolve(KEY_FILE));
  }

  public static Transport transport(Path folder) {
    return new Transport(Identity.read(folder.resolve(KEY_FILE)), null, 1);
  }

  public Share share() {
    return share;
  }

  public void listen(Transport transport, Address address) {
    transport.listen(address, transport.identity().fingerprint()::equals, lines);
  }

  public void awaitAssistants() {
    for (int index = 1; index < share.drivers(); index++) {
      assistants.add(lines.await());
      assistants.getLast().send(Line.frame(Kind.SHARE).count(index).count(share.drivers()));
    }
  }

  /** Deals the book out among the drivers, and takes the others' parts out of its own traffic. */
  public void lendContracts(Run run) {
    List<Contract> book = run.live();
    for (int index = 1; index < share.drivers(); index++) {
      int driver = index;
      List<Contract> part =
          book.stream().filter(each -> run.desks().driverOf(each.deal()) == driver).toList();
      lend(assistants.get(index - 1), part);
      lent.addAll(part);
    }
    lent.forEach(run::retire);
    for (Line line : assistants) {
      line.next(Kind.READY);
      listeners.add(run.threads().start("assistant", () -> hear(run, line)));
    }
  }

  public void start(Run run) {
    assistants.forEach(line -> line.send(Line.frame(Kind.START)));
    if (!assistants.isEmpty()) {
      run.threads().start("outages to drivers", () -> tellOutages(run.nodes()));
    }
  }

  /** For the driver's thread. */
  public long lentAndLive(Run run) {
    return lent.stream().filter(contract -> !run.contracts().isMature(contract)).count();
  }

  /** Waits for the end of each assistant's record, and adds its meters to the phases'. */
  public void gather(Run run, List<Traffic> phases) {
    phasesOver = true;
    listeners.forEach(Threads::join);
    for (In in : meters) {
      run.driver().submit(() -> phases.forEach(phase -> phase.merge(in)));
    }
  }

  /** Only the leader asks who serves, so a node hears from no driver but that and its own. */
  private void tellOutages(List<NodeApi> nodes) {
    BitSet down = new BitSet();
    boolean last;
    do {
      Threads.sleep(OUTAGE_GAP);
      last = phasesOver;
      for (int i = 0; i < nodes.size(); i++) {
        if (nodes.get(i).isDown() != down.get(i)) {
          down.flip(i);
          for (Line line : assistants) {
            line.send(Line.frame(Kind.OUTAGE).count(i).flag(down.get(i)));
          }
        }
      }
    } while (!last);
    assistants.forEach(line -> line.send(Line.frame(Kind.SERVING)));
  }

  private static void lend(Line line, List<Contract> part) {
    for (List<Contract> some :
        part.stream().gather(Gatherers.windowFixed(CONTRACTS_A_FRAME)).toList()) {
      Out frame = Line.frame(Kind.CONTRACTS);
      some.forEach(each -> frame.count(each.deal().number()).put(each.id()).count(each.cutOff()));
      line.send(frame);
    }
    line.send(Line.frame(Kind.READY));
  }

  private void hear(Run run, Line line) {
    RecordCodec.Reader record = new RecordCodec.Reader(run);
    Line.Frame frame = line.next();
    for (; frame.kind() == Kind.RECORD; frame = line.next()) {
      record.read(frame.in());
    }
    meters.add(frame.in());
  }
}
