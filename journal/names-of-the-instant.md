# The names of the instant

## The problem

A picture's records never changed, but its text did. After two sensors swapped names, the same read said that the other substation
had seen a fault first. A new rate turned `stale` into `ok`. `verify` passed, since a digest has ids, and nothing was logged.

Reading the code for the same kind found one more: the columns of a CSV range came from every sensor in the catalogue, so registering
a sensor added columns to last year's answer.

So each change needs an instant, and no answer past that instant may have been given without it. The directory does not know what has
been answered. Only the groups do.

## Options

| | For | Against |
|---|---|---|
| The directory's clock plus a margin | One entry | Right only if the news reaches every reader within the margin. A paused directory changes answers. |
| The change is a note in the gateway's stream | Ordered with the records for free | A quiet or retired sensor has no gateway, and an archive no stream. The note would expire with the records. |
| The group's config stores the instant | A reader needs no second entry | A proposer of the last release drops fields that it does not know, so an upgrade could lose the instant. The config would grow with each change. |
| **The group hears of it, and then the directory logs the group's bound** | Uses only what groups already did | For a few milliseconds a reader must wait for the second entry. |

Only the last was built. A group's settings already carried the version of its sensors' last change, and every answer repeated it. A term's
bound is at least anything that was served before it. So once a committed config has the version, every answer past its bound has it too,
and the bound of *any* such config will do. A new directory writer can finish what the old one began. It is the argument by which a new group joins.

Both entries are old kinds of edit with a field more, so a client of the last release still reads the log, and shows the present names.

## What we got wrong first

- **The bound alone is too early.** An idle group's is 100 ms old, and a stalled one's may be minutes. A record taken before anyone asked for the
  change would have had the new name. The instant is now the later of the bound and the request. The request's time is capped by a
  replica's clock, so one wild clock cannot put a change off for a year.
- **Two groups fix their changes apart.** In a swap, the group that is behind could give a name to one sensor before the other had given it up.
  We first meant to fix all changes in one order, but then a dead group would stop reads of the living. Now only the taking of a name waits, for its release.
- **A new sensor has no instant.** It bears its first name back to the start, where an older sensor may have had it. The lower id wins.

A finished archive is stable for all time, so a change never takes effect in it, and only `--current-names` shows it.

A range uses the names of its end for all its rows. Naming each row by its own stamp was the other choice. But then one name in
a selection would mean two sensors, and a summary's window could have two names.

## The audit

The directory's log already held every change. It lacked only who and when, so those are now fields of an entry, and `audit` replays the log
and prints the differences. Nothing is kept in any process's catalogue for it, and it also lists what the last release changed, without the author.
The node writes in the name from the client's certificate, since the client's own word proves nothing.
