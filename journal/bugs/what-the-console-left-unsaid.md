# What the console left unsaid

| It showed as | Now | Cost, or what else was weighed |
|---|---|---|
| The step buttons passed over records of sensors that were in the picture but not ticked. | They stop at a record of any sensor in the picture. | With many unsynchronised sensors the steps are small. A search narrows them. |
| A PNG of one sensor did not name it. | Its heading does. | The legend on the page stays short. |
| A quiet dataset's timeline was labelled with its last record, but ended at the present. | The label gives both. | Ending the track at the last record would have left a followed window off it. |
| The header only counted a paused node among the warnings. | It names up to three nodes. | |
| Long names were cut to look alike. | They wrap. | Cutting the middle only moves the problem. |
| Errors gave instants as `@` and nanoseconds. | The page rewrites them. | The core, which makes those messages, cannot format a date, so the commands still print them. |
| A damaged link silently gave another view. | The page lists the parts that it did not use. | A value that was cut and is still sound cannot be told. |
| `now-5s` was refused. | It is read by the server's clock. | In a link it is read before the server has answered, so by the browser's. |
