package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.ledger.Fixtures.ADMIN;
import static org.zinnia.ledger.Fixtures.BANK_COUNT;
import static org.zinnia.ledger.Fixtures.EUR;
import static org.zinnia.ledger.Fixtures.GATEWAY;
import static org.zinnia.ledger.Fixtures.NEW_GATEWAY;
import static org.zinnia.ledger.Fixtures.PAYEE;
import static org.zinnia.ledger.Fixtures.createGenesis;
import static org.zinnia.ledger.Fixtures.createMember;
import static org.zinnia.ledger.Fixtures.getDefaultKey;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Genesis.AccountRange;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;

class GenesisValidatorTest {
  private final Genesis genesis = createGenesis();

  @Test
  void loadsAValidGenesisWithoutRegisteringKeys() {
    GenesisValidator.validate(genesis, new FakeVerifier());
    var chain = new TestChain(genesis);
    assertThat(chain.getBalance(PAYEE + 2)).isEqualTo(100);
    assertThat(chain.ledger.getAccount(PAYEE + 3)).isNull();
    assertThat(chain.verifier.registeredKeys).isEmpty();
  }

  @Test
  void namesInvalidAccountRanges() {
    assertInvalid(createGenesis(new AccountRange(2, 5, EUR, 0, 0)), "5 accounts from 0:2 overlaps");
    assertInvalid(createGenesis(new AccountRange(0, 1024, EUR, 0, 0)), "overlaps");
    assertInvalid(createGenesis(new AccountRange(9, 0, EUR, 0, 0)), "is empty");
    assertInvalid(
        createGenesis(new AccountRange(PAYEE - 1, 2, EUR, 0, 0)), "extends beyond its bank");
    assertInvalid(createGenesis(new AccountRange(-5, 1, EUR, 0, 0)), "belongs to no member");
    assertInvalid(createGenesis(new AccountRange(9, 1, 7, 0, 0)), "invalid currency");
    assertInvalid(createGenesis(new AccountRange(9, 1, EUR, 0, -1)), "negative credit limit");
    assertInvalid(createGenesis(new AccountRange(9, 1, EUR, -2, 1)), "beyond its credit limit");
    assertInvalid(
        createGenesis(new AccountRange(9, Integer.MAX_VALUE, EUR, 0, 0)), "limit of account pages");
  }

  @Test
  void namesInvalidGateways() {
    var key = FakeVerifier.createKey("new");
    assertInvalid(addGateway(GATEWAY, key), "gateway 0:1 is listed twice");
    assertInvalid(addGateway(ADMIN, key), "admin identity");
    assertInvalid(addGateway(Ids.createGatewayId(BANK_COUNT, 1), key), "belongs to no member");
    assertInvalid(
        addGateway(NEW_GATEWAY, FakeVerifier.INVALID_KEY),
        "gateway 0:2 is not a valid Ed25519 key");
    assertInvalid(addGateway(NEW_GATEWAY, getDefaultKey(ADMIN)), "is also the admin key of bank 0");
  }

  @Test
  void namesInvalidMembers() {
    var first = createMember(0);
    var second = createMember(1);
    assertInvalid(createWithMembers(), "0 members");
    assertInvalid(createWithMembers(first, first), "two members have the name");
    assertInvalid(
        createWithMembers(
            first, new Member("Other", first.bic(), second.adminKey(), second.replica())),
        "BIC");
    assertInvalid(
        createWithMembers(
            new Member("One", "BANKDEFF", first.adminKey(), first.replica()),
            new Member("Other", "BANKDEFFXXX", second.adminKey(), second.replica())),
        "BIC");
    assertInvalid(
        createWithMembers(first, new Member("Other", "", second.adminKey(), first.replica())),
        "peer address");
    assertInvalid(
        createWithMembers(new Member(" ", "", first.adminKey(), first.replica())), "blank name");
    assertInvalid(
        createWithMembers(new Member("Other", "B".repeat(12), first.adminKey(), first.replica())),
        "bic=12");
  }

  private Genesis addGateway(int gatewayId, PublicKey key) {
    var gateways = new ArrayList<>(genesis.gateways());
    gateways.add(new Genesis.Gateway(gatewayId, key));
    return new Genesis("test", genesis.members(), gateways, List.of());
  }

  private static Genesis createWithMembers(Member... members) {
    return new Genesis("test", List.of(members), List.of(), List.of());
  }

  private static void assertInvalid(Genesis invalidGenesis, String expectedMessage) {
    assertThatThrownBy(() -> GenesisValidator.validate(invalidGenesis, new FakeVerifier()))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining(expectedMessage);
  }
}
