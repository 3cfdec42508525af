# A later rename refused a past read

**How it showed.** A read of `bay-1` and `bay-2` was answered while no sensor had the second name. Once another was renamed so, the same read was `not_found`, and its sound bundle failed `verify`.

**Who found it.** A tester.

**Cause.** The hint to use `--current-names` was given as an error, by today's catalogue, even if another name matched.

**Fix.** Later names only reword a read that matches nothing. Refusing every unknown name would also have been steady, but would have refused earlier bundles.
One case of an older test demanded the refusal, and now names no sensor that matches.

**Test.** `test_a_name_that_is_given_later_refuses_no_read_that_was_answered`.

**Cost.** Beside a name that matches, one that is newer than the instant is passed over, as any unknown name is. A command still gives the hint, on standard error.
