# Prometheus got part of a span

**Who found it.** An independent test of the connectors, with Prometheus 2.42.

**How it showed.** In a stall, `min_over_time` gave 229, and later 117. A range past the retention lacked up to 64 s of kept records. Read classes hid a sensor that the query named. `max_over_time` missed peaks within a millisecond. An instant query of fast sensors was too large. The access log did not say what was selected.

**Cause.** Remote read cut its span at the frontier and at the retention, and marked the cut as stale. Functions pass over that mark, and Prometheus shows no header.

**Fix.** A query gets all that it needs, or is refused. One that needs only the latest sample starts from a picture, so an expired lookback does not refuse it. Read classes do not apply. The default wait grows by the sensors' lateness. The log gets a second line with the selectors.

**Not taken.** Cutting only plain selectors at the frontier. A subquery over an operator looks just like one.

**Tests.** `tests/system/test_dashboards.py`.

**Cost.** A panel that ends in the future, or starts before the retention, shows a warning and no line. Functions other than the greatest and the least still get one value for each millisecond, which is all that Prometheus can take.
