# Deriving channels

**The problem.** An RMS value took a program, and each program had its own idea of a gap.

| Question | Options | Choice |
|---|---|---|
| The parser | Evaluators such as muParser and ExprTk work on numbers with no state. Here each call of `rms` needs a window for each sensor, and values have types, units and a missing state. Neither was built. | 150 lines of precedence climbing, with a fuzzer. |
| Where it runs | Nodes could skip the transfer, but know no names or scales, and a sensor's cycle may span two groups. | In the reader. |
| A cycle's sum | A running sum costs one step a sample, but its last bits depend on where the read began, so a bundle would not verify against a picture. | The whole sum for each sample. |
| A cycle of 16.67 samples | Rounding the window leaves a ripple of per cents. | The outer two pairs of weights cancel the first and second harmonics. A sine with an offset is then right to 1e-9. |
| Old conditions | `i*2 > 5` may be a glob or a product. | It is a glob if that matches a channel. |

On a real merging unit's capture, whose RMS values over the whole file are 507.320 A and 400.400 kV, the means of the cycles' RMS values are 507.333 A and 400.413 kV. The file is not a whole number of cycles.

**Cost.** A summary or a condition with an expression reads every record, where a plain one reads the blocks' indexes.
