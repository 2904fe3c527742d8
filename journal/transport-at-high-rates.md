# The transport at 300,000 transfers a second

## Problem

The first run of `growth.json` on 31 machines saved 214,000 a second, with three of eight cores idle. Links without random loss lost 3% to 4% of their packets in episodes,
windows shrank every three seconds, and parity was switched off. Even before that, the smoothed round trip was 15 to 30 ms above the minimum: votes waited in the device's queue behind the 30 copies of a batch.

The test machines pass each packet through a tunnel, whose queue holds 2,000 packets and gives no backpressure. A socket holds 185 packets, which is 185 ms of one origin's batches, and 6 ms of a link at full speed.
Their hosts withhold up to half of the processor time of four to six machines, in slices. So pauses are normal, and the controller took them for congestion.

## Changes

The figures are from `SimulatedLink`, in virtual time with one seed, and `HighRateTest` keeps the cases. A paused receiver keeps 185 packets.

| Change | Case | Before | After |
|---|---|---|---|
| Outcomes as runs | A proposal of 15,000 applied entries | 15,000 bytes, to 30 peers and repeated | 3 bytes |
| One pacer for all links, at 1.5 times the mean rate | 30 links behind 720 Mbit/s and a queue of 30 ms; a pause of 120 ms | Drops; votes wait over 5 ms at p90 | No drop; under 5 ms |
| The window starts at 4 MB/s, with bursts of 48 packets | A step to 3.6 MB/s at 300 ms; added p99 at 0.5% and 3% loss | 225 and 499 ms | 3 and 0 ms |
| Parity over 48 segments instead of 32 | Packets for 1.33 MB/s at 0.5% and 3% loss | 1,155 and 1,319 | 1,130 and 1,255 |
| A long burst of loss is not random loss | A pause of 100 ms every 2 s at 0.5% loss; the estimate | 3.1% | 0.6% |
| Repeated overflows shrink the window | Bulk data to a peer that runs 25 of each 100 ms, at 20 and 80 ms | Falls back to TCP twice; 56,000 and 14,000 retransmissions | Stays on UDP at 2.8 and 3.7 MB/s; 1,800 and 1,400 |
| Acknowledgements wait 44 ms unless urgent | Packets back while 6.85 MB/s arrive at 300 ms | 546 a second | 375 |

The third and fourth rows were measured together with the fifth. The second run on 31 machines had all but the sixth, and packed batches too. It had no collapse and no change of leader, and 25 of the 29 sampled machines dropped nothing at their device.

**The minimum round trip was wrong.** A connection read the clock once for each poll. A thread that lost its processor in a poll dated later packets too early, and minima of 0.1 and 5 ms appeared on paths of 20 ms.
Such a link showed a queue for up to a minute, so bulk data kept only its tenth. Each datagram now reads the clock.

## Processor time

The roofline is 120 ns a transfer, for encryption and copies. The peer threads took 1,950 ns, of which Java samples explain a quarter: hashing batches, AES-GCM and parity, in that order.
They still used 0.28 cores while sending a quarter of the packets, so most of the cost is waking three threads in a virtual machine. Now two threads poll every 2 ms while they are busy.
The mean on 31 machines fell from 0.55 to 0.45 cores at about 290,000 a second, in one run each on different hosts.

## Not kept

| Option | Reason |
|---|---|
| More sockets for each peer | Linux gives all datagrams of one address pair to one connected socket. Other ports need other firewall rules, and shared sockets let one faulty peer overflow them all. |
| Not counting the losses of a segment while others arrive | Three of the five cases that had fallen back to TCP still did, and 13 MB/s were sent for 5 delivered. The window was the cause. |
| Dropping queued batches for a peer that lags | Batches in order are its cheapest way to catch up. Without one, it fetches a whole block. Reasoned, not measured. |
| A timer that collects the rest of a batch in one wake-up | The fixed poll interval does that for votes too. |
| The leader's copy first | The pacer delays a copy by at most 13 ms at this rate. Not tried. |

Later acknowledgements raised the drops at an overloaded bottleneck above the limit of `CongestionTest`, to 8.6% against 8.3%. A sender that its window limits now adds a ping, which gave 8.4%,
and a window grows by 1.5 packets in a round trip with a queue instead of 2.

A peer that is paused for 75 ms at a time still receives only about 3 MB/s on each link.

## A second attempt at the cost

`GrowthBenchmark` gives one node the traffic of 30 peers on loopback, without decoding. It took 1,000 to 1,100 ns a transfer: 27% in the kernel, 18% in AES-GCM and 11% in parity. No other item reached a tenth.
The machine was shared and busy. The first five rows ran one after another, and the range is that of four samples of 4 s.

| Change, each on top of the last | ns a transfer | Kept |
|---|---|---|
| None | 1,089 to 1,126 | |
| Parity by Horner's rule, which C2 vectorizes | 1,077 to 1,085 | Yes. Its share of the profile halved. |
| AES-GCM from Corretto's provider | 1,094 to 1,130 | No. It took 35% less in a loop of its own, and as much as the JDK's here. |
| One receive buffer for each thread, and no call for an empty socket | 1,082 to 1,128 | Yes, because the next row needs slots of 64 KiB. |
| Receive offload (`UDP_GRO`) | 923 to 944 | Yes. It gains nothing on a device that joins no packets, such as the test machines' tunnel. |
| Packets of 1,500 bytes, and Horner's rule in the decoder; run beside the first row, which took 976 to 1,084 | 766 to 872 | Yes. Datagrams carry 1,422 bytes on average instead of 1,342. |

That is a fifth less, not the half that was the goal. In [whole runs](catching-up.md#a-catch-up-that-takes-only-spare-bandwidth) it was a tenth. `peak.json` on one machine was not run again. The packet length follows TCP's segment size, which tunnels already lower, so it needs no search for the MTU and no second state of the path.

| Not built | Calculated gain at 300,000 a second |
|---|---|
| Less parity | At 0.2% of loss, parity is 3% to 6% of the bytes. The rest of the 12% are repeats of the control lane. |
| Certificates of finality in every fourth status only | 1.3% of the bytes |
| Shorter digests in acknowledgements | 1.6% of the bytes, and a faulty origin could make two batches collide |
| A shorter entry | None. 96 of its 106 bytes are the signature, the id and the reference. |
| One set of symbols for all links of a broadcast; no copy of a received record | 2.5% of the time each |
