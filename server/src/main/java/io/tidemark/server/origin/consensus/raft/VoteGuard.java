package io.tidemark.server.origin.consensus.raft;

import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Stands in front of Ratis's port. It refuses votes and pre-votes to candidates whose log ends
 * below the floor, and shuts out Ratis's own client and admin services, which nothing here uses.
 */
final class VoteGuard implements ServerInterceptor {
  private final boolean hasPeers;
  private final Supplier<EntryId> floor;

  VoteGuard(boolean hasPeers, Supplier<EntryId> floor) {
    this.hasPeers = hasPeers;
    this.floor = floor;
  }

  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
    String service = call.getMethodDescriptor().getServiceName();
    if (!hasPeers || !RaftServerProtocolServiceGrpc.SERVICE_NAME.equals(service)) {
      call.close(Status.PERMISSION_DENIED.withDescription("for members only"), new Metadata());
      return new ServerCall.Listener<>() {};
    }
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      private boolean refused;

      @Override
      public void onMessage(Q message) {
        refused = message instanceof RequestVoteRequestProto request && isBelowFloor(request);
        if (refused) {
          String reason = "the candidate's log ends before " + floor.get();
          call.close(Status.FAILED_PRECONDITION.withDescription(reason), new Metadata());
        } else {
          super.onMessage(message);
        }
      }

      @Override
      public void onHalfClose() {
        if (!refused) {
          super.onHalfClose();
        }
      }
    };
  }

  private boolean isBelowFloor(RequestVoteRequestProto request) {
    var last = request.getCandidateLastEntry();
    return new EntryId(last.getTerm(), last.getIndex()).compareTo(floor.get()) < 0;
  }
}
