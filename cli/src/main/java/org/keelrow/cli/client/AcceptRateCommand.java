package org.keelrow.cli.client;

import java.util.List;
import org.keelrow.api.v1.AcceptRate;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.Request;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Percent;
import org.keelrow.cli.text.Words;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** An owner's consent to a higher price for the hubs of its contracts. */
@Command(name = "accept-rate", description = "Let a contract's hubs charge more than you accepted")
public final class AcceptRateCommand implements Runnable {
  @Parameters(paramLabel = "CONTRACT", arity = "0..*", description = Lookup.CONTRACT)
  private List<String> names = List.of();

  @Option(
      names = "--rate",
      paramLabel = "PERCENT",
      required = true,
      description = "The most for all hubs on the path together, a year")
  private Percent rate = new Percent(0);

  @Option(
      names = "--all",
      description = "For each contract whose hubs ask up to this rate, accept what they ask")
  private boolean all;

  @Mixin private Order order;

  @Override
  public void run() {
    order.resumeInParts();
    if (all != names.isEmpty()) {
      throw Failure.refused("Name the contracts, or give --all.");
    }
    Session session = order.session();
    List<Contract> contracts =
        all ? asking(session) : names.stream().map(name -> Lookup.contract(order, name)).toList();
    int accepted = 0;
    for (Contract contract : contracts) {
      long ppm =
          all ? order.choose("rate " + contract.getId(), contract::getAskedRatePpm) : rate.ppm();
      if (ppm <= rate.ppm()) {
        var accept = AcceptRate.newBuilder().setContract(contract.getId()).setRatePpm(ppm);
        order.execute(Request.newBuilder().setAcceptRate(accept), "/" + Words.id(contract.getId()));
        accepted++;
      }
    }
    if (!session.json()) {
      int dearer = contracts.size() - accepted;
      session
          .screen()
          .say(
              "Accepted up to %s a year on %s.%s"
                  .formatted(
                      Percent.of(rate.ppm()),
                      Words.count(accepted, "contract"),
                      dearer == 0 ? "" : " The hubs of " + dearer + " more ask a higher rate."));
    }
  }

  private static List<Contract> asking(Session session) {
    var query = ContractQuery.newBuilder().setParty(session.party()).setNeedsRateConsent(true);
    return Pages.upTo(Integer.MAX_VALUE, query.build(), session.calls()::listContracts)
        .getContractsList();
  }
}
