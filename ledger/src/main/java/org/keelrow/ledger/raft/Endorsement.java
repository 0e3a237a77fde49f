package org.keelrow.ledger.raft;

import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;

/**
 * The last vote that this replica granted, and the version of the seats in its candidate's log.
 *
 * <p>A new leader of Ratis commits an unfinished change with the new group alone, so most of the
 * old group may never store it. Most of them did vote for that leader, though, and so they elect
 * nobody who lacks the change, unless a leader since has done without it.
 */
record Endorsement(long term, long version) {
  static final Endorsement NONE = new Endorsement(0, 0);

  /** The version goes in the call's id, which Ratis does not use in a vote. */
  static RequestVoteRequestProto stating(long version, RequestVoteRequestProto request) {
    var stated = request.toBuilder();
    stated.getServerRequestBuilder().setCallId(version);
    return stated.build();
  }

  static Endorsement of(RequestVoteRequestProto request) {
    return new Endorsement(request.getCandidateTerm(), request.getServerRequest().getCallId());
  }

  void checkAllows(RequestVoteRequestProto request) throws IOException {
    if (of(request).version < version && request.getCandidateLastEntry().getTerm() < term) {
      throw new IOException("the candidate lacks a change of replicas that may be committed");
    }
  }
}
