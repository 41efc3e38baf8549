// Tables and their views: which file, which state, and what time.
#include <errno.h>
#include <inttypes.h>
#include <limits.h>
#include <stdio.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#include "internal.h"

static const int64_t MILLION = 1000000, BILLION = 1000000000;
// How long the views of a file last after another has taken its place.
static const int64_t LINGER_NANOS = 10000000000;
// How often a table makes sure that its file has not been deleted, and another made in its place.
static const int64_t CHECK_NANOS = 1000000000;
static const int64_t LEAST_PAUSE_MS = 1000, LONGEST_PAUSE_MS = INT64_C(365) * 24 * 3600 * 1000;
static const int64_t MOST_SKEW_SECONDS = 60;
static const uint64_t UNSTATED = UINT64_MAX;

static pthread_mutex_t tables_lock = PTHREAD_MUTEX_INITIALIZER;

static void lock_all(void) {
  pthread_mutex_lock(&tables_lock);
  pthread_mutex_lock(&tdm_mappings_lock);
}

static void unlock_all(void) {
  pthread_mutex_unlock(&tdm_mappings_lock);
  pthread_mutex_unlock(&tables_lock);
}

// A child must not inherit a lock from a thread that it lacks.
__attribute__((constructor)) static void guard_forks(void) { pthread_atfork(lock_all, unlock_all, unlock_all); }

const char *tidemark_message(tidemark_status status) {
  switch (status) {
    case TIDEMARK_OK:
      return "no error";
    case TIDEMARK_NOT_READY:
      return "no agent has shared this table in this folder";
    case TIDEMARK_NOT_HELD:
      return "the key is outside the slice that this host holds";
    case TIDEMARK_EXPIRED:
      return "the view is closed, or was held too long";
    case TIDEMARK_DIVERGED:
      return "the table's memory is damaged; it awaits repair";
    case TIDEMARK_INCOMPATIBLE:
      return "the file is not a shared table of layout 1 from this boot";
    case TIDEMARK_INVALID:
      return "a malformed table name, a repeated tag name, a shard out of range or a row that does not exist";
    case TIDEMARK_SYSTEM:
      return "a system call failed";
  }
  return "an unknown status";
}

static int64_t nanos(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * BILLION + now.tv_nsec;
}

static int64_t boot_nanos(const tidemark_table *table) { return nanos(CLOCK_BOOTTIME) - table->boot_offset_nanos; }

static tidemark_status read_boot_offset(int64_t *offset) {
  FILE *in = fopen("/proc/self/timens_offsets", "re");
  if (!in) return errno == ENOENT ? TIDEMARK_OK : TIDEMARK_SYSTEM;
  char clock[16];
  int64_t seconds, rest;
  while (fscanf(in, "%15s %" SCNd64 " %" SCNd64, clock, &seconds, &rest) == 3) {
    if (!strcmp(clock, "boottime")) *offset = seconds * BILLION + rest;
  }
  fclose(in);
  return TIDEMARK_OK;
}

static void let_go(mapping *_Atomic *file) {
  if (*file) tdm_close(*file);
  tdm_release(*file);
  *file = NULL;
}

static bool may_be_superseded(const mapping *file) { return !file || u8(file->base + AT_SUPERSEDED) || file->closed; }

static uint64_t newest_step(const mapping *file) { return unscramble(acquire64(file->base + AT_STEP)); }

// Gives UNSTATED for a word that fails its check.
static uint64_t header_word(const mapping *file, size_t at) {
  uint64_t word = unscramble(acquire64(file->base + at));
  return word >> CHECKED_BITS ? UNSTATED : word;
}

static bool copy_newest_state(const mapping *file, uint64_t state[STATE_WORDS]) {
  uint64_t step = newest_step(file), tried;
  do {
    uint64_t check = STATE_WORDS - 1;
    for (size_t i = 0; i < STATE_WORDS; i++) state[i] = u64(file->base + AT_STATES + step % 64 * 128 + 8 * i);
    for (size_t i = 0; i < STATE_WORDS - 1; i++) check = mix(check, state[i]);
    atomic_thread_fence(memory_order_acquire);
    if (state[STEP] == step && state[STATE_WORDS - 1] == check) return true;
    tried = step;
    step = newest_step(file);
  } while (step != tried);
  return false;
}

