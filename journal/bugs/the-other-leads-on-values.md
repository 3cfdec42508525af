# Three leads on values that changed nothing

They came from independent tests of devices and answers.

| Lead | What we found |
|---|---|
| A PMU's mask of valid digital inputs is ignored. | It is. Every bit is stored as it was sent. Leaving out the masked bits would change the channels, and so split the sensors of every such PMU at an upgrade. |
| `phasor` ignores a COMTRADE channel's skew. | It does, as the rules of imports say. Turning a lone channel's phasor would be easy, but `phasor(Ia + Ib)` and `mean(Va * Ia)` would then disagree with it. |
| A mean of 64-bit integers is off in its last place. | A mean is a `float64`. The least and the greatest are exact. |
