package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.adversary.Messages;
import org.zinnia.simulator.world.FakeSignatures;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.SimulatedConsortium;
import org.zinnia.simulator.world.Trace;

class InvalidVoteTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);

  @ParameterizedTest
  @EnumSource
  void formsCertificatesDespiteRepeatedAndInvalidVotes(Instance instance) {
    int repeater = LEADERS[5];
    int forger = LEADERS[6];
    var script = new ScriptedCluster(7, BankSet.of(repeater, forger));
    Set<StatementKind> forgedKinds = new HashSet<>();
    // Exactly as many seats as a certificate needs send valid votes, and view 1 must time out.
    int silentBank = instance == Instance.MAIN ? LEADERS[0] : -1;
    script.dropMessages(
        (sender, receiver, message) -> {
          Vote vote = Messages.findVote(message);
          if (vote == null
              || vote.statement().instance() != instance
              || vote.statement().getView() == 0) {
            return false;
          }
          BankSet receivers = BankSet.of(receiver.getBank());
          if (sender.getBank() == forger) {
            forgedKinds.add(vote.statement().kind());
            Signature signature =
                script.simulation.signVote(repeater, vote.statement()).signature();
            script.injectMessage(
                forger,
                receivers,
                new OrderingMessage.VoteMessage(new Vote(vote.statement(), forger, signature)));
            return true;
          }
          if (sender.getBank() == repeater) {
            script.injectMessage(repeater, receivers, new OrderingMessage.VoteMessage(vote));
          }
          return sender.getBank() == silentBank
              || (message instanceof OrderingMessage.Proposal && vote.statement().getView() == 1);
        });
    script.startInstance(instance);
    script.runUntilWritable(script.cluster.getHonestBanks(), instance.ordinal());
    script.simulation.runUntilCommitted(5);

    assertThat(forgedKinds)
        .contains(StatementKind.TIMEOUT, StatementKind.PREPARE, StatementKind.COMMIT);
    script.assertNothingIsDisplaced();
    script.assertProvenBanks(BankSet.EMPTY);
  }

  @ParameterizedTest
  @EnumSource
  void ignoresCertificatesWithAnAlteredFieldOrARepeatedSigner(Instance instance) {
    int sender = LEADERS[5];
    BankSet target = BankSet.of(LEADERS[6]);
    var script =
        new ScriptedCluster(
            ScriptedCluster.createOptions(7, BankSet.of(sender)), Trace.Level.MESSAGES);
    script.dropMessages(
        (_, _, message) ->
            ScriptedCluster.hasVote(
                message, vote -> vote.instance() == instance && vote.getView() > 0));
    script.startInstance(instance);
    script.simulation.runFor(2_000);
    ReplicaStatus before = script.getStatus(LEADERS[6]);
    Statement timeout = Statement.forTimeout(0, instance, 10);
    int signerCount = instance == Instance.MAIN ? 5 : 6;

    for (StatementKind kind : StatementKind.values()) {
      Statement statement =
          Records.replaceComponent(timeout.withKind(kind), "rank", new Rank(10, 1_000_000));
      int rejectionCount = script.getRejections().size();
      for (Certificate forged : listForgeries(script, statement, signerCount)) {
        script.injectMessage(
            sender, target, ScriptedCluster.createStatus(0, List.of(forged), List.of()));
        script.simulation.runFor(300);
      }
      assertThat(script.getRejections()).hasSizeGreaterThan(rejectionCount);
    }

    assertThat(script.getStatus(LEADERS[6]))
        .extracting(
            ReplicaStatus::view,
            ReplicaStatus::committedTip,
            ReplicaStatus::checkpointHeight,
            ReplicaStatus::isSigning)
        .containsExactly(1L, before.committedTip(), before.checkpointHeight(), true);
    assertThat(script.loadSignerState(LEADERS[6]).getVoting(instance).lock()).isNull();
    Certificate valid = script.simulation.signCertificate(script.getBanks(), timeout);
    script.injectMessage(
        sender, target, ScriptedCluster.createStatus(0, List.of(valid), List.of()));
    script.runUntilAll(target, status -> status.view() == 10 + 7 + 1);
    script.assertNothingIsDisplaced();
    script.assertProvenBanks(BankSet.EMPTY);
  }

  @ParameterizedTest
  @EnumSource
  void retainsABoundedPartOfAFloodAndProvesConflictingProposals(Instance instance) {
    int sender = LEADERS[1];
    var script = new ScriptedCluster(7, BankSet.of(sender));
    List<Block> proposals = new ArrayList<>();
    script.dropMessages(
        (_, _, message) ->
            message instanceof OrderingMessage.Proposal(Block block, Vote _)
                && block.header().instance() == instance
                && proposals.add(block));
    script.startInstance(instance);
    script.runUntil(() -> !proposals.isEmpty());
    script.removeFilters();
    Host target = script.getHost(LEADERS[6]);
    Consumer<Message> deliver =
        message ->
            target.callReplica(
                replica -> replica.onMessage(SimulatedConsortium.getTransportKey(sender), message));
    int objectCount = countObjects(target.getReplica());

    Block block = proposals.getFirst();
    Vote vote =
        script.simulation.signVote(
            sender, Statement.forBlock(StatementKind.PREPARE, block.header()));
    Statement template = vote.statement();
    LongConsumer sendVote =
        view -> {
          var statement =
              new Statement(
                  StatementKind.PREPARE,
                  0,
                  instance,
                  new Rank(view, 1),
                  template.blockHash(),
                  Rank.ZERO,
                  false,
                  Digest.ZERO);
          deliver.accept(
              new OrderingMessage.VoteMessage(new Vote(statement, sender, vote.signature())));
        };
    // The proposals must arrive within the sender's message budget, so most of the votes follow
    // them.
    LongStream.range(100, 50_100).forEach(sendVote);
    BlockHeader header = Records.replaceComponent(block.header(), "view", 2L);
    for (long height = 2; height < 10_002; height++) {
      var next =
          new Block(Records.replaceComponent(header, "height", height), block.payload(), null);
      deliver.accept(script.simulation.signProposal(sender, next));
    }
    assertThat(countObjects(target.getReplica()) - objectCount).isBetween(1_000, 20_000);

    for (BlockHeader conflicting :
        List.of(header, Records.alterComponent(header, "timestampMillis"))) {
      deliver.accept(
          script.simulation.signProposal(sender, new Block(conflicting, block.payload(), null)));
    }
    LongStream.range(50_100, 1_000_100).forEach(sendVote);
    assertThat(countObjects(target.getReplica()) - objectCount).isLessThanOrEqualTo(20_000);
    script.runUntilWritable(script.cluster.getHonestBanks(), 1);
    script.assertNothingIsDisplaced();
    script.assertProvenBanks(BankSet.of(sender));
  }

  /** The seats that vote are one fewer than a certificate needs. */
  @ParameterizedTest
  @EnumSource
  void countsTwoValidSignaturesOfOneVoteOnceAndAsNoEvidence(Instance instance) {
    int signer = LEADERS[1];
    BankSet silent = BankSet.of(Arrays.copyOfRange(LEADERS, 4 + instance.ordinal(), 7));
    var script =
        new ScriptedCluster(
            ScriptedCluster.createOptions(7, BankSet.of(signer)), Trace.Level.MESSAGES);
    List<Vote> secondVotes = new ArrayList<>();
    script.dropMessages(
        (sender, receiver, message) -> {
          if (!(message instanceof OrderingMessage.VoteMessage(Vote vote))
              || vote.statement().instance() != instance
              || !vote.statement().kind().isBlockVote()) {
            return false;
          }
          if (sender.getBank() == signer) {
            secondVotes.add(
                new Vote(
                    vote.statement(),
                    signer,
                    FakeSignatures.createSecondSignature(vote.signature())));
            script.injectMessage(
                signer,
                BankSet.of(receiver.getBank()),
                new OrderingMessage.VoteMessage(secondVotes.getLast()));
          }
          return silent.contains(sender.getBank());
        });
    script.startInstance(instance);
    script.runUntil(() -> !secondVotes.isEmpty());
    script.simulation.runFor(80);

    assertThat(
            script.listVotes(
                BankSet.of(LEADERS[2]),
                secondVotes.getFirst().statement().withKind(StatementKind.COMMIT)::equals))
        .isEmpty();
    assertThat(script.getRejections()).isEmpty();
    script.assertNothingIsDisplaced();
    script.assertProvenBanks(BankSet.EMPTY);
  }

  /** Only the last certificate of the report is invalid, so a rejection costs about 450 checks. */
  @Test
  void chargesARejectedMessageByItsLength() {
    int sender = LEADERS[6];
    var script =
        new ScriptedCluster(
            ScriptedCluster.createOptions(7, BankSet.of(sender)), Trace.Level.MESSAGES);
    script.dropMessages((_, _, message) -> message instanceof GossipMessage.ReportMessage);
    script.startInstance(Instance.EPOCH_CHANGE);
    script.runUntilAll(script.getBanks(), ReplicaStatus::isStale);
    Statement lock =
        Objects.requireNonNull(script.loadSignerState(sender).main().lock()).statement();
    Certificate valid = script.simulation.signCertificate(script.getBanks(), lock);
    List<Certificate> cited =
        new ArrayList<>(Collections.nCopies(Report.Body.MAXIMUM_BRANCH_COUNT - 1, valid));
    cited.add(Records.replaceComponent(valid, "signatures", valid.signatures().reversed()));
    var body = new Report.Body(0, BankSet.EMPTY, null, null, null, cited);
    var report =
        new Report(
            body, sender, script.simulation.signVote(sender, body.createStatement()).signature());

    for (int count = 0; count < 100; count++) {
      script.injectMessage(sender, BankSet.of(LEADERS[0]), new GossipMessage.ReportMessage(report));
      script.simulation.runFor(100);
    }

    assertThat(script.getRejections()).hasSizeBetween(1, 15);
  }

  @Test
  void refusesAnEpochRecordWithMoreProofsThanItCanNeed() {
    int sender = LEADERS[6];
    var script =
        new ScriptedCluster(
            ScriptedCluster.createOptions(7, BankSet.of(LEADERS[5], sender)), Trace.Level.MESSAGES);
    script.runUnderLoad(2);
    script.dropMessages((_, receiver, _) -> receiver.getBank() == LEADERS[4]);
    script.proveEquivocation(BankSet.of(LEADERS[5]), LEADERS[0]);
    script.runUntilWritable(BankSet.of(sender, LEADERS[0]), 1);
    EpochRecord record = script.cluster.getNewestHistory().getRecords().getFirst();
    Proof proof = record.decision().proofs().getFirst();
    List<Proof> padding =
        LongStream.range(0, 20)
            .mapToObj(
                height ->
                    Records.replaceComponent(
                        proof,
                        "first",
                        Records.replaceComponent(proof.first(), "rank", new Rank(1, height))))
            .toList();

    script.injectMessage(
        sender,
        BankSet.of(LEADERS[4]),
        new GossipMessage.EpochRecordMessage(
            Records.replaceComponent(record, "countedProofs", padding)));
    script.simulation.runFor(100);

    assertThat(script.getRejections())
        .anyMatch(line -> line.endsWith("epoch record has 21 proofs"));
    script.assertNothingIsDisplaced();
  }

  private static List<Certificate> listForgeries(
      ScriptedCluster script, Statement statement, int signerCount) {
    // A real signature of the target that it never made would be that of a clone.
    BankSet signers = BankSet.of(Arrays.copyOf(LEADERS, signerCount));
    Certificate valid = script.simulation.signCertificate(signers, statement);
    List<Certificate> forgeries = new ArrayList<>();
    for (RecordComponent component : Statement.class.getRecordComponents()) {
      Statement altered = Records.alterComponent(statement, component.getName());
      // Only some kinds encode a data digest.
      if (!Arrays.equals(altered.encode(), statement.encode())) {
        forgeries.add(Records.replaceComponent(valid, "statement", altered));
      }
    }
    forgeries.add(valid.retainSigners(signers.subtract(BankSet.of(LEADERS[0]))));
    forgeries.add(
        Certificate.of(
            statement,
            signers,
            bank -> valid.getSignature(bank == LEADERS[0] ? LEADERS[1] : bank)));
    return forgeries;
  }

  /** Counts the objects that {@code root} refers to, without those of the simulator. */
  private static int countObjects(Object root) {
    Set<Object> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    Deque<Object> pending = new ArrayDeque<>(List.of(root));
    while (!pending.isEmpty()) {
      Object object = pending.removeLast();
      if (visited.add(object)) {
        streamReferences(object).filter(Objects::nonNull).forEach(pending::add);
      }
    }
    return visited.size();
  }

  private static Stream<?> streamReferences(Object object) {
    String className = object.getClass().getName();
    return switch (object) {
      case Map<?, ?> map -> Stream.concat(map.keySet().stream(), map.values().stream());
      case Collection<?> collection -> collection.stream();
      case Object[] array -> Arrays.stream(array);
      default ->
          !className.startsWith("org.zinnia.") || className.startsWith("org.zinnia.simulator.")
              ? Stream.empty()
              : Arrays.stream(object.getClass().getDeclaredFields())
                  .filter(
                      field ->
                          !field.getType().isPrimitive()
                              && !Modifier.isStatic(field.getModifiers()))
                  .map(field -> readField(field, object));
    };
  }

  private static @Nullable Object readField(Field field, Object object) {
    try {
      field.setAccessible(true);
      return field.get(object);
    } catch (IllegalAccessException exception) {
      throw new IllegalStateException("cannot read field=" + field, exception);
    }
  }
}