// An earlier state is taken only once it has proved to be the head, as after an adoption.
static bool would_go_back(const tidemark_table *table, const mapping *next) {
  const uint64_t *from = table->reached;
  uint64_t to[STATE_WORDS];
  if (!from[STEP]) return false;
  if (!copy_newest_state(next, to)) return true;
  uint64_t highest = header_word(next, AT_HIGHEST);
  bool same_log = highest != UNSTATED && header_word(next, AT_LOG) == table->reached_log;
  // A version that the writer knows of will come, or else its rollback, which has a higher number.
  if (same_log && to[VERSION] < from[VERSION] && from[VERSION] <= highest) return true;
  bool proved = (int64_t)to[FRESH_NANOS] > table->declined_nanos;
  return (to[POSITION] < from[POSITION] || to[VERSION] < from[VERSION]) && !proved;
}

static uint64_t log_fresh_millis(const mapping *file) {
  uint64_t millis = header_word(file, AT_LOG_FRESH);
  return millis == UNSTATED ? 0 : millis;
}

// Whether it has another log, which was the head later.
static bool succeeds(const tidemark_table *table, const mapping *next) {
  uint64_t log = header_word(next, AT_LOG);
  bool other = log != UNSTATED && table->reached_log != UNSTATED && log != table->reached_log;
  return other && log_fresh_millis(next) > table->reached_log_millis;
}

static void forget_if_dropped(tidemark_table *table, const mapping *next) {
  uint64_t drops = header_word(next, AT_DROPS);
  if (drops == UNSTATED) drops = 0;
  if (drops > table->drops || succeeds(table, next)) {
    let_go(&table->current);
    table->reached[STEP] = 0;
  }
  table->drops = drops;
}

// Whether no file will come to this path: the agent does not list it, or a mount has kept a deleted folder.
static bool is_ruled_out(const char *path) {
  const char *name = strrchr(path, '/') + 1;
  char other[PATH_MAX], listed[80];
  struct stat folder;
  snprintf(other, sizeof other, "%.*s", (int)(name - path), path);
  if (!stat(other, &folder) && !folder.st_nlink) return true;
  snprintf(other, sizeof other, "%.*stables", (int)(name - path), path);
  FILE *in = fopen(other, "re");
  if (!in) return false;
  bool found = false;
  while (!found && fscanf(in, "%79s", listed) == 1) found = !strcmp(listed, name);
  fclose(in);
  return !found;
}

// Moves the table to the file that is at its path now. Needs its lock.
static tidemark_status follow(tidemark_table *table) {
  if (table->detached) return TIDEMARK_NOT_READY;
  if (table->current && tdm_is_at(table->current, table->path)) return TIDEMARK_OK;
  mapping *next = NULL;
  tidemark_status status = tdm_map(table->path, &next);
  bool gone = status == TIDEMARK_NOT_READY && table->current && is_ruled_out(table->path);
  if (status && !gone && !may_be_superseded(table->current)) return TIDEMARK_OK;
  if (status && status != TIDEMARK_NOT_READY) return status;
  if (table->current && !copy_newest_state(table->current, table->reached)) table->reached[STEP] = 0;
  if (table->current) table->reached_log = header_word(table->current, AT_LOG);
  if (table->current) table->reached_log_millis = log_fresh_millis(table->current);
  if (next) forget_if_dropped(table, next);
  if (next && would_go_back(table, next)) {
    tdm_release(next);
    if (table->declined_nanos == INT64_MAX) table->declined_nanos = boot_nanos(table);
    return table->current ? TIDEMARK_OK : TIDEMARK_NOT_READY;
  }
  table->declined_nanos = next ? INT64_MAX : (int64_t)table->reached[FRESH_NANOS];
  // A writer removes a file when it needs the memory.
  if (!next) let_go(&table->current);
  let_go(&table->former);
  table->former = table->current;
  table->former_until_nanos = nanos(CLOCK_MONOTONIC_COARSE) + LINGER_NANOS;
  table->current = next;
  return status;
}

