// The parts of the origin's JSON that the page reads.

export interface Spread {
  p50: number | null;
  p99: number | null;
  max: number | null;
}

export interface Member {
  name: string;
  zone: string;
  release: string | null;
  state: string;
  version: number | null;
  lag: number | null;
  staleness_ms: number | null;
  log_staleness_ms: number | null;
  upstream: string | null;
  reason: string;
  problems: string[];
}

export interface Rollout {
  version: number;
  state: string;
  share: number;
  subscribers: number;
  downloaded: number;
  serving: number;
  queued: number[];
  note: string;
}

export interface Fleet {
  verdict: string;
  problems: { text: string }[];
  origin: string;
  head: number;
  version: number;
  version_age_ms: number | null;
  limit_ms: number;
  totals: { subscribers: number; states: Record<string, number>; reported_ms: Spread | null };
  releases: Record<string, number>;
  first_expiry: { node: string; at: string } | null;
  rollout: Rollout | null;
  feeds: { name: string; lag_ms: number | null }[];
  origins: { name: string; state: string; leader: boolean }[];
  relays: Member[];
  subscribers: Member[];
  tables: { name: string; verdict: string; unused: boolean; totals: Fleet["totals"] }[];
}

export interface Sample {
  at_ms: number;
  subscribers: number;
  live: number;
  reported_ms: Spread | null;
}

export interface Rows {
  version: number;
  position: number;
  rows: (Record<string, unknown> | null)[];
}
