# Losing every relay cost the leader, and stopped writes

**Found by** [the run of 5,000 hosts](../at-real-size.md#losing-every-relay). An independent test of stress showed it on one machine, with links of 200 kbit/s for each host.

**How it showed.** The origins called themselves sick in turn, the lead went round, and writes waited up to 44 s.

**Cause.** Admission filled the link to find its limit, and Raft called that sickness before any host was shed. Each table had its own floor of 16 hosts, let those in unpaced, and had its own allowance for catching up.

**Fix.** [Hosts give way to Raft's round trips](../shedding-before-sickness.md), down to one for each table, and a link is not blamed while they do.

**Test.** `LostRelaysStoriesTest`, `SheddingTest`, `OriginLoadTest`, `WindowTest`, `StrainTest`, and the script `losing-every-relay-stalls-writes`.

**Cost.** A pulse has two more optional fields. The rest is [in the design](../shedding-before-sickness.md#what-it-costs).
