package org.zinnia.promises.check;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.promises.check.Promise.BALANCE_IS_CORRECT;
import static org.zinnia.promises.check.Promise.CONFLICT_IS_VISIBLE;
import static org.zinnia.promises.check.Promise.CONTROLS_ARE_ENFORCED;
import static org.zinnia.promises.check.Promise.FEED_BECOMES_COMPLETE;
import static org.zinnia.promises.check.Promise.FEED_EQUALS_HISTORY;
import static org.zinnia.promises.check.Promise.FINAL_IS_IN_HISTORY;
import static org.zinnia.promises.check.Promise.HISTORY_IS_IDENTICAL;
import static org.zinnia.promises.check.Promise.LOOKUP_IS_CURRENT;
import static org.zinnia.promises.check.Promise.NO_FALSE_BLAME;
import static org.zinnia.promises.check.Promise.ORDER_IS_PAID_ONCE;
import static org.zinnia.promises.check.Promise.OUTCOME_FOLLOWS_RULES;
import static org.zinnia.promises.check.Promise.RECOVERY_FINDS_SAVED_TRANSFERS;
import static org.zinnia.promises.check.Promise.REFUSAL_IS_RETRYABLE;
import static org.zinnia.promises.check.Promise.RESULT_MATCHES_REQUEST;
import static org.zinnia.promises.check.Promise.REVERSAL_HAS_PROOF;
import static org.zinnia.promises.check.Promise.RUN_COMPLETES;
import static org.zinnia.promises.check.Promise.SAVED_IS_NOT_REVERTED;
import static org.zinnia.promises.check.Promise.TOO_OLD_ONLY_BEYOND_RETENTION;
import static org.zinnia.promises.check.Promise.UNCONFIRMED_READ_IS_STALE;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.promises.record.Line;

/** Plants one fault at a time in a correct record, which has a fork of four replicas. */
class FindingsTest {
  /**
   * Replaces the first match of {@code pattern} in each line that contains {@code selector}. An
   * empty line is dropped.
   */
  record Edit(
      Promise promise, String violation, String selector, String pattern, String replacement) {}

