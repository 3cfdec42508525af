# A long pause adds nothing to a replica's ages, so C lets go of a span that A and B still have.
cluster retention=5000ms
writer w every=50ms
run 500ms
pause A
run 2100ms
resume A
expect whole A
pause B
run 2100ms
resume B
expect expired C ago=4300ms
deny expired A ago=6000ms for=10ms
keep 5900ms 5400ms
expect keeps A
expect keeps C
expect whole C
