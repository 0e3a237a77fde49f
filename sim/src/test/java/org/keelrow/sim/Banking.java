package org.keelrow.sim;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.keelrow.protocol.chain.Banked;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Issuer;
import org.keelrow.protocol.chain.IssuerOrder;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.command.Command;

/**
 * An issuer that needs two of three signers, of whom the accomplice cheats. It gives their orders
 * and members' redemptions, and checks each block against the signatures that were really sent.
 */
final class Banking {
  private static final int THRESHOLD = 2;

  final Issuer issuer;
  private final World world;
  private final Clients clients;
  private final Dice dice;
  private final Map<List<Object>, Set<Integer>> signed = new HashMap<>();
  private final Set<String> used = new HashSet<>();
  private final Map<Payment, Long> open = new LinkedHashMap<>();
  private Banked shown = Banked.NONE;

  Banking(World world, Clients clients) {
    this.world = world;
    this.clients = clients;
    dice = new Dice(world.plan.seed() + 3);
    issuer = new Issuer(world.plan.outsider(), THRESHOLD, List.of(0, 1, world.plan.accomplice()));
    world.chain.readers.add(this::onSubmission);
    world.chain.watchers.add(this::onBlock);
  }

  void name(Issuer named) {
    world.chain.ledger.adopt(Chain.BOOK.latest().naming(List.of(named)));
  }

  void schedule() {
    long end = world.plan.blocks() * Clock.BLOCK;
    long start = dice.between(0, end / 4);
    world.clock.at(start, () -> name(issuer));
    for (int i = 0; i < 16; i++) {
      world.clock.at(dice.between(start, end - Clock.BLOCK), this::act);
    }
  }

  private void act() {
    int member = dice.below(world.plan.traders());
    if (dice.percent(35)) {
      clients.ask(member, Command.ToIssuer.redeem(issuer.account(), dice.between(1, 90_00), "out"));
      return;
    }
    String reference = dice.pick(List.of("wire ", "WIRE")) + dice.below(8);
    IssuerOrder order =
        IssuerOrder.issue(issuer.account(), member, dice.oneOf(50_00, 70_00), reference);
    if (!open.isEmpty() && dice.percent(50)) {
      Payment asked = dice.pick(List.copyOf(open.keySet()));
      order =
          dice.percent(60)
              ? IssuerOrder.redeem(
                  asked.to(), asked.from(), asked.number(), asked.amount(), reference)
              : IssuerOrder.giveBack(asked.to(), asked.from(), asked.number(), "no");
    }
    for (int signer : List.of(0, 1)) {
      if (dice.percent(60)) {
        clients.ask(signer, Command.ToIssuer.endorse(order));
      }
    }
    if (dice.percent(50)) {
      cheat(order);
    }
  }

  /** The accomplice signs twice, and has the issuer's own account sign, which is no signer. */
  void cheat(IssuerOrder order) {
    for (int cheat : List.of(world.plan.accomplice(), world.plan.outsider())) {
      long next = world.chain.balance(cheat).transfers();
      world.chain.submitNow(cheat, new Item.Endorse(next, order));
      world.chain.submitNow(cheat, new Item.Endorse(next + 1, order));
    }
  }

  private void onSubmission(Submission submission) {
    if (submission instanceof Tx tx
        && issuer.signers().contains(tx.sender())
        && tx.items().getFirst() instanceof Item.Endorse(_, IssuerOrder order)) {
      List<Object> key =
          List.of(order.member(), order.redemption(), order.amount(), plain(order.text()));
      signed.computeIfAbsent(key, _ -> new HashSet<>()).add(tx.sender());
    }
  }

  private void onBlock(Block block) {
    for (Status status : block.statuses()) {
      if (status instanceof Payment payment) {
        onPayment(payment, block.height());
      }
    }
    Check.MONEY_CONSERVED.that(
        world.chain.ledger.totals().banked().equals(shown),
        "the accounts do not add up to %s",
        shown);
    open.forEach(
        (asked, since) ->
            Check.MONEY_CONSERVED.that(
                block.height() < since + 3L * world.plan.params().lease(), "%s is stuck", asked));
  }

  private void onPayment(Payment payment, long height) {
    long amount = payment.amount();
    switch (payment.kind()) {
      case TRANSFER, SIGNATURE_REFUSED -> {}
      case ISSUED -> {
        requireSigned(payment, payment.to(), payment.reference());
        shown = shown.plus(new Banked(amount, 0, 0));
      }
      case REDEMPTION_ASKED -> {
        open.put(payment, height);
        shown = shown.plus(new Banked(0, amount, 0));
      }
      case REDEEMED -> {
        requireSigned(payment, payment.from(), payment.note());
        end(payment, amount);
      }
      case REDEMPTION_RETURNED -> end(payment, 0);
    }
  }

  private void end(Payment end, long redeemed) {
    Check.MONEY_CONSERVED.that(
        open.remove(end.endedAs(Payment.Kind.REDEMPTION_ASKED, "")) != null,
        "%s was not open",
        end);
    shown = shown.plus(new Banked(0, -end.amount(), redeemed));
  }

  private void requireSigned(Payment payment, int member, String reference) {
    Set<Integer> signers =
        signed.getOrDefault(
            List.<Object>of(member, payment.number(), payment.amount(), plain(reference)),
            Set.of());
    Check.MONEY_CONSERVED.that(signers.size() >= THRESHOLD, "only %s signed %s", signers, payment);
    Check.MONEY_CONSERVED.that(used.add(plain(reference)), "a reference acted twice: %s", payment);
  }

  private static String plain(String reference) {
    return reference.toLowerCase(Locale.ROOT).replace(" ", "");
  }
}
