package org.keelrow.sim;

import java.util.List;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.message.Proposal;

/** Has some schedules' marks go in joint versions, and strikes in the middle of those rounds. */
final class FarKeepers {
  private static final int MOST_FOLLOW_UPS = 30;

  private final World world;
  private final Workload workload;
  private final Dice dice;
  private int followUps;

  FarKeepers(World world, Workload workload) {
    this.world = world;
    this.workload = workload;
    dice = new Dice(Long.reverse(world.plan.seed()) + 1);
  }

  void schedule() {
    if (dice.percent(Integer.getInteger("sim.far", 30))) {
      world.hosts.forEach(host -> host.keepersAreFar = dice.percent(90));
      world.wires.gates.add(this::passes);
    }
  }

  private boolean passes(Wires.Letter letter) {
    if (world.clock.now() >= (world.plan.blocks() - 3) * Clock.BLOCK) {
      return true;
    }
    switch (letter.message()) {
      case ContractMessage.Draft draft -> {
        crash(letter.from(), 10);
        followUp(letter, draft.version());
      }
      case ContractMessage.Countersign early -> {
        crash(letter.from(), 40);
        crash(letter.to(), 15);
        followUp(letter, early.version());
      }
      case ContractMessage.Propose(_, var proposal)
          when !world.plan.isHonest(letter.from())
              && !proposal.version().settled()
              && dice.percent(30) ->
          forge(letter, proposal.version().asJoint(), proposal.changes());
      default -> {}
    }
    return true;
  }

  private void crash(int account, int percent) {
    if (world.plan.weather() != Plan.Weather.CALM && dice.percent(percent)) {
      world.host(account).crashAfter(dice.below(3), dice.between(1, Clock.BLOCK));
    }
  }

  private void followUp(Wires.Letter letter, ContractVersion version) {
    if (followUps++ < MOST_FOLLOW_UPS) {
      int end = dice.oneOf(letter.from(), letter.to());
      world.clock.after(
          dice.between(1, dice.percent(50) ? 60 : 2 * Clock.BLOCK),
          () -> workload.update(version.contract(), end));
    }
  }

  /** A cheat drafts any step, and then signs it late, or says that it was countersigned. */
  private void forge(Wires.Letter model, ContractVersion version, List<Step> steps) {
    var signature = Stamps.keyOf(model.from()).sign(version.digest(world.network.id()));
    world.wires.deliver(
        new Wires.Letter(model.from(), model.to(), new ContractMessage.Draft(version, steps)));
    Message next =
        dice.percent(50)
            ? new ContractMessage.Propose(0, new Proposal<>(version, steps, signature))
            : new ContractMessage.Reminder(Cosigned.of(version, Side.FIRST, signature, signature));
    world.archive.note(next);
    world.clock.after(
        dice.between(1, 2 * Clock.BLOCK),
        () -> world.wires.deliver(new Wires.Letter(model.from(), model.to(), next)));
  }
}
