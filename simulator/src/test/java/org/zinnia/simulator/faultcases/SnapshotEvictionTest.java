package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;

class SnapshotEvictionTest {
  private static final int DOWNLOADER = 0;
  private static final int SERVER = 1;
  private static final int OTHER_PEER = 2;
  private static final long REQUEST_INTERVAL_MILLIS = 500;

  /**
   * The download lasts five checkpoint intervals. The other peer asks for the two newest states.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsServingAStateWhoseDownloadContinues(boolean hasOtherRequests) {
    var script = new ScriptedCluster(4, BankSet.of(OTHER_PEER));
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 0);
    List<Integer> chunkCounts = new ArrayList<>();
    script.dropMessages(
        (_, receiver, message) ->
            receiver.getBank() == DOWNLOADER
                && message instanceof SyncMessage.ChunkResponse response
                && chunkCounts.add(response.chunks().size()));
    List<Digest> stateRoots = new ArrayList<>();
    while (stateRoots.size() <= 5) {
      Digest newest = script.getHead(SERVER).checkpoint().checkpoint().statement().dataDigest();
      if (!stateRoots.contains(newest)) {
        stateRoots.add(newest);
      }
      requestChunk(script, DOWNLOADER, stateRoots.getFirst());
      script.simulation.runFor(REQUEST_INTERVAL_MILLIS / 2);
      if (hasOtherRequests) {
        stateRoots
            .subList(Math.max(0, stateRoots.size() - 2), stateRoots.size())
            .forEach(stateRoot -> requestChunk(script, OTHER_PEER, stateRoot));
      }
      script.simulation.runFor(REQUEST_INTERVAL_MILLIS / 2);
    }

    assertThat(chunkCounts).isNotEmpty().containsOnly(1);
  }

  private static void requestChunk(ScriptedCluster script, int sender, Digest stateRoot) {
    script.injectMessage(sender, BankSet.of(SERVER), new SyncMessage.ChunkRequest(stateRoot, 0, 1));
  }
}