static void release_table(tidemark_table *table) {
  if (--table->holders) return;
  free(table->path);
  free(table);
}

static bool is_table_name(const char *name) {
  size_t size = strspn(name, "abcdefghijklmnopqrstuvwxyz0123456789_-");
  return name[0] >= 'a' && !name[size] && size <= 63;
}

static char *absolute_path(const char *folder, const char *name) {
  char *start = folder[0] == '/' ? strdup("") : getcwd(NULL, 0), *path;
  if (!start || asprintf(&path, "%s/%s/%s.table", start, folder, name) < 0) path = NULL;
  free(start);
  return path;
}

tidemark_status tidemark_attach(const char *folder, const char *name, tidemark_table **out) {
  *out = NULL;
  if (!folder || !name || !is_table_name(name)) return TIDEMARK_INVALID;
  tidemark_table *table = malloc(sizeof *table);
  char *path = absolute_path(folder, name);
  if (!table || !path) {
    free(path);
    free(table);
    return TIDEMARK_SYSTEM;
  }
  *table = (tidemark_table){.path = path, .time_log = UNSTATED, .declined_nanos = INT64_MAX, .holders = 1};
  tidemark_status status = read_boot_offset(&table->boot_offset_nanos);
  if (!status) status = follow(table);
  if (status && status != TIDEMARK_NOT_READY) {
    release_table(table);
    return status;
  }
  *out = table;
  return TIDEMARK_OK;
}

void tidemark_detach(tidemark_table *table) {
  if (!table) return;
  pthread_mutex_lock(&tables_lock);
  table->detached = true;
  let_go(&table->current);
  let_go(&table->former);
  pthread_mutex_unlock(&tables_lock);
  release_table(table);
}

tidemark_view *tidemark_view_new(tidemark_table *table) {
  static _Atomic uint64_t views;
  tidemark_view *view = calloc(1, sizeof *view);
  if (!view) return NULL;
  view->table = table;
  // Far from every other view's, so that none takes another's row for its own.
  view->opening = ++views * K;
  table->holders++;
  return view;
}

void tidemark_view_free(tidemark_view *view) {
  if (!view) return;
  tdm_release(view->file);
  release_table(view->table);
  free(view->tags.data);
  free(view->text.data);
  free(view->entries.data);
  free(view->keys.data);
  free(view);
}

static bool must_look_at_path(const tidemark_table *table, const mapping *current) {
  return !current || (may_be_superseded(current) && table->declined_nanos == INT64_MAX) ||
         nanos(CLOCK_MONOTONIC_COARSE) > table->check_at_nanos;
}

static tidemark_status take_current_file(tidemark_view *view) {
  tidemark_table *table = view->table;
  tidemark_status status = TIDEMARK_OK;
  pthread_mutex_lock(&tables_lock);
  if (must_look_at_path(table, table->current)) {
    int64_t now = nanos(CLOCK_MONOTONIC_COARSE);
    table->check_at_nanos = now + CHECK_NANOS;
    if (now > table->former_until_nanos) let_go(&table->former);
    status = follow(table);
  }
  if (!status) {
    table->current->holders++;
    tdm_release(view->file);
    view->file = table->current;
  }
  pthread_mutex_unlock(&tables_lock);
  return status;
}

tidemark_status tidemark_view_open(tidemark_view *view) {
  view->opening++;
  view->time = -1;
  do {
    if (view->file != view->table->current || must_look_at_path(view->table, view->file)) {
      view->open = false;
      tidemark_status status = take_current_file(view);
      if (status) return status;
    }
    if (view->open && view->state[STEP] == newest_step(view->file)) return TIDEMARK_OK;
    view->open = copy_newest_state(view->file, view->state);
  } while (view->file->closed && !view->open);
  return view->open ? TIDEMARK_OK : TIDEMARK_DIVERGED;
}

