package org.keelrow.net;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Joins callers to the processes that have attached themselves here, and passes their bytes on.
 * Those are a TLS stream between the two, which a relay can neither read nor change. It keeps
 * nothing for a process that is away, and at most a window for each direction of a tunnel.
 */
public final class RelayServer implements FrameHandler {
  /** From one caller to one callee. A further call ends the oldest. */
  static final int TUNNELS_A_PAIR = 4;

  /** What a tunnel counts for in its caller's share of the {@link PeerBudget}. */
  private static final int HEAP_BYTES_A_TUNNEL = 512;

  private record Attachment(Connection connection, long epoch) {}

  private record Pair(Fingerprint caller, Fingerprint callee) {}

  /** One of a tunnel's two halves. */
  private static final class Leg {
    final Connection connection;
    final long number;

    /** What this leg's client has sent, and the other has not yet taken in. */
    int inFlight;

    Leg(Connection connection, long number) {
      this.connection = connection;
      this.number = number;
    }
  }

  private record Circuit(Leg caller, Leg callee) {
    Pair pair() {
      return new Pair(caller.connection.peer(), callee.connection.peer());
    }
  }

  private final Map<Fingerprint, Attachment> attached = new HashMap<>();
  private final Map<Connection, Map<Long, Circuit>> circuits = new HashMap<>();
  private final Map<Pair, SequencedSet<Circuit>> byPair = new HashMap<>();

  /** Callers number their tunnels upwards from 1, and a relay numbers its own downwards. */
  private long lastNumber;

  private long bytes;

  /** Whether a frame is one for {@link #onFrame}. */
  public static boolean takes(byte[] frame) {
    return RelayFrame.is(frame);
  }

  /** The processes attached and the tunnels open now, and the bytes passed on so far. */
  public record Load(int attached, int tunnels, long bytes) {}

  public synchronized Load load() {
    int tunnels = byPair.values().stream().mapToInt(SequencedSet::size).sum();
    return new Load(attached.size(), tunnels, bytes);
  }

  @Override
  public synchronized void onFrame(Connection from, byte[] frame) {
    long number = RelayFrame.number(frame);
    RelayFrame kind = RelayFrame.kind(frame);
    Circuit circuit = circuitsOn(from).get(number);
    if (kind == RelayFrame.ATTACH) {
      attach(from, number);
    } else if (circuit != null) {
      if (!passOn(circuit, number > 0, frame)) {
        end(circuit);
      }
    } else if (kind == RelayFrame.CALL) {
      call(new Leg(from, number), Arrays.copyOfRange(frame, RelayFrame.HEADER_BYTES, frame.length));
    }
  }

  @Override
  public synchronized void onClose(Connection connection) {
    attached.computeIfPresent(
        connection.peer(), (_, known) -> known.connection.equals(connection) ? null : known);
    endAllOn(connection);
    circuits.remove(connection);
  }

  /** An earlier copy of a node may still run, and must not take the calls of a later one. */
  private void attach(Connection from, long epoch) {
    Attachment before = attached.get(from.peer());
    if (before == null || epoch >= before.epoch) {
      attached.put(from.peer(), new Attachment(from, epoch));
      if (before != null && !before.connection.equals(from)) {
        endAllOn(before.connection);
      }
    }
  }

  private void call(Leg caller, byte[] whom) {
    Attachment callee =
        caller.number > 0 && whom.length == Fingerprint.BYTES
            ? attached.get(Fingerprint.of(whom))
            : null;
    if (callee == null || !callee.connection.send(RelayFrame.CALL.of(--lastNumber, 0))) {
      caller.connection.send(RelayFrame.CLOSE.of(caller.number, 0));
      return;
    }
    Circuit circuit = new Circuit(caller, new Leg(callee.connection, lastNumber));
    for (Leg leg : List.of(circuit.caller, circuit.callee)) {
      circuits.computeIfAbsent(leg.connection, _ -> new HashMap<>()).put(leg.number, circuit);
    }
    caller.connection.charge(HEAP_BYTES_A_TUNNEL);
    var ofPair = byPair.computeIfAbsent(circuit.pair(), _ -> new LinkedHashSet<>());
    ofPair.add(circuit);
    if (ofPair.size() > TUNNELS_A_PAIR) {
      end(ofPair.getFirst());
    }
  }

  /** Returns false if the tunnel cannot go on. */
  private boolean passOn(Circuit circuit, boolean fromCaller, byte[] frame) {
    Leg from = fromCaller ? circuit.caller : circuit.callee;
    Leg to = fromCaller ? circuit.callee : circuit.caller;
    switch (RelayFrame.kind(frame)) {
      case DATA -> from.inFlight += RelayFrame.cost(frame);
      case CREDIT -> to.inFlight -= RelayFrame.CREDIT_BYTES;
      case ATTACH, CALL, CLOSE -> {
        return false;
      }
    }
    bytes += frame.length;
    return from.inFlight <= RelayFrame.WINDOW_BYTES
        && to.inFlight >= 0
        && (RelayFrame.kind(frame) == RelayFrame.DATA || frame.length == RelayFrame.HEADER_BYTES)
        && to.connection.send(RelayFrame.renumbered(frame, to.number));
  }

  private void endAllOn(Connection connection) {
    List.copyOf(circuitsOn(connection).values()).forEach(this::end);
  }

  private void end(Circuit circuit) {
    SequencedSet<Circuit> ofPair = byPair.get(circuit.pair());
    if (ofPair == null || !ofPair.remove(circuit)) {
      return; // A process that calls itself has both legs on one connection.
    }
    if (ofPair.isEmpty()) {
      byPair.remove(circuit.pair());
    }
    circuit.caller.connection.charge(-HEAP_BYTES_A_TUNNEL);
    for (Leg leg : List.of(circuit.caller, circuit.callee)) {
      circuitsOn(leg.connection).remove(leg.number);
      leg.connection.send(RelayFrame.CLOSE.of(leg.number, 0));
    }
  }

  private Map<Long, Circuit> circuitsOn(Connection connection) {
    return circuits.getOrDefault(connection, Map.of());
  }
}
