package org.keelrow.deploy;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.net.ProcessConfig.Served;

/**
 * Edits of one machine's configs, each safe to repeat. The answer is a {@link MachineReport}.
 *
 * @param newKeeper the size of a keeper to add, if the machine has none
 * @param serve nodes for its keepers to serve
 * @param use the keepers that its nodes are to have
 * @param forget nodes for its keepers to serve no more
 * @param begin which processes to tell to begin. Null is left out, since 0.9 would refuse the
 *     field.
 */
record AgentCall(
    @Nullable Size newKeeper,
    List<Served> serve,
    List<Served> use,
    List<Fingerprint> forget,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Role> begin) {
  AgentCall(
      @Nullable Size newKeeper, List<Served> serve, List<Served> use, List<Fingerprint> forget) {
    this(newKeeper, serve, use, forget, null);
  }

  static AgentCall toBegin(List<Role> roles) {
    return new AgentCall(null, List.of(), List.of(), List.of(), roles);
  }

  /** Only numbers, since a JVM's flags can run any command on the host. */
  record Size(int threads, int heapMb) {
    static Size of(Resources resources) {
      return new Size(resources.threads(), resources.heapMb());
    }

    Resources toResources() {
      return Resources.of(threads, heapMb);
    }
  }

  static final AgentCall REPORT = new AgentCall(null, List.of(), List.of(), List.of());

  private static final JsonMapper JSON =
      JsonMapper.builder().disable(MapperFeature.AUTO_DETECT_IS_GETTERS).build();

  static byte[] encode(Record message) {
    try {
      return JSON.writeValueAsBytes(message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static <T extends Record> T decode(byte[] frame, Class<T> type) {
    try {
      return JSON.readValue(frame, type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