// An expired view explains whatever else went wrong.
tidemark_status tdm_failure(tidemark_view *view) {
  if (view->out_of_memory) {
    view->out_of_memory = false;
    errno = ENOMEM;
    return TIDEMARK_SYSTEM;
  }
  bool emptied = view->emptied;
  view->emptied = false;
  if (!is_valid(view)) return TIDEMARK_EXPIRED;
  if (emptied) return TIDEMARK_NOT_READY;
  // What looks like damage may lie in a part of the file that could not be mapped.
  int failure = view->file->failure;
  if (failure) errno = failure;
  return failure ? TIDEMARK_SYSTEM : TIDEMARK_DIVERGED;
}

bool tdm_enlarge(tidemark_view *view, buffer *to, size_t size) {
  size_t capacity = 2 * (to->size + size) + 256;
  char *data = realloc(to->data, capacity);
  if (data) {
    *to = (buffer){data, to->size, capacity};
  } else {
    view->out_of_memory = true;
  }
  return data;
}

int64_t tidemark_version(const tidemark_view *view) { return view->open ? (int64_t)view->state[VERSION] : -1; }

int64_t tidemark_position(const tidemark_view *view) { return view->open ? (int64_t)view->state[POSITION] : -1; }

static int64_t raise_to(_Atomic int64_t *highest, int64_t time) {
  int64_t was = *highest;
  while (was < time && !atomic_compare_exchange_weak(highest, &was, time)) continue;
  return was < time ? time : was;
}

static int64_t advance_time(const tidemark_view *view) {
  tidemark_table *table = view->table;
  uint64_t log = header_word(view->file, AT_LOG);
  if (log != UNSTATED && log != table->time_log && atomic_exchange(&table->time_log, log) != UNSTATED) {
    atomic_store(&table->latest_time, 0);
  }
  int64_t lead = view->state[LOG_LEAD], known = raise_to(&table->latest_time, view->state[LEAST_TIME]);
  if (lead != INT64_MIN) {
    int64_t now = (boot_nanos(table) / MILLION + lead) / 1000, guessed = atomic_load(&table->guessed_time);
    // A time so far ahead of the state's comes from another history.
    int64_t least = view->state[LEAST_TIME], own = least > now ? least : now;
    if (known - own > MOST_SKEW_SECONDS) atomic_store(&table->latest_time, own);
    if (guessed != 0) {
      if (guessed - now <= MOST_SKEW_SECONDS) raise_to(&table->latest_time, guessed);
      atomic_store(&table->guessed_time, 0);
    }
    return raise_to(&table->latest_time, now);
  }
  // The wall clock may be wrong, so it stands in only until the log's time is known.
  int64_t guess = raise_to(&table->guessed_time, nanos(CLOCK_REALTIME) / BILLION);
  return guess > known ? guess : known;
}

int64_t tidemark_time(tidemark_view *view) {
  if (!view->open) return -1;
  if (view->time >= 0) return view->time;
  if ((int64_t)view->state[LOG_LEAD] == INT64_MIN) return view->time = advance_time(view);
  tidemark_table *table = view->table;
  uint64_t adoptions = view->state[DIRECTORY] >> 32;
  if (table->adoptions != adoptions) atomic_store(&table->latest_time, 0);
  view->time = advance_time(view);
  // Noted afterwards, so that the next view forgets the time of one from before an adoption.
  if (table->adoptions != adoptions) atomic_store(&table->adoptions, adoptions);
  return view->time;
}

int64_t tidemark_staleness_ms(const tidemark_view *view) {
  int64_t fresh = view->state[FRESH_NANOS];
  if (!view->open || fresh == INT64_MIN) return TIDEMARK_UNKNOWN;
  int64_t now = boot_nanos(view->table);
  int64_t staleness = now > fresh ? (now - fresh + MILLION - 1) / MILLION : 0;
  // Only the wall clock sees the time for which a virtual machine was paused.
  int64_t pause = nanos(CLOCK_REALTIME) / MILLION - now / MILLION - (int64_t)view->state[WALL_LEAD];
  if (pause < LEAST_PAUSE_MS) return staleness;
  return staleness + (pause < LONGEST_PAUSE_MS ? pause + LEAST_PAUSE_MS : LONGEST_PAUSE_MS);
}
