package org.zinnia.simulator.gateway;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/** One row of a {@link Payer}'s order table, and what the library has answered about its keys. */
public final class PaymentOrder {
  /** The final result that one host got for one key. */
  public record Answer(String key, Receipt receipt, @Nullable Receipt payingReceipt) {}

  private final int index;
  private final Operation.Transfer transfer;
  private final Instant createdAt;
  private final List<String> keys = new ArrayList<>();
  private final List<Answer> answers = new ArrayList<>();
  private boolean isTooOld;

  /** The newest saved receipt that a host has stored in the row. */
  private @Nullable Receipt savedReceipt;

  PaymentOrder(int index, Operation.Transfer transfer, Instant createdAt) {
    this.index = index;
    this.transfer = transfer;
    this.createdAt = createdAt;
    addKey();
  }

  public Operation.Transfer getTransfer() {
    return transfer;
  }

  public Instant getCreatedAt() {
    return createdAt;
  }

  public List<String> getKeys() {
    return Collections.unmodifiableList(keys);
  }

  public List<Answer> getAnswers() {
    return Collections.unmodifiableList(answers);
  }

  /** Returns the keys without a final result, unless the order is too old to decide. */
  List<String> listOpenKeys() {
    return keys.stream().filter(key -> !isTooOld && findAnswer(key) == null).toList();
  }

  @Nullable Answer findAnswer(String key) {
    return answers.stream().filter(answer -> answer.key.equals(key)).findFirst().orElse(null);
  }

  /** Returns whether every key has a final result that says that the order is not paid. */
  boolean hasFailed() {
    return keys.stream()
        .map(this::findAnswer)
        .allMatch(
            answer ->
                answer != null
                    && answer.receipt.outcome() != Outcome.APPLIED
                    && answer.receipt.outcome() != Outcome.REJECTED_DUPLICATE_REPAYMENT);
  }

  String addKey() {
    keys.add(this + "-attempt-" + (keys.size() + 1));
    return keys.getLast();
  }

  void addAnswer(Answer answer) {
    answers.add(answer);
  }

  void markTooOld() {
    isTooOld = true;
  }

  @Nullable Receipt getSavedReceipt() {
    return savedReceipt;
  }

  void setSavedReceipt(Receipt receipt) {
    savedReceipt = receipt;
  }

  @Override
  public String toString() {
    return "order-" + index;
  }
}
