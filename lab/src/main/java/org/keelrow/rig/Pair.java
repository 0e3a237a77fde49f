package org.keelrow.rig;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.grpc.StatusRuntimeException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.keelrow.api.Errors;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.NodeStatus;
import org.keelrow.deploy.Home;

/** The two copies of a node that has a standby. */
public final class Pair {
  private final Map<Member, KeelrowClient> apis = new LinkedHashMap<>();

  Pair(Member first, Member second) {
    for (Member copy : List.of(first, second)) {
      Home home = copy.child().home();
      apis.put(copy, new KeelrowClient(home.api().uri(), home.operatorToken()));
    }
  }

  public List<Member> copies() {
    return List.copyOf(apis.keySet());
  }

  public Member otherThan(Member copy) {
    return copies().get(1 - copies().indexOf(copy));
  }

  /** A client of this one copy. */
  public KeelrowClient api(Member copy) {
    return requireNonNull(apis.get(copy));
  }

  /** It is empty if a fault holds that copy, or it does not answer. */
  public NodeStatus statusOf(Member copy) {
    try {
      return copy.isHeld()
          ? NodeStatus.getDefaultInstance()
          : api(copy)
              .calls()
              .withDeadlineAfter(2, TimeUnit.SECONDS)
              .getNode(NodeQuery.getDefaultInstance());
    } catch (StatusRuntimeException away) {
      return NodeStatus.getDefaultInstance();
    }
  }

  public Optional<Member> serving() {
    Map<Member, Long> epochs = Maps.toMap(apis.keySet(), copy -> statusOf(copy).getEpoch());
    return epochs.entrySet().stream()
        .filter(each -> each.getValue() != 0)
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey);
  }

  /**
   * Does as {@code keelrow switchover}. Returns false if it was refused, and nothing has changed.
   */
  public boolean switchOver(Member serving) {
    try {
      var _ = api(serving).calls().switchOver(NodeQuery.getDefaultInstance());
      return true;
    } catch (StatusRuntimeException failure) {
      return Errors.codeOf(failure) != ErrorCode.WRONG_STATE;
    }
  }
}
