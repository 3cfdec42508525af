# Where every sync is slow and uneven, trailing by 3 ms is ordinary. A stall is still noticed.
cluster
disk A 6ms B 6ms C 6ms
writer w every=1ms
expect acked w 2000
expect members ABC
deny members AB
deny members AC
deny members BC
pause C
expect members AB within=50ms
