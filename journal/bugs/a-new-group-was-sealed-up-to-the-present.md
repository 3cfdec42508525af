# A new group was sealed up to the present

## How it showed

An independent test of `rebalance --add-groups` had a lateness of 20 s, and a script that ran each second with readings 8 s old. If the dataset had any second class, 8 s of readings were `late`.

## The cause

With classes, a joining group was idle, and so sealed up to the present. A script that is ending moves its sensors at once, at the new group's seal.

## The fix

A group of the default class is never idle while it joins, so it joins as slowly as in a dataset with no classes. In other classes, an ending script leaves the move to a later run until the lateness has passed, as a running writer always did.

## The test

`EndingScript.LeavesItsSensorWhileTheNewGroupIsSealedWithinTheLateness`.

## What was tried, and what is left

Making no group idle would be simpler, but a class with a lateness of an hour would then take an hour to gain a group. So a sensor that is *registered* in such a new group still cannot have records from before the group was made.
