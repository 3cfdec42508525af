# A new sensor's record was late after the directory's outage

**Who found it.** An independent test of outages. [Two earlier looks](a-new-sensors-record-was-late.md) had given up on it.

**How it showed.** A script gave a new sensor's record, on time, while the directory was down. It was `late`, even if the group had been down too and no picture could have been read.

**Cause.** The record waits in the caller, for the sensor's id. The script's own stream sealed past it.

**What cannot be done.** Suppose that the group works, and a reader asks for the record's instant. Readers go on while the directory is down, so it gets a picture, which cannot have a sensor with no id. That picture is final (P3), so the record is late (P7). The earlier fix chose the record, and stopped every picture.

**Fix.** While a script's caller waits for the directory, the script's seals stay where they were, until a reader waits for a later instant. A group that was out itself keeps its readers waiting for 2 s more at most, since it may share the directory's nodes. If the wait passes 20 ms, the script keeps a stream in one group of the class, and asks for the sensor to be placed there. So the record is late only if a picture was wanted without it.

**Cost.** The first read after such a record takes one more round trip. With no reader, `latest` and the lag in `status` stand still for as long as the script waits. After an outage of both, pictures wait for the registration.

**Tests.** The three tests of new sensors in `test_callers_in_outages.py`. One shows that no picture stops.

**What is left.** A device that is new to the `gateway` command gets no such hold, since it could last for the whole outage and keep `latest` from all other devices.
