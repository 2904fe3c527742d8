# Feeds that catch up after a fork

**Problem.** On 31 machines, ten feeds were still behind 73 s after the heal of `growth-fork`, and 16 were behind 124 s after that of `peak-fork-long`. While the backlog drained, each feed got one batch in 500 ms, although four of eight cores were idle.
