package org.zinnia.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.message.CitationNotice;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.ManifestPage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.MessageCodec;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.PaymentRunMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.consensus.message.UpgradeStage;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.release.NodeReleases;
import org.zinnia.protocol.release.Release;
import org.zinnia.protocol.release.UpgradeApproval;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.Forgery;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.MessageFilter.Verdict;
import org.zinnia.simulator.world.SimulatedConsortium;

/** Delivers mutated and replayed messages during a fork, a recovery and a snapshot download. */
class MessageMutationTest {
  private static final long[] BOUNDARY_VALUES = {
    0, 1, 2, 127, 255, 1L << 30, 1L << 31, (1L << 62) - 1
  };

  /** The system properties {@code seed} and {@code seedCount} select other runs. */
  private static final long FIRST_SEED = Long.getLong("seed", 1);

  private static final long SEED_COUNT = Long.getLong("seedCount", 8);

  private final Set<Class<?>> mutatedTypes = new HashSet<>();
  private final Set<Class<?>> typesOfRun = new HashSet<>();
  private boolean isInjecting;

  @Test
  void throwsNoExceptionForAMutatedMessageOfAnyType() {
    int recoveredCount = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEED_COUNT; seed++) {
      try {
        recoveredCount += runSeed(seed) ? 1 : 0;
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed=" + seed, failure);
      }
    }

