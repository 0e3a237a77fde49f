package org.keelrow.check.clients;

import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.OpenContract;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;

/** Puts many leases on one path, and has a hub close a channel of it while their ends pay. */
final class MassExit {
  private static final String REFERENCE = "exit-";
  private static final int CONTRACTS = 70;
  private static final int ARMING_BLOCKS = 40;
  private static final long STAKE = 50_000_000;

  private final Floor floor;
  private final List<Client> ends;
  private final List<Client> hubs;
  private final Queue<String> opened = new ConcurrentLinkedQueue<>();

  MassExit(Floor floor) {
    this.floor = floor;
    ends = floor.traders.subList(0, 2);
    hubs = floor.hubs.subList(1, 3);
  }

  /** Its opens are always approved and never withdrawn, so that the channel has enough leases. */
  static boolean owns(Contract contract) {
    return contract.getReference().startsWith(REFERENCE);
  }

  void openAll(Random random) {
    Tasks tasks = new Tasks();
    for (int i = 0; i < CONTRACTS; i++) {
      String reference = REFERENCE + i;
      Random own = new Random(random.nextLong());
      tasks.start(() -> open(reference, own));
    }
    tasks.join();
  }

  void run(Random random) {
    Tasks tasks = new Tasks();
    for (String id : opened) {
      Random own = new Random(random.nextLong());
      tasks.start(() -> pay(id, own));
    }
    // A hand-off takes the fast form only after its lease's arm-by.
    long armed = floor.height.get() + ARMING_BLOCKS;
    do {
      floor.pause(random, 2000);
    } while (floor.trading && floor.height.get() < armed);
    Client hub = hubs.getFirst();
    String neighbour = (random.nextBoolean() ? ends.getFirst() : hubs.getLast()).name();
    while (floor.trading && !closeChannels(hub, neighbour, random)) {
      Tasks.sleep(300);
    }
    tasks.join();
  }

  private void open(String reference, Random random) {
    var open = OpenContract.newBuilder().setPeer(ends.getLast().name()).setReference(reference);
    open.getRouteBuilder().addAllVia(hubs.stream().map(Client::name).toList());
    open.getTermsBuilder()
        .getBalanceBuilder()
        .setMaturity(floor.height.get() + random.nextInt(250, 350))
        .getStakesBuilder()
        .setFirst(random.nextLong(STAKE, 2 * STAKE))
        .setSecond(random.nextLong(STAKE, 2 * STAKE));
    Result result = ends.getFirst().run(Request.newBuilder().setOpen(open), random);
    if (result.getOutcome() == Result.Outcome.DONE) {
      opened.add(result.getId());
    }
  }

  private void pay(String id, Random random) {
    for (int i = 0; i < 3 && floor.pause(random, 10_000); i++) {
      Request.Builder command = Request.newBuilder();
      command
          .getUpdateBuilder()
          .setContract(id)
          .getOperationBuilder()
          .setPay(random.nextLong(1, STAKE / 4));
      Tasks.pick(random, ends).run(command, random);
    }
  }

  /** Whether the hub could be reached. */
  private static boolean closeChannels(Client hub, String neighbour, Random random) {
    List<Channel> channels = hub.channels().orElse(List.of());
    for (Channel channel : channels) {
      if (channel.getPeer().getName().equals(neighbour)) {
        Request.Builder command = Request.newBuilder();
        command.getCloseChannelBuilder().setChannel(channel.getId());
        hub.run(command, random);
      }
    }
    return !channels.isEmpty();
  }
}
