package org.keelrow.drill.crew;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.keelrow.drill.crew.Line.Kind;
import org.keelrow.drill.load.Portfolios;
import org.keelrow.drill.load.Traffic;
import org.keelrow.drill.market.Market;
import org.keelrow.drill.run.Contract;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Share;
import org.keelrow.drill.run.Testbed;
import org.keelrow.drill.run.Threads;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Transport;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.crypto.Hash;

/** A further driver. It marks the contracts that the leader lends it, and tells it everything. */
public record Assistant(Market market, Testbed network, Consumer<String> log) {
  /** Returns when the leader has ended, so that its last frames are sure to have left. */
  public void serve(Transport transport, Address leader) {
    Lines lines = new Lines();
    transport.connect(new Endpoint(leader, transport.identity().fingerprint()), lines);
    Line line = lines.await();
    try (Threads threads = new Threads()) {
      line.send(threads.supervise(() -> drive(line, threads)));
    }
    log.accept("done; the leading driver audits and reports");
    Threads.await(Duration.ofDays(1), () -> !line.isOpen());
  }

  /** Returns the last frame. */
  private Out drive(Line line, Threads threads) {
    In share = line.next(Kind.SHARE);
    Run run = new Run(market, new Share(share.id(), share.id()), network.access(), threads, log);
    RecordCodec.Writer record = new RecordCodec.Writer(run, line);
    run.recorder().add(record);
    run.start();
    Line.Frame frame = line.next();
    for (; frame.kind() == Kind.CONTRACTS; frame = line.next()) {
      borrow(run, frame.in());
    }
    List<Traffic> phases = run.driver().call(() -> Traffic.of(run, new Portfolios(run)));
    line.send(Line.frame(Kind.READY));
    line.next(Kind.START);
    runPhases(run, phases, line);
    run.flushRecord();
    run.recorder().call(record::flush);
    Out meters = Line.frame(Kind.METERS);
    phases.forEach(phase -> run.driver().call(() -> phase.write(meters)));
    return meters;
  }

  private void borrow(Run run, In in) {
    while (!in.isDone()) {
      Contract contract = new Contract(market.deals().get(in.id()), Hash.read(in), in.count());
      run.driver().submit(() -> run.contracts().add(contract));
    }
  }

  private static void runPhases(Run run, List<Traffic> phases, Line line) {
    run.startClock();
    run.driver().submit(() -> phases.forEach(run.driver()::add));
    for (Line.Frame frame = line.next(); frame.kind() == Kind.OUTAGE; frame = line.next()) {
      run.nodes().get(frame.in().id()).setFaults(frame.in().flag(), false);
    }
    Threads.sleepUntil(run.nanosAt(phases.getLast().endsAtS()));
    run.awaitNone("waiting for replies", run.driver()::unanswered);
  }
}
