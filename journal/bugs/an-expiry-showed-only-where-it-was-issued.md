# A gateway's expiring credential showed only on the machine that issued it

**Who found it.** A review of the fix that made `status` tell of expiries.

**How it showed.** `status` on any other machine said nothing.

**Cause.** It read only the list of issued credentials, which is a file beside the authority's key.

**Fix.** Each node warns of the writers that are connected to it with a credential that expires within 30 days. Noting expiries in the catalogue would have missed every credential that 0.7.0 issued, and those expire first.

**Tests.** `test_status_tells_of_an_expiry_on_any_machine`.

**Cost.** After a renewal the warning stays until that writer connects again.
