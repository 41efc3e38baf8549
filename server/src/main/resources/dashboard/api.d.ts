// The parts of the origin's JSON that the page reads.

export interface Spread {
  p50: number | null;
  p99: number | null;
  max: number | null;
}

export interface Member {
  name: string;
  region: string;
  zone: string;
  slice: string | null;
  release: string | null;
  state: string;
  version: number | null;
  lag: number | null;
  staleness_ms: number | null;
  log_staleness_ms: number | null;
  heard_ms: number | null;
  upstream: string | null;
  memory_bytes: number | null;
  memory_left_bytes: number | null;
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

export interface Totals {
  subscribers: number;
  states: Record<string, number>;
  reported_ms: Spread | null;
  least_memory_left_bytes: number | null;
}

export interface Group {
  name: string;
  totals: Totals;
}

export interface Table extends Group {
  verdict: string;
  unused: boolean;
  head: number;
  version: number;
}

export interface Versions {
  now: string;
  versions: {
    version: number;
    state: string;
    published: string;
    rows: number;
    row_bytes: number;
    rollback_of: number | null;
    note: string;
  }[];
}

export interface Fleet {
  verdict: string;
  problems: { text: string }[];
  origin: string;
  head: number;
  version: number;
  version_age_ms: number | null;
  limit_ms: number;
  totals: Totals;
  zones: Group[];
  slices: Group[];
  releases: Record<string, number>;
  first_expiry: { node: string; at: string } | null;
  rollout: Rollout | null;
  feeds: { name: string; lag_ms: number | null }[];
  origins: { name: string; state: string; leader: boolean }[];
  relays: Member[];
  subscribers: Member[];
  tables: Table[];
}

export interface Sample {
  at_ms: number;
  head: number;
  subscribers: number;
  live: number;
  reported_ms: Spread | null;
}

export interface Rows {
  version: number;
  position: number;
  rows: (Record<string, unknown> | null)[];
}

export interface HistoryEntry {
  time: number;
  version: number;
  op: string;
  writer: string | null;
  before: Record<string, unknown> | null;
  after: Record<string, unknown> | null;
}

export interface History {
  earliest: number;
  left_out: number;
  entries: HistoryEntry[];
}
