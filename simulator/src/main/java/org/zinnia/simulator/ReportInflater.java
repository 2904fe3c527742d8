package org.zinnia.simulator;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.document.Verdict;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.simulator.adversary.Messages;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.MessageFilter;

/**
 * Makes each malicious report also cite the oldest blocks that were prepared and then abandoned.
 * The attacker assembles their certificates from all honest votes, delivered or not, and its own.
 */
final class ReportInflater implements MessageFilter {
  private static final int MAXIMUM_CITATION_COUNT = 8;

  private final Cluster cluster;
  private final Map<Statement, Map<Integer, Signature>> honestVotes = new LinkedHashMap<>();
  private final Map<Report, Report> inflatedReports = new HashMap<>();

  ReportInflater(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public Verdict filterMessage(Host sender, Host receiver, Message message) {
    Vote vote = Messages.findVote(message);
    if (!sender.isMalicious()) {
      if (vote != null
          && vote.statement().kind() == StatementKind.PREPARE
          && vote.statement().instance() == Instance.MAIN) {
        honestVotes
            .computeIfAbsent(vote.statement(), _ -> new TreeMap<>())
            .put(vote.bank(), vote.signature());
      }
    } else if (message instanceof GossipMessage.ReportMessage(Report report)
        && sender.isRunning()) {
      Report inflated = inflatedReports.computeIfAbsent(report, _ -> inflateReport(sender, report));
      if (!inflated.equals(report)) {
        inflatedReports.put(inflated, inflated);
        cluster
            .getNetwork()
            .sendMessage(
                sender,
                List.of(receiver.getTransportKey()),
                new GossipMessage.ReportMessage(inflated));
        return Verdict.DROP;
      }
    }
    return Verdict.DELIVER;
  }

  private Report inflateReport(Host sender, Report report) {
    Report.Body body = report.body();
    EpochHistory history = sender.getReplica().getHead().history();
    if (body.epoch() != history.getEpoch()) {
      return report;
    }
    Map<Integer, SigningKey> keys = collectMaliciousKeys(history.getCommittee());
    SigningKey key = keys.get(report.bank());
    List<Certificate> abandoned =
        honestVotes.keySet().stream()
            .filter(
                statement ->
                    statement.epoch() == body.epoch()
                        && isAbandoned(sender.getDisk(), statement.getBlockId()))
            .map(statement -> assembleCertificate(statement, keys))
            .filter(certificate -> history.getCommittee().isSufficient(certificate.signers()))
            .limit(
                Math.min(
                    MAXIMUM_CITATION_COUNT,
                    Report.Body.MAXIMUM_BRANCH_COUNT - body.commitVoted().size()))
            .toList();
    if (key == null || abandoned.isEmpty()) {
      return report;
    }
    cluster.getTrace().recordEvent(sender, "cites " + abandoned.size() + " abandoned blocks");
    Report.Body inflated =
        new Report.Body(
            body.epoch(),
            body.culprits(),
            body.change(),
            body.committedTip(),
            body.attested(),
            Stream.concat(body.commitVoted().stream(), abandoned.stream()).toList());
    return new Report(
        inflated,
        report.bank(),
        key.sign(inflated.createStatement().createSignedBytes(history.getChainId())));
  }

  private static boolean isAbandoned(MemoryDisk disk, BlockId id) {
    BlockId committedId = disk.getCommittedId(id.height());
    BlockHeader header = disk.getHeader(id);
    return committedId != null
        && !committedId.equals(id)
        && header != null
        && header.resultCount() > 0;
  }

  private Map<Integer, SigningKey> collectMaliciousKeys(Committee committee) {
    Map<Integer, SigningKey> keys = new TreeMap<>();
    for (Host host : cluster.getHosts(cluster.getOptions().malicious())) {
      host.getReplicaKeys().stream()
          .filter(key -> committee.getKeys(host.getBank()).contains(key.getPublicKey()))
          .forEach(key -> keys.put(host.getBank(), key));
    }
    return keys;
  }

  private Certificate assembleCertificate(Statement statement, Map<Integer, SigningKey> keys) {
    Map<Integer, Signature> signatures = new TreeMap<>(honestVotes.get(statement));
    byte[] message = statement.createSignedBytes(cluster.getGenesisHistory().getChainId());
    keys.forEach((bank, key) -> signatures.put(bank, key.sign(message)));
    BankSet signers =
        BankSet.of(signatures.keySet().stream().mapToInt(Integer::intValue).toArray());
    return Certificate.of(statement, signers, bank -> Objects.requireNonNull(signatures.get(bank)));
  }
}
