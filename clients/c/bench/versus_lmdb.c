// Times "open a view, find a key, match 20 tags" here and in LMDB, in alternating rounds on one thread.
// LMDB is given the same packed rows, and the same code matches them. benchmarks/attached.sh runs it.
#include <lmdb.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

#include "src/cursor.h"
#include "src/internal.h"

enum { NAMES = 20, BATCH = 16, ROUNDS = 9, MAX_REQUESTS = 1 << 18 };

#define MUST(call)                                  \
  do {                                              \
    int code = (call);                              \
    if (code) {                                     \
      fprintf(stderr, "%s gave %d\n", #call, code); \
      exit(1);                                      \
    }                                               \
  } while (0)

typedef struct {
  uint8_t size;
  char data[63];
} request;

static tidemark_view *view;
static tidemark_matcher *matcher;
static MDB_txn *reading;
static MDB_dbi database;

static double seconds(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

// The memory that this process shares with no other: its own pages, and its page tables.
static long own_kb(void) {
  FILE *status = fopen("/proc/self/status", "r");
  long sum = 0, kb;
  for (char line[256]; fgets(line, sizeof line, status);) {
    if (sscanf(line, "RssAnon: %ld", &kb) == 1 || sscanf(line, "VmPTE: %ld", &kb) == 1) sum += kb;
  }
  fclose(status);
  return sum;
}

static bytes key_of(const request *of) { return (bytes){of->data, of->size}; }
static int by_key(const void *a, const void *b) { return compare(key_of(a), key_of(b)); }
static int by_rate(const void *a, const void *b) {
  return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b);
}

static size_t matches(const tidemark_row *row) {
  tidemark_tags tags;
  MUST(tidemark_match(view, row, matcher, &tags));
  return tags.count;
}

static size_t one_key(const request *next) {
  tidemark_row row;
  MUST(tidemark_view_open(view));
  MUST(tidemark_get(view, next->data, next->size, &row));
  return matches(&row);
}

static size_t one_batch(const request *next) {
  bytes keys[BATCH];
  tidemark_row rows[BATCH];
  size_t found = 0;
  for (size_t i = 0; i < BATCH; i++) keys[i] = key_of(next + i);
  MUST(tidemark_view_open(view));
  MUST(tidemark_get_all(view, keys, BATCH, rows));
  for (size_t i = 0; i < BATCH; i++) found += matches(rows + i);
  return found;
}

static size_t one_in_lmdb(const request *next) {
  MDB_val key = {next->size, (void *)next->data}, tags;
  MUST(mdb_txn_renew(reading));
  MUST(mdb_get(reading, database, &key, &tags));
  uint64_t offset = (uintptr_t)tags.mv_data - (uintptr_t)view->file->base;
  size_t found = matches(&(tidemark_row){true, tags.mv_size, offset, view->opening});
  mdb_txn_reset(reading);
  return found;
}

static request *sorted_keys(size_t *count) {
  request *keys = calloc(view->state[ROWS], sizeof *keys);
  for (uint32_t shard = 0; shard < TIDEMARK_SHARDS; shard++) {
    tidemark_entries entries;
    MUST(tidemark_scan(view, shard, &entries));
    for (size_t i = 0; i < entries.count; i++, ++*count) {
      bytes key = entries.items[i].key;
      MUST(key.size > sizeof keys->data);
      memcpy(keys[*count].data, key.data, keys[*count].size = key.size);
    }
    MUST(tidemark_view_open(view));
  }
  MUST(*count == 0);
  qsort(keys, *count, sizeof *keys, by_key);
  return keys;
}

static void fill_lmdb(const char *path, const request *keys, size_t count) {
  MDB_env *lmdb;
  MDB_txn *writing;
  MUST(mdb_env_create(&lmdb));
  MUST(mdb_env_set_mapsize(lmdb, 8 * view->file->mapped));
  MUST(mdb_env_open(lmdb, path, MDB_NOSUBDIR | MDB_NOSYNC | MDB_NOTLS, 0600));
  MUST(mdb_txn_begin(lmdb, NULL, 0, &writing));
  MUST(mdb_dbi_open(writing, NULL, 0, &database));
  for (size_t i = 0; i < count; i++) {
    tidemark_row row;
    MUST(tidemark_view_open(view));
    MUST(tidemark_get(view, keys[i].data, keys[i].size, &row));
    MDB_val key = {keys[i].size, (void *)keys[i].data}, tags = {row.size, view->file->base + row.offset};
    MUST(form_of((bytes){tags.mv_data, row.size}) == PAGES);
    MUST(mdb_put(writing, database, &key, &tags, MDB_APPEND));
  }
  MUST(mdb_txn_commit(writing));
  MUST(truncate(path, 8 * view->file->mapped));  // Matching loads a little past a row.
  MUST(mdb_txn_begin(lmdb, NULL, MDB_RDONLY, &reading));
  mdb_txn_reset(reading);
}

// The two counters that each of the rig's rows has, and others from the first row that has enough.
static void choose_names(const request *keys, size_t count) {
  tidemark_tags tags = {0};
  for (size_t i = 0; tags.count < NAMES; i++) {
    tidemark_row row;
    MUST(i == count);
    MUST(tidemark_get(view, keys[i].data, keys[i].size, &row));
    MUST(tidemark_read(view, &row, &tags));
  }
  bytes names[NAMES] = {{"seen", 4}, {"clicks", 6}};
  for (size_t i = 0, chosen = 2; chosen < NAMES; i++) {
    bytes name = tags.items[i].name;
    if (!equal(name, names[0]) && !equal(name, names[1])) names[chosen++] = name;
  }
  MUST(tidemark_matcher_new(names, NAMES, &matcher));
}

int main(int argc, char **argv) {
  if (argc != 3) {
    fputs("usage: versus-lmdb FOLDER NEW_LMDB_FILE, while the table takes no changes\n", stderr);
    return 2;
  }
  tidemark_table *table;
  tidemark_row row;
  long kb_before = own_kb();
  double began = seconds(CLOCK_MONOTONIC);
  MUST(tidemark_attach(argv[1], "default", &table));
  MUST(tidemark_view_open(view = tidemark_view_new(table)));
  MUST(tidemark_get(view, "any", 3, &row));
  printf("first_lookup_ms=%.2f", 1000 * (seconds(CLOCK_MONOTONIC) - began));
  for (uint32_t shard = 0; shard < TIDEMARK_SHARDS; shard++) {
    tidemark_entries entries;
    MUST(tidemark_view_open(view));
    MUST(tidemark_scan(view, shard, &entries));
  }
  printf(" reader_kb=%ld", own_kb() - kb_before);

  size_t rows = 0;
  request *keys = sorted_keys(&rows);
  fill_lmdb(argv[2], keys, rows);
  choose_names(keys, rows);

  struct {
    const char *name;
    size_t (*run)(const request *);
    size_t keys, found;
    double rates[ROUNDS];
  } ways[] = {{"lmdb", one_in_lmdb, 1, 0, {0}}, {"single", one_key, 1, 0, {0}}, {"batch", one_batch, BATCH, 0, {0}}};
  size_t count = rows * BATCH < MAX_REQUESTS ? rows * BATCH : MAX_REQUESTS;
  request *requests = calloc(count, sizeof *requests);
  for (size_t round = 0; round < ROUNDS; round++) {
    for (size_t i = 0; i < count; i++) requests[i] = keys[random() % rows];
    for (size_t way = 0; way < 3; way++) {
      began = seconds(CLOCK_THREAD_CPUTIME_ID);
      for (size_t i = 0; i < count; i += ways[way].keys) {
        // LMDB's matches need a view too, for the dictionary.
        if (i % 4096 == 0) MUST(tidemark_view_open(view));
        ways[way].found += ways[way].run(requests + i);
      }
      ways[way].rates[round] = count / (seconds(CLOCK_THREAD_CPUTIME_ID) - began);
      MUST(ways[way].found != ways[0].found);
    }
  }
  for (size_t way = 0; way < 3; way++) {
    qsort(ways[way].rates, ROUNDS, sizeof(double), by_rate);
    printf(" %s_per_s=%.0f", ways[way].name, ways[way].rates[ROUNDS / 2]);
  }
  printf(" rows=%zu matches_per_row=%.2f\n", rows, (double)ways[0].found / ROUNDS / count);
}
