package org.keelrow.node.api.commands;

import org.keelrow.api.Errors;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.node.Host;
import org.keelrow.node.api.access.Access;
import org.keelrow.node.api.access.Caller;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.ContractNames;
import org.keelrow.node.api.common.MarkAges;
import org.keelrow.node.api.common.Tries;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Views;

/**
 * Decides whether a refusal that no party has saved may be called {@code FAILED}. It may only if no
 * try under its id can have been taken.
 */
record Refusals(Access access, Tries<?> tries) {
  /** Whether a try under this request's id is under way at this party, or has left any trace. */
  boolean mayHaveTaken(int account, Request request) {
    Host host = access.host();
    Views views = new Views(account, host.network(), host.store());
    String id = request.getRequestId();
    if (tries.knows(account, id, views) || ContractNames.hasResolved(id, views)) {
      return true;
    } else if (!MarkAges.mayBeMark(request)) {
      return false;
    }
    // A mark that gives its age has no record.
    String contract = request.getUpdate().getContract();
    if (!ContractNames.isId(contract)) {
      return ContractNames.mayHaveMarked(request, views);
    }
    return switch (views.traceOf(id, Hash.parse(contract))) {
      case FOUND -> true;
      case MAYBE_DROPPED -> MarkAges.mayBeForgotten(request, views);
      case NONE -> false;
    };
  }

  /** The refusal as its caller is to hear it. One who may not read the party is told nothing. */
  ApiError judge(Caller caller, Request request, ApiError refused) {
    if (!isFinal(refused)) {
      return refused;
    }
    boolean forItsRole = refused.code() == ErrorCode.FORBIDDEN;
    ApiError withheld =
        refused.withholding(forItsRole ? "ask with that role" : "repeat it as it was first sent");
    try {
      int account = access.party(caller, request.getParty(), Role.READ_ONLY);
      // Another copy of the node may have taken it from another token, or have other jars.
      if (forItsRole || request.getOpen().getTerms().hasRaw()) {
        access.requireLatest();
      }
      return mayHaveTaken(account, request) ? withheld : refused;
    } catch (RuntimeException failure) {
      ApiError unread = ApiError.of(failure);
      if (isFinal(unread)) {
        return refused;
      }
      return forItsRole ? withheld : unread;
    }
  }

  Result word(Result.Builder result, ApiError error) {
    ErrorCode code = error.code();
    if ((code == ErrorCode.NOT_FOUND || code == ErrorCode.OVERLOADED) && !access.isServing()) {
      return word(result, new ApiError(ErrorCode.NOT_READY, "the node is starting or stopping"));
    }
    return result
        .setOutcome(isFinal(error) ? Result.Outcome.FAILED : Result.Outcome.PENDING)
        .setCode(code)
        .setDetail(error.detail())
        .build();
  }

  /** A node that is busy or at fault, or a token that has ended, tells nothing of earlier tries. */
  private static boolean isFinal(ApiError error) {
    return !Errors.isTransient(error.code())
        && error.code() != ErrorCode.INTERNAL
        && error.code() != ErrorCode.UNAUTHENTICATED
        && !error.isWithheld();
  }
}
