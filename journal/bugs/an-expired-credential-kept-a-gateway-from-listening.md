# An expired credential kept a gateway from listening

## How it showed

An independent reading of the code suspected it: a gateway that the nodes refuse keeps its frames, but one that restarts with an expired credential exits, and hears nothing until somebody renews it.

## The cause

The credential was checked locally before the gateway began to listen, and that error was fatal.

## The fix

A gateway that has had its dataset logs the error each second, listens, and tries the file again. One that has never run still exits, since that is more likely a mistake in its set-up.

## The test

`tests/system/test_gateway_credentials.py`. It uses a credential of the wrong role, which the same check refuses.
