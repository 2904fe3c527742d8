# Release 0.4.0 misread the data of version 5

**Found by** an independent test of the operator's tools.

**How it showed.** After the switch, 0.4.0's `log verify` called a node's state invalid, and its `incident export` wrote an invalid bundle without an error. A node that had lost its signer directory, and with it `active.json`, let 0.4.0 open that data.

**Cause.** Version 5 kept the directory version 4 in `FORMAT`, which is the only marker in the data that 0.4.0 checks.

**Fix.** A replica of this release raises it to 5 before its first write. Release 0.4.0 then refuses the directory, and its backups. Its `node start` reads `active.json` first and opens no data, so it still starts the new release.

Earlier releases raised the version at every writable open. Here that would lock a node of 0.4.0 out after `node init`, `node rejoin` or a restore with the new commands, and the manual's remedy for a link that was moved too early would fail. So those write version 4, and a backup or a restore keeps its source's version.

**Cost.** Between the switch and the move of the link, 0.4.0's `backup` and `node rejoin` fail too.

**Tests.** `FileChainStoreTest.reachesFormatVersion5OnlyUnderAReplica`. `scripts/test-upgrade` checks the old release's refusal, and a restart through the old release.

## A changed digit in `active.json`

That file has no checksum, and cannot get one, because 0.4.0 must parse it. Damage that leaves valid JSON has these effects, by the code:

| Changed | Effect |
|---|---|
| The name or the directory | The node starts, and rewrites the file. |
| The version, to a lower one | The new release starts with its stored approval, or once it reaches the seats. Release 0.4.0 could open the data, which `FORMAT` now prevents. |
| The version, to a higher one | The node exits with 2, as if the later release had been replaced in its directory. The message now names the file and the remedy. |

The last row cannot be repaired automatically: a node that has really switched looks the same, and must not sign under the old version again.
