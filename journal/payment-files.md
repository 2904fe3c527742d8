# Payment files

## Problem

Banks hand over payments as CSV and ISO 20022 files. A misread file moves the wrong amount, and a
retried one can pay twice. The log's transfer has no currency, BIC or text identifier.

## Decisions

- **Currency.** Nothing in the log would stop "100 JPY" from moving 1.00 EUR, so the command checks each
  debit account first, against the genesis or an account proof.
- **`RJCT` needs a final receipt.** A saved rejection is not enough. In the fork that produced
  `verifier-ts/test/fork/reversal.json`, one branch rejected a transfer and the surviving one applied it.
- **Idempotency key.** A hash of the file would pay twice after any edit. `InstrId` alone is often a
  counter, so a later payment would be reported as settled without being made. The key covers the message type and the four identifiers, and `MsgId` if neither `TxId` nor
  `UETR` is present.
- **Only `CLRG` settles.** The first version paid every pacs.008. With the cover method, the payer sends a pacs.008 with `COVE` to the
  creditor's bank and a pacs.009 that moves the money, and a bank that submitted both paid twice: their keys differ by the message type. Treating the pacs.008
  as a duplicate by its UETR would depend on which file came first, and could debit the customer's account instead of the settlement account.
  `INDA` and `INGA` settle on the agents' own books, so paying them in the log is a second payment too. Skipping such a message would
  look like success, so the whole file is refused.
- **A UETR is sent once.** A sender that repeats a transaction often gives it a new `InstrId` or `TxId`, which made a new key and a second payment.
  Using the UETR alone as the key would report a changed transaction with the first one's outcome, or refuse the whole file for one row. So that
  transaction alone gets `AM05`. This also holds after a rejection: otherwise the second run of a file would pay the row that its first run
  refused. The cost is that a retry needs a new UETR. The rule at first read the journal as it was, so during an outage a standby
  accepted UETRs that the other host had paid. Such a row now stays `PDNG` and unsent until the journal is complete.
- **Prowide, one transaction at a time.** Its classes differ by version, and JAXB skips unknown
  elements, keeps the last of two equal ones and reads `1E3` as an amount. So JAXB runs strictly over a
  StAX reader that refuses a DOCTYPE, and that reader keeps the text of the fields. Prowide also writes
  the pacs.002. The cost is a 54 MB jar, in `cli` only.

## Trials

- 32 public Fedwire pacs.008.001.08 samples were read after their routing numbers were replaced by
  member BICs. Prowide's pacs.008 and pacs.009 test messages were refused, correctly: their `CtrlSum`
  is wrong.
- 67 CSV, 20 XML and 25 `node.toml` variants, as other programs save them, gave no crash and no silent
  misread. Semicolons and tabs need `--delimiter`. An empty `node.toml` parses, because each key has a default.

## 100,000 transfers

Four replicas and the command shared 32 cores with other work (load average 60 to 125). These are single
runs, from process start to the written results, with final receipts.

| Run | Time | Command CPU |
|---|---|---|
| CSV | 13.0 s | 25.5 s |
| pacs.008 | 16.5 s | 32.9 s |
| The same CSV again | stopped after 45 s, at 31,874 receipts | 23.8 s |

The worst gap was the retry. The first guess, the client's signatures and journal writes, was wrong:
its profile was idle. The replica's `SequenceBuffer` chained all of a gateway's entries in the open
segment, and walked the chain for each lookup, under the monitor that the log writer needs. Load tests
spread entries over 4,000 gateways and never showed it. Chaining by 256 consecutive numbers instead
took one lookup among 200,000 entries from 1,151, 1,067 and 1,064 µs of CPU to 30 (cold), 3.4 and 4.4 µs.
The retry has not been timed through the command since.

## The reference of a return

| Reference of a pacs.004 transaction | Result |
|---|---|
| The original UETR | Rejected. An intermediary sends both a payment and its return, so the rule for a repeated UETR would refuse the return. |
| Derived from `RtrId` | Rejected. A regenerated return would be paid again. |
| **Derived from the original UETR** | Chosen. A gateway returns a payment once, and the payee can compute the reference. The cost is that a second, partial return is refused. |
