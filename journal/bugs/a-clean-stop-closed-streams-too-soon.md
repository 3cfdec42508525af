# A clean stop closed streams that a kill would have left open

## How it showed

Independent tests of the gateway showed it twice. A program that called `finish` with 20 effects waiting for a cause, and started again at once, had all 20 `late`, though a kill saved them.
And a gateway that reopened itself, to let go of a device that had moved, made its other devices' frames `late`.

## The cause

A stream was closed once the spool was, whatever waited for it. With no stream, the group's clock or its other writers sealed on.

## The fix

A stream is left open, as by a kill, if on-time records still wait for it, or if the command is about to reopen and still has a sensor there. A gateway that is reopening also seals no further. If no run follows such a stop, reads of those groups wait for the grace.

## The test

`CleanStop.LeavesTheFrontierWaitingForAnEffectInItsSpool` and `GatewayWithASuccessor`.
