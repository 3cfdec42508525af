# A published frame meant something else to its client

## How it showed

Two PMUs had the factory IDCODE 1. Once the first was retired, the second was published under its IDCODE. A 50 Hz table with the headings `VA.mag [kV]` and
`frequency [Hz]` came out with no phasor, with FREQ as NaN under a good STAT, and as 60 Hz. Reading the rest against the standard found more of the same kind:

- A PMU that changed its channels went on as `NAME~2`, and a connected client saw it absent for ever.
- A missing cell was NaN under a good STAT. So was a retired switch's last state good for ever, and an old frequency of a sensor with no rate.
- `IA.re` and `IA.im` with no unit were sent as a voltage, in volts.
- Names that differ after 16 bytes looked alike, angles could be outside -π to π, CFGCNT was always 0, and CFG-3 placed every PMU at 0°, 0°.

## Identities

The IDCODEs were dealt among the sensors that one client had selected. Now they follow from the whole catalogue, by the labels that each sensor was registered with. That only grows, so nothing has to be stored.

| Option | Why not |
|---|---|
| Store the IDCODE in the catalogue | `publish` has a reader's role, and archives are final. |
| Refuse every repeated IDCODE | Factory settings make it the usual case, and the right answer needs no operator. |
| Count spare IDCODEs up from the sensor's id, as before | It takes the small numbers that later devices have. |
| Keep every tag that a sensor ever had for it | The catalogue does not order a registration against a change of tag, so a contested number has no first owner. A changed tag is the operator's word, and a clash among the selected is refused. |

## Changes

Sensors with one station, id, device and gateway are one PMU. Giving the successor a spare IDCODE would have been simpler and no lie, but the estimator would lose the station for good.

| Way to tell a client | Verdict |
|---|---|
| Close the connection | It loses every PMU's frames. |
| Keep the old layout until the client asks | A client that holds frames from the fall of bit 10, as our gateway does, would read old frames by the new configuration. |
| Bit 10 for a minute | The PMU is absent for that minute, since the change has happened. |
| Bit 10 for two frames, then the configuration, then the new layout | Chosen. The order is the standard's. |

Unrelated new sensors do not join a connection: a client that has a fixed layout keeps it unless one of its own PMUs changes.

## What is not known

FNOM is taken from the sensor's frequencies if nothing states it, and is refused if they do not show it. The first version read them only at the frontier, and so refused a sensor that had been written a moment before. It now waits for the present.

A sensor with no `rocof` has NaN for DFREQ in each frame. Marking it absent would tell clients to drop every good phasor of such a sensor, and zero would be a false value, so STAT stays good.

## Cost

One missing analog marks its whole PMU absent, since STAT has no finer word. A pair with no unit needs `--unit` to be a phasor. PMUs that had spare IDCODEs get others, once.
A live `publish` asks the directory for news four times a second.
