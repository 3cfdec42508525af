# A capture missed a change before its first frame

**How it showed.** [A change as the gateway connected](a-change-as-the-gateway-connected.md) also misread a capture of that connection.
Its frames had the old scale, with no note, even if a later configuration in the capture showed the change.

**Who found it.** A tester suspected it, and a reading of the code confirmed it.

**Cause.** The decoder reports a change that no frame showed, but only the gateway listened. And each connection was read alone, so a bit that fell between two was not seen.

**Fix.** If a device answers a request with such a change, the changed PMU's frames since its last answer are left out. A connection whose first frame
ends another's announcement, under the configuration from before, is read only by one that comes later.

**Tests.** `C37.AChangeBeforeTheFirstFrame*`, `C37.AnUnannouncedChange*` and `Pcap.AChangeMayFallBetween*`.

**Cost.** Some of the frames that are left out may have been read rightly.

**What cannot be fixed.** With neither a later configuration nor an earlier announcement, nothing in the capture shows the change. With no request,
a configuration that is sent just as the device changes looks like one that is sent later. Those frames are kept, and a note gives their span.

A second tester found that frames of version 1 were still misread. Their bit may rise at the change, so one that is up from the first frame announces nothing: `C37.ABitOfVersionOne*`.
