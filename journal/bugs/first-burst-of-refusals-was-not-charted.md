# Grafana showed 0 for the first burst of refused writes

**Found by:** An independent test with other people's tools.

**How it showed:** After 50 refusals the panel showed 0.

**Cause:** The series began at 50, and Prometheus counts only a rise between samples.

**Fix:** Every code's series exists at 0 from the start.

**Test:** `WriteMetricsTest`.

**Cost:** About 40 more series for each table on an origin.
