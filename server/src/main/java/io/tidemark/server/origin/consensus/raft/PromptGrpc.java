package io.tidemark.server.origin.consensus.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.jspecify.annotations.Nullable;

/**
 * Ratis's gRPC transport, with a leader that tells followers of each commit at once. Otherwise they
 * learn of it with the next entry or heartbeat, and until then their children wait. Public, as
 * Ratis makes it by name.
 */
public final class PromptGrpc implements RpcType {
  @Override
  public String name() {
    return PromptGrpc.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new GrpcFactory(parameters) {
      @Override
      public LogAppender newLogAppender(
          RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        return new Appender(server, state, follower);
      }
    };
  }

  /**
   * Brings a heartbeat forward. Ratis wakes it at each commit and at each of the follower's
   * answers.
   */
  private static final class Appender extends GrpcLogAppender {
    private volatile long toldIndex = -1;

    Appender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
      super(server, state, follower);
    }

    @Override
    public long getHeartbeatWaitTimeMs() {
      return hasNews() ? 0 : super.getHeartbeatWaitTimeMs();
    }

    /**
     * Believes a follower that says it has less than it once acknowledged, as after a lost disk.
     * Ratis does so only on one particular answer, and any other in flight undoes that. This
     * changes what is sent next, and never the match index, from which commits are counted.
     */
    @Override
    protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
      return replyNextIndex <= getFollower().getMatchIndex()
          ? replyNextIndex
          : super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex);
    }

    /** A follower takes no commit from a heartbeat that may have overtaken entries. */
    private boolean hasNews() {
      long committed = getRaftLog().getLastCommittedIndex();
      return committed > toldIndex
          && getFollower().getMatchIndex() >= committed
          && !hasPendingDataRequests()
          && !hasAppendEntries();
    }

    @Override
    public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(
        long callId, boolean heartbeat) throws RaftLogIOException {
      boolean settled = !hasPendingDataRequests();
      AppendEntriesRequestProto request = super.newAppendEntriesRequest(callId, heartbeat);
      if (request != null && (settled || request.getEntriesCount() > 0)) {
        toldIndex = request.getLeaderCommit();
      }
      return request;
    }
  }
}
