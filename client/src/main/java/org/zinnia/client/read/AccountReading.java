package org.zinnia.client.read;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.QueryClient;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.AccountProof;

/** One replica's verified account proof, and the rule for choosing among several. */
public record AccountReading(AccountProof proof, Certificate checkpoint, Wire.ReplicaView view) {

  /** Returns null if the response has no proof. Throws {@link InvalidDataException}. */
  public static @Nullable AccountReading verifyResponse(
      Wire.GetAccountResponse response, long accountId, EpochHistory history) {
    if (response.getAccountProof().isEmpty()) {
      return null;
    }
    AccountProof proof = WireCodec.decodeValue(response.getAccountProof(), AccountProof::read);
    InvalidDataException.require(
        proof.accountId() == accountId, "the proof is for another account");
    Certificate checkpoint = verifyCheckpoint(response.getCheckpoint(), history);
    proof.verify(checkpoint.statement().dataDigest());
    return new AccountReading(proof, checkpoint, response.getView());
  }

  /**
   * Returns a checkpoint certificate of any known epoch, or throws {@link InvalidDataException}.
   */
  public static Certificate verifyCheckpoint(ByteString bytes, EpochHistory history) {
    Certificate checkpoint = WireCodec.decodeValue(bytes, Certificate::read);
    Statement statement = checkpoint.statement();
    InvalidDataException.require(
        statement.kind() == StatementKind.CONFIRM, "the proof has no checkpoint certificate");
    history
        .getVerifier()
        .verifyCertificate(checkpoint, history.getCommittee(statement.epoch()).getCheckpointRule());
    return checkpoint;
  }

  /**
   * Returns the highest of {@code candidates} that counts, or null. The keys of a closed epoch can
   * certify any root, so a quorum of the newest committee must name such a one.
   *
   * @param seatReadings at most one from each seat of the newest committee
   */
  public static @Nullable AccountReading selectHighest(
      List<AccountReading> candidates, List<AccountReading> seatReadings, EpochHistory history) {
    Multiset<Statement> names = HashMultiset.create();
    seatReadings.forEach(reading -> names.add(reading.checkpoint.statement()));
    return candidates.stream()
        .filter(
            reading ->
                !reading.isOfClosedEpoch(history)
                    || names.count(reading.checkpoint.statement())
                        >= history.getCommittee().getQuorum())
        .max(Comparator.comparingLong(reading -> reading.checkpoint.statement().getHeight()))
        .orElse(null);
  }

  public boolean isOfClosedEpoch(EpochHistory history) {
    return checkpoint.statement().epoch() < history.getEpoch();
  }

  public QueryClient.ProvenAccount toProvenAccount(EpochHistory history) {
    return new QueryClient.ProvenAccount(
        proof, checkpoint, Staleness.isCheckpointStale(view, checkpoint.statement(), history));
  }
}
