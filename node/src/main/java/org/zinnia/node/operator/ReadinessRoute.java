package org.zinnia.node.operator;

import java.util.List;
import java.util.stream.IntStream;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.MemberDocument;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.document.SeatDocument;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.SeatChange;

/** Signs the statement that this running replica holds a new key and has reached its checkpoint. */
public final class ReadinessRoute {
  public static final String PATH = "/v1/readiness";

  /** {@code statement} names the new replica key. */
  public record Request(MemberDocument statement, boolean isFresh) {}

  private ReadinessRoute() {}

  public static Route createRoute(ReplicaHost host, List<SigningKey> replicaKeys) {
    return new Route(
        "POST",
        PATH,
        (_, body) -> {
          Request request = RecordMapper.fromJson(Documents.parseJson(body), Request.class);
          return Response.ofJson(200, Documents.toJson(signStatement(host, replicaKeys, request)));
        });
  }

  private static SeatDocument signStatement(
      ReplicaHost host, List<SigningKey> replicaKeys, Request request) {
    ChainHead head = host.getHead();
    EpochHistory history = head.history();
    int bank = request.statement.verifyBank(history);
    ReplicaIdentity identity = request.statement.member().replica();
    InvalidDataException.require(
        identity.transportKey().equals(host.getTransportKey().getPublicKey()),
        "the member file has transport key %s, which is not this node's",
        identity.transportKey());
    SigningKey key =
        replicaKeys.stream()
            .filter(loaded -> loaded.getPublicKey().equals(identity.replicaKey()))
            .findFirst()
            .orElseThrow(
                () ->
                    new InvalidDataException(
                        "this node has not loaded replica key "
                            + identity.replicaKey()
                            + "; add it to replica_key_files and restart without --observer"));
    checkMachine(history, bank, identity, replicaKeys, request.isFresh);
    InvalidDataException.require(
        !request.isFresh || host.getStatus().canCloseEpoch(),
        "this node cannot sign an epoch change. Prepare a new machine with `zinnia node init`, without `node rejoin`. Its status: %s",
        host.getStatus().reason());
    InvalidDataException.require(
        !request.isFresh || host.getStatus().hasCompleteIndex(),
        "this node's payment index is incomplete, so it could prepare no block. Its status: %s",
        host.getStatus().reason());
    BlockId checkpoint =
        head.checkpoint() == null
            ? history.getStartHeader(0).computeId()
            : head.checkpoint().checkpoint().getBlockId();
    Signature readiness =
        key.sign(
            SeatChange.Occupant.createReadinessBytes(
                history.getChainId(), history.getEpoch(), bank, checkpoint));
    return SeatDocument.sign(
            history.getChainId(),
            history.getEpoch(),
            bank,
            new SeatChange.Occupant(identity, request.isFresh, checkpoint, readiness),
            key)
        .withMember(request.statement);
  }

  /** The limit on fresh seats protects saved transfers only if each seat is marked truthfully. */
  private static void checkMachine(
      EpochHistory history,
      int bank,
      ReplicaIdentity identity,
      List<SigningKey> replicaKeys,
      boolean isFresh) {
    InvalidDataException.require(
        history.findBank(identity.replicaKey()) == null,
        "replica key %s has had a seat; generate a new one",
        identity.replicaKey());
    if (isFresh) {
      InvalidDataException.require(
          IntStream.rangeClosed(0, history.getEpoch())
              .mapToObj(history::getCommittee)
              .flatMap(committee -> committee.getSeats().values().stream())
              .noneMatch(seat -> seat.transportKey().equals(identity.transportKey())),
          "transport key %s has had a seat, but a fresh seat needs a new one",
          identity.transportKey());
    } else {
      List<PublicKey> seatKeys = history.getCommittee().getKeys(bank);
      InvalidDataException.require(
          replicaKeys.stream().map(SigningKey::getPublicKey).toList().containsAll(seatKeys),
          "this node does not hold the present key of seat %d, so it cannot continue that seat",
          bank);
    }
  }
}
