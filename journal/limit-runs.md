# Runs at the sizes and durations that the manual allows

## The questions

One machine cannot answer these, because it holds neither the processes nor the data.

1. Does the brief's load pass through a fork when it comes from over 1,000 gateway processes, which share no connection and no verified certificate?
2. Does a rolling restart of all 31 replicas under that load pause the log or delay a bank?
3. Does a fork of ten minutes with 200 million accounts recover in the memory that the manual advises?
4. Do memory and local disk stay flat for 30 minutes at 300,000 transfers a second?
5. Does every feed become current after a fork at 300,000 a second?
6. Do ten faulty replicas gain nothing over release 0.4.0?