    assertThat(recoveredCount).isPositive();
    assertThat(mutatedTypes)
        .containsAll(
            Arrays.stream(Message.class.getPermittedSubclasses())
                .flatMap(group -> Arrays.stream(group.getPermittedSubclasses()))
                .toList());
  }

  private boolean runSeed(long seed) {
    typesOfRun.clear();
    var random = new SplittableRandom(seed);
    BankSet malicious = BankSet.of(4, 5, 6);
    var config = new ReplicaConfig(150, 400, 1_500, 300, 2_000, 400, 64, 1 << 20);
    Simulation simulation =
        Clusters.startCluster(new ClusterOptions(seed, 7, malicious).withConfig(config));
    List<Message> recorded = new ArrayList<>();
    addMutationFilter(simulation, random, recorded);
    simulation.runFor(2_000);
    simulation.getHost(0).callReplica(replica -> replica.confirmRead(_ -> {}));
    simulation.runFor(1_000);
    simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.values()[random.nextInt(3)],
            malicious,
            BankSet.of(0, 1),
            BankSet.of(2, 3),
            BankSet.EMPTY));
    simulation.runFor(8_000);
    simulation.healNetwork();
    addMutationFilter(simulation, random, recorded);
    simulation.runFor(8_000);
    Host host = simulation.getHost(random.nextInt(4));
    host.replaceDisk(new MemoryDisk(host.getDisk().getSignerState()));
    host.startReplica();
    int epoch = simulation.getStatus(0).epoch();
    simulation.getGovernanceDriver().submitChange(epoch, List.of());
    simulation
        .getGovernanceDriver()
        .submitWaiver(epoch, simulation.getStatus(0).committee().getBanks());
    simulation.runFor(8_000);
    sendRareGossip(simulation);
    return simulation.getMonitor().getEpochChangeCount() > 0;
  }

  /**
   * These need an abandoned block, a displaced final receipt, a lost run, or a large block or
   * state, which few runs have.
   */
  private static void sendRareGossip(Simulation simulation) {
    var id = new BlockId(1, Digest.ZERO);
    Certificate confirmed =
        simulation.signCertificate(
            BankSet.of(0, 1, 2, 3, 4, 5),
            Statement.forAttestation(0, id, Digest.ZERO).withKind(StatementKind.CONFIRM));
    var body =
        new CitationNotice.Body(
            simulation.getStatus(1).epoch(), 0, new Rank(1 << 20, 1), List.of(id));
    var notice = new CitationNotice(body, SimulatedConsortium.getReplicaKey(0).sign(body.encode()));
    var chunkRequest = new PaymentRunMessage.RunChunkRequest(Digest.ZERO, 0);
    var pageRequest = new SyncMessage.ManifestPageRequest(Digest.ZERO, 1);
    for (Message message :
        List.of(
            new PaymentRunMessage.RunDigestsRequest(Digest.ZERO),
            new PaymentRunMessage.RunDigestsResponse(Digest.ZERO, List.of(Digest.ZERO)),
            chunkRequest,
            pageRequest,
            new SyncMessage.ManifestPageResponse(
                pageRequest, new ManifestPage(4_097, List.of(Digest.ZERO), List.of(Digest.ZERO))),
            new SyncMessage.PartialBlockRequest(
                simulation.getStatus(1).committedTip(), BitSet.valueOf(new long[] {0x401})),
            new SyncMessage.PartialBlockResponse(id, List.of(Forgery.createJunkBatch(0, 0, 1, 1))),
            new PaymentRunMessage.RunChunkResponse(chunkRequest, new byte[] {1}),
            new GossipMessage.UpgradeMessage(
                new UpgradeApproval(0, 5, BankSet.EMPTY, List.of()), UpgradeStage.COMMITTED),
            new GossipMessage.ReleasesMessage(new NodeReleases(Release.CURRENT, Release.CURRENT)),
            new GossipMessage.DisplacedConfirmation(confirmed),
            new GossipMessage.CitationNoticeMessage(notice))) {
      simulation
          .getNetwork()
          .sendMessage(
              simulation.getHost(0), List.of(simulation.getHost(1).getTransportKey()), message);
    }
    simulation.runFor(2_000);
  }

  private void addMutationFilter(
      Simulation simulation, SplittableRandom random, List<Message> recorded) {
    simulation
        .getNetwork()
        .addFilter(
            (sender, receiver, message) -> {
              boolean isFrequent =
                  message instanceof OrderingMessage.VoteMessage
                      || message instanceof GossipMessage.Status
                      || message instanceof DisseminationMessage.Heartbeat;
              // The adversary class trusts its input, so only honest replicas receive mutations.
              if (isInjecting
                  || receiver.isMalicious()
                  || (typesOfRun.contains(message.getClass())
                      && random.nextInt(isFrequent ? 20 : 3) != 0)) {
                return Verdict.DELIVER;
              }
              recorded.add(message);
              boolean isReplay = typesOfRun.contains(message.getClass()) && random.nextInt(4) == 0;
              Message source = isReplay ? recorded.get(random.nextInt(recorded.size())) : message;
              Message mutated =
                  isReplay && random.nextBoolean() ? source : mutateMessage(source, random);
              if (mutated != null) {
                mutatedTypes.add(mutated.getClass());
                typesOfRun.add(mutated.getClass());
                isInjecting = true;
                simulation
                    .getNetwork()
                    .sendMessage(sender, List.of(receiver.getTransportKey()), mutated);
                isInjecting = false;
              }
              return Verdict.DELIVER;
            });
  }

  private static @Nullable Message mutateMessage(Message message, SplittableRandom random) {
    for (int attempt = 0; attempt < 8; attempt++) {
      byte[] bytes = MessageCodec.writeMessage(new ByteWriter(), message).toBytes();
      for (int count = random.nextInt(1, 3); count > 0 && bytes.length > 2; count--) {
        int index =
            random.nextInt(2, random.nextBoolean() ? Math.min(bytes.length, 160) : bytes.length);
        long value = BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)];
        switch (random.nextInt(4)) {
          case 0 -> bytes[index]++;
          case 1 -> bytes[index]--;
          case 2 -> bytes[index] = (byte) value;
          default -> {
            if (index + Long.BYTES <= bytes.length) {
              ByteBuffer.wrap(bytes).putLong(index, value);
            }
          }
        }
      }
      try {
        Message mutated = MessageCodec.decodeMessage(ByteBuffer.wrap(bytes));
        // A voter does not check the leader's signature before it validates the block.
        return mutated instanceof OrderingMessage.Proposal(var block, var vote)
            ? new OrderingMessage.Proposal(
                block,
                new Vote(
                    Statement.forBlock(StatementKind.PREPARE, block.header()),
                    vote.bank(),
                    vote.signature()))
            : mutated;
      } catch (InvalidDataException _) {
        // The decoder has refused it.
      }
    }
    return null;
  }
}
