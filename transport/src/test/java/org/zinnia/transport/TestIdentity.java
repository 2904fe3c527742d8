package org.zinnia.transport;

import java.util.List;
import org.zinnia.io.PortRanges;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.document.MemberDocument;
import org.zinnia.protocol.hash.Digest;

/** The keys and the loopback address of one replica. */
record TestIdentity(
    SoftwareSigningKey adminKey,
    SoftwareSigningKey replicaKey,
    SoftwareSigningKey transportKey,
    String peerAddress) {

  static TestIdentity generate() {
    return new TestIdentity(
        SoftwareSigningKey.generate(),
        SoftwareSigningKey.generate(),
        SoftwareSigningKey.generate(),
        PortRanges.reserveAddress());
  }

  static Genesis createGenesis(String name, List<TestIdentity> banks) {
    return new Genesis(
        name, banks.stream().map(bank -> bank.createMember(bank)).toList(), List.of(), List.of());
  }

  /** Returns the statement by which this bank vouches for {@code observer}. */
  MemberDocument signObserver(TestIdentity observer, Digest chainId) {
    return MemberDocument.sign(createMember(observer), chainId, adminKey);
  }

  private Member createMember(TestIdentity replica) {
    return new Member(
        "Bank",
        "TESTUS00",
        adminKey.getPublicKey(),
        new ReplicaIdentity(
            replica.replicaKey.getPublicKey(),
            replica.transportKey.getPublicKey(),
            replica.peerAddress,
            replica.peerAddress));
  }
}
