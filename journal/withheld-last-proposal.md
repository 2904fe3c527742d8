# A withheld proposal removed the next honest leader

**Found by** a [simulator test of a suspected stall](suspected-stalls.md). After two faulty leaders in a row, the next honest one was timed out too, and a commit took 6.5 to 7.0 s where the bound is 6 s.

**Cause.** A replica fetched a withheld proposal only while its view lasted. A faulty leader's last block was certified as the view ended, and became the next leader's parent.
Two honest voters then requested it as a stored block, from one signer each. One asked a faulty seat, and the request's timeout of 7Δ is longer than the leader's deadline of 5Δ.

**Fix.** The proposals of the previous view are fetched too, from three more voters every 40 ms. The commit now takes 3.9 to 4.0 s for all 16 rotations that were tried.

**Options.** Repeating every slow block request would still meet two faulty signers too often at 31 seats, and would add traffic on congested links.

**Cost.** A proposal that is missing at a change of view can be fetched although no later block extends it.

**Test.** `LaggingVoterTest.commitsWithinTheBoundAfterTwoSuchLeaders`. It was shown and checked only in simulated time.
