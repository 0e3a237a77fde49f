package org.keelrow.node.api;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Request;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Views;

/** Lets a contract's reference stand for its id. Finding it reads the party's whole book. */
final class ContractNames {
  private static final Pattern ID = Pattern.compile("[0-9a-fA-F]{64}");

  private ContractNames() {}

  static boolean isId(String name) {
    return ID.matcher(name).matches();
  }

  static boolean hasReference(Request request) {
    String name = nameIn(request);
    return !name.isEmpty() && !isId(name);
  }

  /** The same request with the contract's id. */
  static Request resolve(Request request, Views views) {
    // An asker chooses its asks' ids, and could use one again in a later offer under the reference.
    String id = find(views, nameIn(request), request.getDecide().getApprove()).address().toString();
    Request.Builder named = request.toBuilder();
    switch (request.getCommandCase()) {
      case UPDATE -> named.getUpdateBuilder().setContract(id);
      case SETTLE -> named.getSettleBuilder().setContract(id);
      case REROUTE -> named.getRerouteBuilder().setContract(id);
      case ACCEPT_RATE -> named.getAcceptRateBuilder().setContract(id);
      case DECIDE -> named.getDecideBuilder().setContract(id);
      case WITHDRAW_ASK -> named.getWithdrawAskBuilder().setContract(id);
      case FREEZE -> named.getFreezeBuilder().setContract(id);
      default -> named.getHandOffBuilder().setId(id);
    }
    return named.build();
  }

  /**
   * A trade that failed to open is usually offered again under the same reference, so failed
   * contracts count only if there is no other, or if {@code withFailed}.
   */
  static ContractView find(Views views, String reference, boolean withFailed) {
    Inputs.require(!reference.isEmpty(), "id is required");
    List<ContractView> failed = new ArrayList<>();
    List<ContractView> others = new ArrayList<>();
    views.contracts(
        Hash.ZERO,
        view -> {
          List<ContractView> like =
              view.phase() == ContractView.Phase.FAILED && !withFailed ? failed : others;
          if (like.size() < 2 && view.reference().equals(reference)) {
            like.add(view);
          }
          return others.size() < 2;
        });
    List<ContractView> found = others.isEmpty() ? failed : others;
    Inputs.require(
        found.size() < 2,
        "more than one contract has the reference " + Inputs.quoted(reference) + "; give its id");
    if (found.isEmpty()) {
      throw new ApiError(
          ErrorCode.NOT_FOUND,
          "this party has no contract with the id or reference " + Inputs.quoted(reference));
    }
    return found.getFirst();
  }

  private static String nameIn(Request request) {
    return switch (request.getCommandCase()) {
      case UPDATE -> request.getUpdate().getContract();
      case SETTLE -> request.getSettle().getContract();
      case REROUTE -> request.getReroute().getContract();
      case ACCEPT_RATE -> request.getAcceptRate().getContract();
      case DECIDE -> request.getDecide().getContract();
      case WITHDRAW_ASK -> request.getWithdrawAsk().getContract();
      case FREEZE -> request.getFreeze().getContract();
      case HAND_OFF -> request.getHandOff().getId();
      default -> "";
    };
  }
}
