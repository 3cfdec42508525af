# Captures swapped two merging units

Found by an independent test of Sampled Values and GOOSE.

## How it showed

Two units had one svID. The second file began with the other unit's frame, and each sensor got both units' samples.

## Cause

Files were joined by a rule that knew only the tags of C37.118. It also accepted any scales that could hold an empty file.

## Fix

`CapturedNames::match` compares the sender, APPID, destination, scales and rate. Two senders count as copies only if their values change, since two dead lines look alike.

## Cost

A device whose two ports are captured in different files becomes two sensors.

## Test

`test_substation_meaning.py`: `test_namesakes_keep_their_sensors_from_file_to_file`.
