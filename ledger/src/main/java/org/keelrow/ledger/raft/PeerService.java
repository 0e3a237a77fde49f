package org.keelrow.ledger.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/** Hands other replicas' calls to Ratis, as far as this replica's {@link Standing} allows. */
final class PeerService {
  private final RaftServer server;
  private final RaftServer.Division division;
  private final Standing standing;
  private final ClientId client = ClientId.randomId();
  private final AtomicLong calls = new AtomicLong();

  PeerService(RaftServer.Division division, Standing standing) {
    this.server = division.getRaftServer();
    this.division = division;
    this.standing = standing;
  }

  /** Blocks until the reply is ready. */
  byte[] serve(byte[] request) throws IOException {
    Call call = Call.of(request);
    byte[] body = Call.body(request);
    return switch (call) {
      case TERM -> ByteBuffer.allocate(8).putLong(division.getInfo().getCurrentTerm()).array();
      case VOTE -> vote(RequestVoteRequestProto.parseFrom(body));
      case APPEND -> append(AppendEntriesRequestProto.parseFrom(body)).toByteArray();
      case SNAPSHOT -> install(InstallSnapshotRequestProto.parseFrom(body)).toByteArray();
      case PROPOSE -> propose(body);
    };
  }

  private byte[] vote(RequestVoteRequestProto request) throws IOException {
    // Read before the vote is decided: catching up in between must not vouch for it.
    boolean inDoubt = standing.inDoubt();
    standing.checkMayVoteIn(request.getPreVote() ? Long.MAX_VALUE : request.getCandidateTerm());
    return Call.prefixed(inDoubt ? 1 : 0, server.requestVote(request).toByteArray());
  }

  private AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
    long floor = standing.floor();
    return request.getLeaderTerm() >= floor
        ? server.appendEntries(request)
        : AppendEntriesReplyProto.newBuilder()
            .setResult(AppendResult.NOT_LEADER)
            .setTerm(floor)
            .build();
  }

  private InstallSnapshotReplyProto install(InstallSnapshotRequestProto request)
      throws IOException {
    long floor = standing.floor();
    return request.getLeaderTerm() >= floor
        ? server.installSnapshot(request)
        : InstallSnapshotReplyProto.newBuilder()
            .setResult(InstallSnapshotResult.NOT_LEADER)
            .setTerm(floor)
            .build();
  }

  private byte[] propose(byte[] entry) throws IOException {
    RaftClientReply reply =
        server.submitClientRequest(
            RaftClientRequest.newBuilder()
                .setClientId(client)
                .setServerId(server.getId())
                .setGroupId(division.getGroup().getGroupId())
                .setCallId(calls.incrementAndGet())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                .setType(RaftClientRequest.writeRequestType())
                .build());
    if (!reply.isSuccess()) {
      throw new IOException("the entry was not committed", reply.getException());
    }
    return new byte[0];
  }
}
