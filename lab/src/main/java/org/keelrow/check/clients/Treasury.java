package org.keelrow.check.clients;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.keelrow.api.v1.RedeemFunds;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.SignOrder;
import org.keelrow.check.faults.Cast;

/** Members who pay money in and take it out, and the issuer's signers, who sometimes slip. */
record Treasury(Floor floor) {
  private static final String ISSUER = Cast.ISSUER.name();

  void run(Random random) {
    for (int round = 0; floor.pause(random, 1500); round++) {
      Client member = Tasks.pick(random, floor.traders);
      long amount = random.nextLong(1, 1_000_000_000);
      var order = SignOrder.newBuilder().setIssuer(ISSUER).setMember(member.name());
      if (random.nextBoolean()) {
        String reference = "IN-" + (random.nextInt(4) == 0 ? random.nextInt(round + 1) : round);
        order.setAction(SignOrder.Action.ISSUE).setAmount(amount).setBankReference(reference);
        sign(order.build(), random.nextInt(1, 4), random);
        continue;
      }
      var asked =
          RedeemFunds.newBuilder()
              .setIssuer(ISSUER)
              .setAmount(amount)
              .setReference("home " + round);
      Result held = member.run(Request.newBuilder().setRedeem(asked), random);
      if (held.getOutcome() == Result.Outcome.DONE) {
        order.setRedemption(held.getNumber()).setAction(SignOrder.Action.RETURN);
        if (random.nextInt(3) > 0) {
          order
              .setAction(SignOrder.Action.REDEEM)
              .setAmount(amount)
              .setBankReference("OUT-" + round);
        }
        sign(order.build(), 3, random);
      }
    }
  }

  private void sign(SignOrder order, int count, Random random) {
    List<Client> signers = new ArrayList<>(floor.traders);
    signers.removeIf(trader -> !Cast.ISSUER.signers().contains(trader.name()));
    Collections.shuffle(signers, random);
    Tasks.forEach(
        signers.subList(0, count),
        signer -> signer.run(Request.newBuilder().setSignOrder(order), random));
  }
}
