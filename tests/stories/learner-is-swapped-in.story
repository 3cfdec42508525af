# A member of a two-member epoch stalls just as the evicted replica comes back.
cluster
writer w every=1ms
expect acked w 5
pause C
expect members AB
run 20ms
resume C
pause B
expect members AC
expect stable
