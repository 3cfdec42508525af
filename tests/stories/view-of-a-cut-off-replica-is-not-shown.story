# C hears B a little longer than A, and so adopts a view of B and C, which nobody else hears of.
cluster
expect members ABC
drop C *
drop A C
run 400ms
drop B C
expect members AB
expect shows-members AB
