# An old release started itself without end

**Found by** an independent test of the operator's tools.

**How it showed.** A container has every release in one path. When the old image was started after an upgrade, it ran a growing chain of JVMs, and no node.

**Cause.** A release that finds a later one recorded as active starts the recorded directory. It checked only that the directory exists, and that was now its own.

**Fix.** It exits with 2 if the directory is its own. Release 0.4.0 keeps the bug, so the manual names it.

**Test.** `refusesToStartItselfInTheDirectoryOfALaterRelease` in the `StagedUpgradeTest` of `cli`.