  static List<Edit> listEdits() {
    return List.of(
        new Edit(SAVED_IS_NOT_REVERTED, "without a fork", "'Fork'", ".*", ""),
        new Edit(SAVED_IS_NOT_REVERTED, "without a fork", "'requestId':9,", "'b5'", "'other'"),
        new Edit(REVERSAL_HAS_PROOF, "without a proof", "'event':{'type':'Reversal'", ".*", ""),
        new Edit(REVERSAL_HAS_PROOF, "too few culprits", "'Reversal'", "\\[2,3]", "[2]"),
        new Edit(
            RECOVERY_FINDS_SAVED_TRANSFERS,
            "missed",
            "'b4'",
            "'isReplay':true",
            "'isReplay':false"),
        new Edit(NO_FALSE_BLAME, "names an honest", "'Reversal'", "\\[2,3]", "[1,2]"),
        new Edit(NO_FALSE_BLAME, "is blamed", "'Status'", "\\[2,3]", "[1]"),
        new Edit(NO_FALSE_BLAME, "lost its seat", "'End'", "\\[0,1]", "[1]"),
        new Edit(
            CONFLICT_IS_VISIBLE,
            "writable",
            "'CONFLICT'",
            "'isWritable':false",
            "'isWritable':true"),
        new Edit(
            CONFLICT_IS_VISIBLE, "writable", "'Status','requestId':8", "'epoch':1", "'epoch':0"),
        new Edit(
            CONFLICT_IS_VISIBLE, "not stale", "'CONFLICT'", "'isStale':true", "'isStale':false"),
        new Edit(UNCONFIRMED_READ_IS_STALE, "not stale", "'NO_QUORUM'", "true", "false"),
        new Edit(HISTORY_IS_IDENTICAL, "another history", "'requestId':21", "'b1'", "'other'"),
        new Edit(HISTORY_IS_IDENTICAL, "or none", "'requestId':21", ".*", ""),
        new Edit(FINAL_IS_IN_HISTORY, "differs", "'requestId':2,", "INSUFFICIENT_FUNDS", "APPLIED"),
        new Edit(FINAL_IS_IN_HISTORY, "differs", "'requestId':3,", "'0/c'", "'0/a'"),
        new Edit(ORDER_IS_PAID_ONCE, "executed before", "'0/e'", "'0/e'", "'0/a'"),
        new Edit(ORDER_IS_PAID_ONCE, "never submitted", "'History'", "'amount':60", "'amount':62"),
        new Edit(ORDER_IS_PAID_ONCE, "paid twice", "'re'", "'re'", "'ra'"),
        new Edit(RESULT_MATCHES_REQUEST, "another order", "'id':2,", "'amount':70", "'amount':71"),
        new Edit(
            RESULT_MATCHES_REQUEST, "without another", "'id':10,", "'amount':61", "'amount':60"),
        new Edit(RESULT_MATCHES_REQUEST, "without a cause", "'id':3,", "'CANCEL'", "'SUBMIT'"),
        new Edit(
            OUTCOME_FOLLOWS_RULES,
            "is not APPLIED",
            "'Setup'",
            "'openingBalance':100",
            "'openingBalance':200"),
        new Edit(
            OUTCOME_FOLLOWS_RULES, "deadline", "'re'", "'deadlineMillis':9", "'deadlineMillis':4"),
        new Edit(
            CONTROLS_ARE_ENFORCED,
            "is not LIMIT",
            "'Limit'",
            "'transferLimit':5",
            "'transferLimit':4"),
        new Edit(
            CONTROLS_ARE_ENFORCED, "is not LIMIT", "'Limit'", "'periodLimit':5", "'periodLimit':4"),
        new Edit(
            CONTROLS_ARE_ENFORCED, "is not NOT_AUTH", "'Limit'", "'lastIndex':0", "'lastIndex':-1"),
        new Edit(CONTROLS_ARE_ENFORCED, "revoked", "'Revocation'", "Index':6", "Index':5"),
        new Edit(
            CONTROLS_ARE_ENFORCED, "suspended", "'Suspension'", "'bank':1,'is", "'bank':0,'is"),
        new Edit(
            CONTROLS_ARE_ENFORCED,
            "has reverted",
            "'History'",
            "APPLIED(','epoch':1)",
            "LIMIT_EXCEEDED$1"),
        new Edit(
            OUTCOME_FOLLOWS_RULES,
            "is not APPLIED",
            "'History'",
            "APPLIED(','epoch':1)",
            "LIMIT_EXCEEDED$1"),
        new Edit(
            OUTCOME_FOLLOWS_RULES,
            "is not APPLIED",
            "'History'",
            "APPLIED(','epoch':1,'height':4)(.*?'isFinal':true)",
            "NOT_AUTHORIZED$1$2,'gatewayIndex':5"),
        new Edit(TOO_OLD_ONLY_BEYOND_RETENTION, "too old", "'Setup'", "300000", "900000"),
        new Edit(LOOKUP_IS_CURRENT, "NOT_FOUND", "'id':4,", "'0/z'", "'0/a'"),
        new Edit(
            BALANCE_IS_CORRECT, "the history gives", "'requestId':12,", "'0:0':25", "'0:0':26"),
        new Edit(
            BALANCE_IS_CORRECT,
            "lacks the saved",
            "'requestId':12,",
            "25},'epoch':1,'height':5",
            "30},'epoch':1,'height':4"),
        new Edit(FEED_EQUALS_HISTORY, "lack a transfer", "'cursor':'3'", ".*", ""),
        new Edit(
            FEED_EQUALS_HISTORY,
            "the history lacks",
            "'cursor':'2'",
            "'reversals':.*],'may",
            "'reversals':[],'may"),
        new Edit(FEED_EQUALS_HISTORY, "repeats", "'cursor':'3'", ".*", "$0\n$0"),
        new Edit(FEED_EQUALS_HISTORY, "not final", "'FOLLOW_SAVED'", "SAVED", "FINAL"),
        new Edit(FEED_EQUALS_HISTORY, "is complete", "'cursor':'4'", "Height':3", "Height':4"),
        new Edit(FEED_BECOMES_COMPLETE, "up to height 4", "'cursor':'5'", "Height':5", "Height':4"),
        new Edit(REFUSAL_IS_RETRYABLE, "refused", "'Refusal'", "true", "false"),
        new Edit(RUN_COMPLETES, "no final result", "'requestId':3,", ".*", ""),
        new Edit(RUN_COMPLETES, "crash", "'Fault'", "'Fault'", "'Failure'"),
        new Edit(RUN_COMPLETES, "no end", "'End'", ".*", ""));
  }

  @Test
  void acceptsTheCorrectRecordAndCoversEveryCheck() throws IOException {
    Findings findings = checkLines(readLines());
    for (Promise promise : Promise.values()) {
      assertThat(findings.listViolations(promise)).isEmpty();
      assertThat(findings.getCaseCount(promise)).as(promise.getName()).isPositive();
      assertThat(listEdits()).extracting(Edit::promise).contains(promise);
    }
  }

  @ParameterizedTest
  @MethodSource("listEdits")
  void findsThePlantedFault(Edit edit) throws IOException {
    List<String> lines = new ArrayList<>();
    for (String line : readLines()) {
      String edited =
          line.contains(edit.selector) ? line.replaceFirst(edit.pattern, edit.replacement) : line;
      lines.addAll(edited.lines().toList());
    }
    assertThat(checkLines(lines).listViolations(edit.promise))
        .anyMatch(violation -> violation.contains(edit.violation));
  }

  /** Returns the record with apostrophes for quotation marks, so that the edits need no escapes. */
  private static List<String> readLines() throws IOException {
    try (InputStream input =
        requireNonNull(FindingsTest.class.getResourceAsStream("/correct-record.jsonl"))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .replace('"', '\'')
          .lines()
          .toList();
    }
  }

  private static Findings checkLines(List<String> lines) {
    return Findings.checkRecord(
        lines.stream().map(line -> Line.parseJson(line.replace('\'', '"'))).toList());
  }
}
