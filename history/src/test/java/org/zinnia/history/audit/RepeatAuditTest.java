package org.zinnia.history.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.zinnia.history.TestChain;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

class RepeatAuditTest {
  private final TestChain chain = new TestChain();
  private final RepeatAudit audit = new RepeatAudit(chain.paymentIndex);

  @Test
  void refusesAnIdThatAnotherGatewayOfTheBankHasUsed() {
    verifyPayment(Ids.createGatewayId(0, 1), "order", 0, Outcome.REJECTED_INSUFFICIENT_FUNDS);

    assertThatThrownBy(() -> verifyPayment(Ids.createGatewayId(0, 2), "order", 0, Outcome.APPLIED))
        .hasMessageContaining("height 2 repeats the id " + EntryId.fromKey("order"));
  }

  @Test
  void refusesAReferenceThatIsPaidTwice() {
    verifyPayment(Ids.createGatewayId(0, 1), "first", 7, Outcome.APPLIED);

    assertThatThrownBy(() -> verifyPayment(Ids.createGatewayId(0, 1), "second", 7, Outcome.APPLIED))
        .hasMessageContaining("height 2 repeats the paid reference");
  }

  @Test
  void acceptsAnotherBankARejectedReferenceAndAForgottenPayment() {
    verifyPayment(Ids.createGatewayId(0, 1), "rejected", 7, Outcome.REJECTED_INSUFFICIENT_FUNDS);
    verifyPayment(Ids.createGatewayId(0, 1), "order", 7, Outcome.APPLIED);
    verifyPayment(Ids.createGatewayId(1, 1), "order", 7, Outcome.APPLIED);
    verifyPayment(Ids.createGatewayId(0, 1), "duplicate", 7, Outcome.REJECTED_DUPLICATE_REPAYMENT);
    chain.horizonHeight = 2;
    verifyPayment(Ids.createGatewayId(0, 1), "order", 7, Outcome.APPLIED);

    assertThat(audit.describeCoverage()).contains("below height 1");
  }

  private void verifyPayment(int gatewayId, String key, long reference, Outcome outcome) {
    var transfer = new Operation.Transfer(0, 1, 1, new UUID(0, reference));
    chain.commitBlock(0, new EntryContent(gatewayId, EntryId.fromKey(key), transfer), outcome);
    audit.verifyBlock(chain.blocks.get(chain.committedIds.getLast()));
  }
}
