# C holds every batch, but stops before it adopts the view that readmits B. No further batch comes
# to show it trailing, and that view can never be in force.
cluster
writer w
expect open w
pause B
send w
expect members AC
drop w A Append
drop w B Append
drop C * Fetched
send w
run 150ms
pause C
resume B
run 100ms
heal
expect acked w 2
