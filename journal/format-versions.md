# Which formats have a new version

The changelog said that version 0.1.0 cannot open a new data directory. In an upgrade test its `log verify` and `backup verify` opened one and called it valid, because `FORMAT` still said 1.
After the next fork that directory has record types that 0.1.0 does not know.

| Format | Version | Why |
|---|---|---|
| Data directory and backup | 2 | Compact blocks, sequence files and object references. Segments and snapshots keep their version byte, so a start rewrites one line and no history. |
| Incident bundle | 2 | Content-only blocks, new outcomes and the end path. Writing 1 whenever the content allows it would need a pass over the blocks first, for an auditor who should upgrade anyway. |
| Signer state, client journal, peer protocol | 2 | They had it already. |
| Headers, certificates, documents, state chunks | 1 | Gateways of 0.1.0 decode them, and a state must keep its root. A flag, a code or a trailing field marks each addition. |

## Upgrade runs

Seven replica processes of `f7d76ed` ran with 14 gateways of `f7d76ed`, which submitted and read feeds throughout. The checker is that of [the third check](promise-check.md#the-third-check).

| Schedule | At `eee0d852` |
|---|---|
| A fork, three segments moved to an archive directory, the upgrade, a restore of one replica from an old backup, a readmission, a second fork | 3,202 transfers, no violation |
| The upgrade between the decision and the end of the replay, then a second fork | 2,894, no violation |
| The upgrade during a conflict, then a second fork | 2,986, no violation |

The first schedule failed once with missing blocks. The checker's export had opened the data directory without its archive. No run upgraded into an object store.

## Fixtures

`FormatFixtureGenerator` drops the answers to the backfill, or the content-only blocks of so small a fork would be whole at once. The documents of version 2 come from the commands, on a chain of four banks.
A feed's cursor, the order and event tables, sequence files and object references have no fixture.
