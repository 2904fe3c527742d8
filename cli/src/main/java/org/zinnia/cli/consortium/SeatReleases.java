package org.zinnia.cli.consortium;

import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.GovernanceClient;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.release.NodeReleases;
import org.zinnia.protocol.release.Release;

/** The releases that the seats say they run and have staged. Each answer is one replica's claim. */
public final class SeatReleases {
  private final Committee committee;
  private final Map<Integer, Wire.GetStatusResponse> statuses;

  private SeatReleases(Committee committee, Map<Integer, Wire.GetStatusResponse> statuses) {
    this.committee = committee;
    this.statuses = statuses;
  }

  public static SeatReleases surveySeats(ClientRuntime runtime) {
    Committee committee = runtime.getHistory().getCommittee();
    return new SeatReleases(
        committee, new GovernanceClient(runtime).collectStatuses(committee.getSeats()));
  }

  /** Returns null if {@code status} has no valid claim. */
  public static @Nullable NodeReleases decodeReleases(Wire.GetStatusResponse status) {
    try {
      return WireCodec.decodeValue(status.getReleases(), NodeReleases::read);
    } catch (InvalidDataException _) {
      return null;
    }
  }

  /** Returns the protocol version that more than half of the seats have staged, or null. */
  @Nullable Integer findStagedVersion() {
    for (int version = 1; version <= Release.MAXIMUM_PROTOCOL_VERSION; version++) {
      if (2 * findReadySeats(version).subtract(findRunningSeats(version)).size()
          > committee.getSize()) {
        return version;
      }
    }
    return null;
  }

  BankSet findRunningSeats(int protocolVersion) {
    return findSeats(releases -> releases.running().protocolVersion() == protocolVersion);
  }

  /** Returns whether more seats than the fault bound run one of those protocol versions. */
  public boolean hasCorrectSeat(IntPredicate isProtocolVersion) {
    return findSeats(releases -> isProtocolVersion.test(releases.running().protocolVersion()))
            .size()
        > Thresholds.getFaultBound(committee.getSize());
  }

  /** Returns whether a quorum runs {@code protocolVersion} and accepts writes. */
  boolean isInForce(int protocolVersion) {
    return committee.isSufficient(
        findRunningSeats(protocolVersion)
            .filter(bank -> Objects.requireNonNull(statuses.get(bank)).getWritable()));
  }

  /** Returns why the upgrade could leave the log without a quorum, or null. */
  @Nullable String findUnmetPrecondition(int protocolVersion, BankSet omittedSeats) {
    BankSet expected = committee.getBanks().subtract(omittedSeats);
    BankSet missing = expected.subtract(findReadySeats(protocolVersion));
    if (!missing.isEmpty()) {
      return "banks %s do not answer or have not staged protocol version %d; wait for them, or create a proposal that leaves them out with --without"
          .formatted(missing, protocolVersion);
    }
    // A seat without its signer state needs a quorum of others before it signs again.
    BankSet unable =
        expected.filter(bank -> !Objects.requireNonNull(statuses.get(bank)).getCanCloseEpoch());
    return committee.isSufficient(expected.subtract(unable))
        ? null
        : "banks %s cannot sign, and the other seats that have staged are no quorum"
            .formatted(unable);
  }

  private BankSet findReadySeats(int protocolVersion) {
    return findSeats(releases -> releases.isReadyFor(protocolVersion));
  }

  private BankSet findSeats(Predicate<NodeReleases> condition) {
    return committee
        .getBanks()
        .filter(
            bank -> {
              Wire.GetStatusResponse status = statuses.get(bank);
              NodeReleases releases = status == null ? null : decodeReleases(status);
              return releases != null && condition.test(releases);
            });
  }
}
