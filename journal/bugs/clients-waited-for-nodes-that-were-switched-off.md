# Every client waited for nodes that were switched off

## How it showed

An independent test of draining moved a cluster to new machines and switched the old ones off. Every command then took 0.8 s, and each clean restart of a gateway made frames `late`.

## The cause

A client with no catalogue asked only the file's first three nodes, and the rest after 750 ms. Machines that are off do not refuse.

## The fix

From 15 ms on, each survey also asks about ten more nodes, from the end of the file. A client whose first answer takes longer than that makes those connections in vain.

## The test

`Client.SoonAsksTheLastNodesIfTheFirstAreSilent`.

## What was tried, and what is left

An early sweep of all nodes was rejected: a thousand gateways that start together would each dial 300 nodes. In a cluster of over about 150 nodes, a directory that is in the middle of the file is still found only by the sweep.
