package org.zinnia.ledger;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.zinnia.ledger.state.GenesisLoader;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SignatureVerifier;
import org.zinnia.protocol.entry.Ids;

/**
 * The complete check of a genesis, for the ceremony. Its key checks are too slow for each start.
 */
public final class GenesisValidator {
  private GenesisValidator() {}

  /** Throws {@link InvalidDataException} with the first violation. */
  public static void validate(Genesis genesis, SignatureVerifier verifier) {
    // Decoding enforces the format's limits on lengths and counts.
    ByteReader.decode(genesis.encode(), Genesis::read);
    InvalidDataException.require(!genesis.name().isBlank(), "genesis has a blank name");
    GenesisLoader.loadState(genesis);
    validateMembers(genesis.members());
    Map<PublicKey, String> keyRoles = collectKeyRoles(genesis);
    List.copyOf(keyRoles.keySet()).parallelStream()
        .filter(key -> !verifier.isValidKey(key))
        .findFirst()
        .ifPresent(
            key -> {
              throw new InvalidDataException(keyRoles.get(key) + " is not a valid Ed25519 key");
            });
  }

  private static void validateMembers(List<Member> members) {
    Set<String> names = new HashSet<>();
    Set<String> bics = new HashSet<>();
    Set<String> peerAddresses = new HashSet<>();
    for (Member member : members) {
      String peerAddress = member.replica().peerAddress();
      InvalidDataException.require(
          !member.name().isBlank(), "bank %d has a blank name", names.size());
      InvalidDataException.require(
          names.add(member.name()), "two members have the name \"%s\"", member.name());
      InvalidDataException.require(
          member.bic().isEmpty() || bics.add(Member.normalizeBic(member.bic())),
          "two members have the BIC \"%s\"",
          member.bic());
      InvalidDataException.require(
          peerAddresses.add(peerAddress), "two members have the peer address \"%s\"", peerAddress);
    }
  }

  private static Map<PublicKey, String> collectKeyRoles(Genesis genesis) {
    Map<PublicKey, String> roles = new LinkedHashMap<>();
    for (int bank = 0; bank < genesis.members().size(); bank++) {
      Member member = genesis.members().get(bank);
      addRole(roles, member.adminKey(), "the admin key of bank " + bank);
      addRole(roles, member.replica().replicaKey(), "the replica key of bank " + bank);
      addRole(roles, member.replica().transportKey(), "the transport key of bank " + bank);
    }
    for (Genesis.Gateway gateway : genesis.gateways()) {
      addRole(
          roles, gateway.key(), "the key of gateway " + Ids.formatGatewayId(gateway.gatewayId()));
    }
    return roles;
  }

  private static void addRole(Map<PublicKey, String> roles, PublicKey key, String role) {
    String earlierRole = roles.putIfAbsent(key, role);
    if (earlierRole != null) {
      throw new InvalidDataException(role + " is also " + earlierRole);
    }
  }
}
