# `publish` sent one PMU as another, and a relay as absent

**Who found it.** An independent test of the clients.

**How it showed.** `--sensors east` sent the values of `west`, a like device at east's former address, under a good STAT. A relay with the tag `idcode` had STAT 0x8000.

**Cause.** Sensors that were registered at one address were one PMU, even if the first had left by then. And that tag was taken to mean that a sensor's flags hold a STAT.

**Fix.** Two sensors stay apart if the first has left that address and they have different names. The flags of IEC 61850 are never a STAT.

**What the fix broke.** An independent test found that a renamed PMU that moved was parted from its own `NAME~2`. A numbered successor now stays with it.

**Tests.** `test_a_twin_at_a_pmus_former_address_is_another_pmu`, `test_a_relays_flags_are_no_stat`.

**Cost.** Such a twin now takes a free IDCODE, which moves those of later sensors that have no tag.
