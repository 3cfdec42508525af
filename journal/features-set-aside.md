# Features that were set aside

CI refused the first 0.11.0, and the round that followed adds no features. Its own commits were lost, so its work came back as one, 5c378a9f. Its fixes, tests and gains in speed stay. The commit "Take the new features out of 0.11.0" removes these, and reverting it brings them back with their tests, pages and journal entries.

| Feature | What it was |
|---|---|
| `quality` | A report of the records expected, received, late, bad and unlocked, in the command, C++, Python, HTTP and the console. It added counts to each index, and `steps` to a summary's query. |
| `channels`, `--own-names` | A stored alias and description for a channel, kept as tags |
| `--follow-devices` | Reads that join `NAME~2` to `NAME`, and a notice that a sensor has a successor |

No release stored the indexes' counts or the channels' tags, so the formats are those of 0.10.0 again, and the golden bytes with them.

That work also sorted the manual into four folders. The released README and the packaged units link to the flat paths, so those stay.
