# An invalid path ended a node with a staged release

**Found by** an independent test of staged upgrades, before the release.

**How it showed.** A node ran without a UTF-8 locale, and had staged a release. Its operator set `member_file = "bänk.json"`. The staged process exited, as it should, and 10 s later the running node did too. `node stage /opt/nächste` ended it at once.

**Cause.** `NodeConfig.read` threw `InvalidPathException` for that path, and `InvalidDataException` for every other mistake. The node reads the file before it launches the staged process again, and expected only the second. It did not expect the first from the staged directory either.

**Fix.** `OptionReader` reports such a path as invalid data, and names its key. `Standby` logs it like any other failed launch.

**Test.** `StandbyTest`, and `namesTheCauseOfAnInvalidFile` in `NodeConfigTest`.
