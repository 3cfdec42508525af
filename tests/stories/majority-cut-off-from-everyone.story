# A and B are a majority, and hear no writer. Sealing on would make all its records late.
cluster
writer w every=1ms grace=500ms
expect acked w 100
drop w A
drop w B
drop C *
drop * C
deny new-term for=3000ms
heal
deny new-term for=1000ms
expect acked w 2000
