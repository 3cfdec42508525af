# C lacks the last batches of a side stream, which is closed and then forgotten while C hears of no term. Its frontier
# is past all that was forgotten, but its late frontier is not, so it must copy a base.
cluster shape=tiny
writer s kind=side
expect open s
writer x1 slot=11
expect open x1
finish x1
expect closed x1
writer x2 slot=12
expect open x2
finish x2
expect closed x2
writer x3 slot=13
expect open x3
finish x3
expect closed x3
writer x4 slot=14
expect open x4
finish x4
expect closed x4
writer x5 slot=15
expect open x5
finish x5
expect closed x5
writer x6 slot=16
expect open x6
finish x6
expect closed x6
writer x7 slot=17
expect open x7
finish x7
expect closed x7
writer x8 slot=18
expect open x8
finish x8
expect closed x8
writer x9 slot=19
expect open x9
finish x9
expect closed x9
writer x10 slot=20
expect open x10
finish x10
expect closed x10
writer x11 slot=21
expect open x11
finish x11
expect closed x11
writer x12 slot=22
expect open x12
finish x12
expect closed x12
writer x13 slot=23
expect open x13
finish x13
expect closed x13
writer x14 slot=24
expect open x14
finish x14
expect closed x14
writer x15 slot=25
expect open x15
finish x15
expect closed x15
writer x16 slot=26
expect open x16
finish x16
expect closed x16
writer w every=5ms
expect acked w 5
drop s C
drop * C Fetched
send s
expect acked s 1
run 300ms
drop * C Wedge
drop * C Install
drop * C Committed
finish s
expect closed s
run 80ms
writer y slot=40
expect open y
finish y
expect closed y
heal
run 500ms
expect whole C
