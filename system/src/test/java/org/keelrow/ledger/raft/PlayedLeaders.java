package org.keelrow.ledger.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SlowDisk;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.Await;
import org.keelrow.protocol.crypto.Hash;

/** One real follower, to which a test speaks in the place of the two other replicas. */
final class PlayedLeaders implements Peers, AutoCloseable {
  /** The follower starts with this entry, which is not committed. */
  static final TermIndex FIRST = TermIndex.valueOf(99, 0);

  /** The last index that appends say is committed. */
  long committed = -1;

  private final UUID network = UUID.randomUUID();
  private final ByteString group = RaftGroupId.valueOf(network).toByteString();
  private final Path folder;
  private ReplicatedLog<?> follower;
  private CompletableFuture<Boolean> stall = new CompletableFuture<>();

  PlayedLeaders(Path folder) throws Exception {
    SlowDisk.install();
    this.folder = folder;
    this.follower =
        new ReplicatedLog<>(
            network, folder, 1_000_000, LogGroup.membership(folder, 3, 0), this, new Words());
    follower.begin();
    Await.until("it follows", () -> append(FIRST.getTerm(), null, 1).join());
  }

  /** Complete the result to let the disk go on. */
  CompletableFuture<Boolean> stallDisk() {
    stall = SlowDisk.stall(network, 0);
    return stall;
  }

  /** Whether so many entries of that term were acknowledged. */
  CompletableFuture<Boolean> append(long term, @Nullable TermIndex after, int entries) {
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(from(term))
            .setLeaderTerm(term)
            .setLeaderCommit(committed);
    if (after != null) {
      request.setPreviousLog(after.toProto());
    }
    for (int i = 0; i < entries; i++) {
      request
          .addEntriesBuilder()
          .setTerm(term)
          .setIndex((after == null ? 0 : after.getIndex() + 1) + i)
          .getStateMachineLogEntryBuilder()
          .setClientId(group)
          .setLogData(ByteString.copyFrom(Call.prefixed(1, new byte[16])));
    }
    return follower
        .serve(Call.APPEND.with(request.build().toByteArray()))
        .handle((reply, _) -> reply != null && resultOf(reply) == AppendResult.SUCCESS);
  }

  /** Sends the snapshot of a machine with no words. */
  void sendSnapshot(TermIndex at) throws IOException {
    Path file = Files.createTempFile(folder, "sent", "");
    var written = SnapshotFile.write(file, at.getIndex(), Hash.ZERO, new Words().freeze());
    var request =
        InstallSnapshotRequestProto.newBuilder()
            .setServerRequest(from(at.getTerm()))
            .setLeaderTerm(at.getTerm());
    request
        .getSnapshotChunkBuilder()
        .setRequestId(UUID.randomUUID().toString())
        .setTermIndex(at.toProto())
        .setDone(true)
        .addFileChunksBuilder()
        .setFilename("sm/snapshot." + at.getTerm() + "_" + at.getIndex())
        .setFileDigest(ByteString.copyFrom(written.file().getFileDigest().getDigest()))
        .setData(ByteString.copyFrom(Files.readAllBytes(file)))
        .setDone(true);
    Files.delete(file);
    follower.serve(Call.SNAPSHOT.with(request.build().toByteArray())).join();
  }

  void restartFollower() throws IOException {
    follower.close();
    follower =
        new ReplicatedLog<>(
            network, folder, 1_000_000, LogGroup.membership(folder, 3, 0), this, new Words());
  }

  /** Whether it holds the entry, by its answer to a heartbeat. */
  boolean holds(long term, TermIndex entry) throws Exception {
    Await.until("it follows", () -> append(term, null, 0).join());
    return append(term, entry, 0).join();
  }

  void askForVote(long term) {
    var request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(from(term))
            .setCandidateTerm(term)
            .setCandidateLastEntry(TermIndex.valueOf(term - 1, 1000).toProto());
    follower.serve(Call.VOTE.with(request.build().toByteArray())).join();
  }

  private static AppendResult resultOf(byte[] reply) {
    try {
      return AppendEntriesReplyProto.parseFrom(reply).getResult();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private RaftRpcRequestProto from(long term) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(PeerRpc.id(1 + (int) term % 2).toByteString())
        .setReplyId(PeerRpc.id(0).toByteString())
        .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(group))
        .build();
  }

  @Override
  public int self() {
    return 0;
  }

  @Override
  public List<Integer> members() {
    return List.of(0, 1, 2);
  }

  @Override
  public CompletableFuture<byte[]> call(int peer, byte[] request) {
    return Call.of(request) == Call.TERM
        ? CompletableFuture.completedFuture(
            new Greeting(0, peer, LogGroup.seats(0, 0, 1, 2), List.of()).encode())
        : CompletableFuture.failedFuture(new IOException("no answer"));
  }

  @Override
  public void close() throws IOException {
    stall.complete(true);
    follower.close();
  }
}
