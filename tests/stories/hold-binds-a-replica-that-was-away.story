# C hears of no term, but goes on hearing its peers' clocks.
cluster shape=tiny retention=400ms
writer w every=2ms
run 600ms
drop * C Wedge
drop * C Install
drop * C Committed
keep 200ms 100ms
expect keeps A
run 900ms
kill A B
allow * C Committed
start A B
heal
expect keeps C within=1000ms
expect whole C
