# Captures mixed or lost frames

| How it showed | Cause | Fix |
|---|---|---|
| Two PMUs at two ports of one host were one sensor | A flow with no configuration joined any of its host and IDCODE | TCP joins only its own port, and UDP another only if nothing shows a second device. A CFG-3 too is applied by port. |
| Such PMUs changed sensors from one file to the next | They were known by host alone | A tag has the port that each serves |
| Rotated parts out of order lost frames, with no note | Bytes below the first seen passed for repeats | A first pass finds such connections, and the second puts all their bytes in order |
| UDP data before a CFG-2 on TCP was refused | The flow had its own stream by then | Joins are decided from a survey of the whole capture |
| With each datagram twice, 30 good seconds were called wild | Copies counted as time that had passed | Copies are dropped first |

**Tests.** The `Pcap` tests of `c37_test.cpp`, and those of captures in `test_misread_files.py`.

**Cost.** Packets are taken apart twice, and a connection that is out of order is held in memory.

**Considered.** Reading the early bytes as a flow of their own. A change of scale between the parts would then go unseen.
