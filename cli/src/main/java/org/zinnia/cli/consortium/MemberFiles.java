package org.zinnia.cli.consortium;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.zinnia.io.SocketAddresses;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.MemberDocument;

/**
 * Reads and checks member files. Each method throws {@link InvalidDataException} with the cause.
 */
public final class MemberFiles {
  /** ISO 9362. */
  private static final Pattern BIC =
      Pattern.compile("[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?");

  private MemberFiles() {}

  /** Returns the member of a file whose signature and fields are valid. */
  public static Member readMember(Path file) throws IOException {
    MemberDocument document = Documents.read(file, MemberDocument.class);
    return SignedFiles.verifyFile(
        file,
        () -> {
          document.verifySignature(LibraryVerifier.INSTANCE);
          checkMember(document.member());
          return document.member();
        });
  }

  public static void checkMember(Member member) {
    ByteReader.decode(member.encode(), Member::read);
    InvalidDataException.require(!member.name().isBlank(), "the name is blank");
    // The JVM substitutes this character for argument bytes that the locale cannot decode.
    InvalidDataException.require(
        member.name().indexOf('\uFFFD') < 0,
        "the name has an undecodable character; use a UTF-8 locale");
    InvalidDataException.require(
        BIC.matcher(member.bic()).matches(),
        "\"%s\" is not a BIC of 8 or 11 capital letters and digits",
        member.bic());
    ReplicaIdentity replica = member.replica();
    InvalidDataException.require(
        Stream.of(member.adminKey(), replica.replicaKey(), replica.transportKey())
                .distinct()
                .count()
            == 3,
        "the admin, replica and transport keys must be three different keys");
    checkAddresses(replica);
  }

  static void checkAddresses(ReplicaIdentity replica) {
    checkAddress(replica.peerAddress());
    checkAddress(replica.gatewayAddress());
    InvalidDataException.require(
        !replica.peerAddress().equals(replica.gatewayAddress()),
        "the peer and gateway addresses must differ");
  }

  private static void checkAddress(String text) {
    InetSocketAddress address = SocketAddresses.parseAddress(text);
    InvalidDataException.require(
        address.getPort() > 0 && !Set.of("0.0.0.0", "[::]").contains(address.getHostString()),
        "other banks cannot connect to \"%s\"; give the address under which they reach this machine",
        text);
  }
}
