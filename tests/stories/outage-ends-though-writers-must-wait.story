# A stops, alone with the latest of v. B has more of w than C, and C must get those before any epoch
# can be in force. The group is out for so long that its replicas let the writers wait (D11).
cluster
writer v slot=1 every=1ms
writer w slot=2 every=1ms
expect acked v 5
expect acked w 5
drop A B Fetched
drop A C Fetched
drop v B
drop v C
run 4ms
drop B C Fetched
drop w C
kill A
run 400ms
allow B C Fetched
allow v B
allow v C
allow w C
expect stable within=250ms
