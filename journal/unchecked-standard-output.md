# Commands exited with 0 after their output had failed

**Found by** an independent test of the payment commands: `account statement > file` on a full disk left a truncated file and exited with 0. So did every list.

**Cause.** A `PrintWriter` swallows errors, and only the CSV and camt.053 paths called `checkError`.

**Fix.** `CommandRunner` checks standard output once, after any command. The exit code is 3, because 1 would claim a final rejection. It costs nothing.

**Test.** `ProcessEnvironmentTest.exitsAsUnavailableIfStandardOutputFails`.
