# Where the time goes

The main job is a picture of the whole fleet on 300 machines: `scenarios/many-machines-fleet.toml`, run by `benchmarks/many_machines.py`.

## The questions that only 300 machines can answer

On one machine a slow host is whatever we inject, and a picture waits for the slowest of ten groups, not of a hundred.

**First sitting.** Where does the time go in 75510452, beside the floor and 0.10.0? What is each of these worth at that size: the majority frontier, having no standbys, and asking a collector's twin sooner?

**Second sitting.** The first showed that chains of causes hold the last seal. What do dialling ahead, and sending likely causes unasked, gain, also when the tunnels are cold? Does a dead rack refuse any read?
