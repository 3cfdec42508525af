# A reopened stream forgot what its side stream carried

**Found by** `sim --lost-site --seed 70`, once rests had changed its timing. The lost site had no part in the cause.

A gateway logged 40 late records on its side stream. Before those were delivered, its main stream closed and opened again, and it loaded its sensors' tails anew. The tails lacked those keys, so the door took them for skipped, and thus new. A retry with other values was then logged as `late` with no look-up, where it should have been a `conflict`.

**Fix.** Once tails are loaded, no record as old as what the side stream has logged counts as new. Such a record is looked up, and a look-up waits for the side stream. The rule also applies to a standby that takes over. Only that seed tests it.

Our first fix looked only at the opening, and so missed what is logged while the tails load. The price of the present one is that a new sensor in the middle of a backlog may send the rest of it through look-ups.

Making the tails wait for the side stream would be exact, but a long backlog would then hold the live records.
