package org.keelrow.ledger.raft;

import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.keelrow.ledger.client.Seats;

/**
 * The last vote that this replica granted, and the version of the seats in its candidate's log.
 *
 * <p>A new leader of Ratis commits an unfinished change with the new group alone, so most of the
 * old group may never store it. Most of them did vote for that leader, though, and so they elect
 * nobody who lacks the change, unless a leader since has done without it.
 */
record Endorsement(long term, long version) {
  static final Endorsement NONE = new Endorsement(0, 0);

  /**
   * The version that a candidate with these changes in its log must state. A change is committed
   * only once most of those that stay hold it, so one that leaves no old majority beside them is
   * safe.
   */
  static long versionAtStake(Seats settled, List<Seats> logged) {
    List<Integer> old = settled.numbers();
    return logged.stream()
        .filter(
            next -> {
              long holders = next.numbers().stream().filter(old::contains).count() / 2 + 1;
              return old.size() - holders > old.size() / 2
                  || next.version() > settled.version() + 1;
            })
        .mapToLong(Seats::version)
        .reduce(settled.version(), Math::max);
  }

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
