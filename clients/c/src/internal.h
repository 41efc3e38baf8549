// What the library's files share. docs/internals/shared-file.md has the layout and its terms.
#ifndef TIDEMARK_INTERNAL_H
#define TIDEMARK_INTERNAL_H

#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>

#include "bytes.h"
#include "sieve.h"

#pragma GCC visibility push(hidden)

// For the calls that a bidder makes for each row, so that all their steps share registers.
#define HOT __attribute__((flatten))

enum {
  AT_STEP = 128,
  AT_SUPERSEDED = 144,
  AT_DROPS = 152,
  AT_LOG = 160,
  AT_HIGHEST = 168,
  AT_FLOOR = 192,
  AT_DICTIONARY = 256,
  AT_ERA = 264,
  AT_STAMP = 272,
  AT_LOG_FRESH = 320,
  AT_STATES = 4096,
  AT_DIRECTORIES = 65536,
  AT_SLABS = 1 << 20,
};
enum { BLOCK_HEADER = 32, OFFSET_BITS = 42, CHECKED_BITS = 44, PAGE_BLOCK = -2, DICTIONARY_BLOCK = -5 };
enum {
  STEP,
  DIRECTORY,
  VERSION,
  POSITION,
  ROWS,
  GROUPS,
  FRESH_NANOS,
  WALL_LEAD,
  LOG_LEAD,
  LEAST_TIME,
  STATE_WORDS = 16
};

// A mapped file. Its addresses stay readable while anyone holds it: once closed, they read as zeros.
typedef struct {
  char *base;
  uint64_t limit, id;
  _Atomic uint64_t mapped;
  atomic_size_t holders;
  atomic_bool closed;
  atomic_int failure;  // The errno of the last try to map more, or 0.
  int descriptor;
} mapping;

struct tidemark_table {
  char *path;
  int64_t boot_offset_nanos;
  _Atomic int64_t latest_time, guessed_time;
  _Atomic uint64_t time_log, adoptions;
  _Atomic int64_t check_at_nanos;  // By the coarse clock, as is `former_until_nanos`.
  atomic_size_t holders;
  // `tables_lock` guards changes to the rest.
  mapping *_Atomic current, *_Atomic former;
  int64_t former_until_nanos;
  uint64_t drops, reached_log, reached_log_millis;
  _Atomic int64_t declined_nanos;  // An earlier state must have been the head after this time, to be taken.
  uint64_t reached[STATE_WORDS];   // The last state of the file that it has, or had until the writer removed that.
  bool detached;
};

typedef struct {
  char *data;
  size_t size, capacity;
} buffer;

struct tidemark_view {
  tidemark_table *table;
  mapping *file;
  bool open, out_of_memory, emptied;
  uint64_t opening;
  uint64_t state[STATE_WORDS];
  int64_t time;  // -1 until it is needed.
  buffer tags, text, entries, keys;
};

uint64_t tdm_xxh3(bytes input);

tidemark_status tdm_map(const char *path, mapping **file);
bool tdm_is_at(const mapping *file, const char *path);
bool tdm_grow(mapping *file, uint64_t size);
void tdm_close(mapping *file);
void tdm_release(mapping *file);

tidemark_status tdm_failure(tidemark_view *view);
bool tdm_enlarge(tidemark_view *view, buffer *to, size_t size);

static inline bool is_valid(const tidemark_view *view) {
  atomic_thread_fence(memory_order_acquire);
  return view->state[STEP] >= unscramble(acquire64(view->file->base + AT_FLOOR)) && !view->file->closed;
}

// Ends every read.
static inline tidemark_status verdict(tidemark_view *view, bool sound) {
  return sound && is_valid(view) ? TIDEMARK_OK : tdm_failure(view);
}

// Adds room at the end of one of the view's buffers, which may move. Returns it, or NULL.
static inline void *extend(tidemark_view *view, buffer *to, size_t size) {
  if (to->capacity - to->size <= size && !tdm_enlarge(view, to, size)) return NULL;
  to->size += size;
  return to->data + to->size - size;
}

static inline bool append(tidemark_view *view, buffer *to, bytes more) {
  char *room = extend(view, to, more.size);
  if (room && more.size) memcpy(room, more.data, more.size);
  return room;
}

static inline bool covers(mapping *file, uint64_t offset, uint64_t size) {
  return offset >= AT_SLABS && (offset + size <= file->mapped || tdm_grow(file, offset + size));
}

typedef struct {
  uint64_t offset, born, previous, seal;
  uint32_t shard;
  bytes body;
} block;

// Copies a block's header, and says whether it is sound.
static inline bool read_block(mapping *file, uint64_t offset, block *out) {
  if (offset % 8 || !covers(file, offset, BLOCK_HEADER)) return false;
  const char *at = file->base + offset;
  uint64_t shape = u64(at + 16);
  *out = (block){offset, u64(at), u64(at + 8), u64(at + 24), low(shape >> 16, 16), {at + BLOCK_HEADER, shape >> 32}};
  uint64_t check = out->born ^ out->previous ^ shape;
  check ^= check >> 32;
  return low(check ^ check >> 16, 16) == 0x7D3A && !(shape >> 63) &&
         covers(file, offset, BLOCK_HEADER + out->body.size);
}

// Here and below, false means damage.
bool tdm_dictionary(mapping *file, block *dictionary);
bool tdm_name_of(const block *dictionary, uint32_t id, bytes *name);
// The id is 0 if the name has none.
bool tdm_id_of(const block *dictionary, bytes name, uint32_t *id);

typedef struct {
  bytes name;
  size_t index;
  uint32_t id;
} wanted;

struct tidemark_matcher {
  wanted *names;  // Sorted.
  size_t count;
  char *text;
  const wanted **by_id;  // Open addressing.
  size_t mask;
  sieve ids;           // Also has 0, which stands for any spelled name.
  bool endings[1024];  // By `ending_of` each name. It turns most spelled names away unsearched.
  bool resolved, lacks_ids;
  uint64_t file_id, era, stamp;
};

static inline size_t ending_of(bytes name) {
  uint64_t last = name.size < 2 ? 0 : u8(name.data + name.size - 2) << 8 | u8(name.data + name.size - 1);
  return (name.size << 16 | last) * K >> 54;
}

bool tdm_resolve(tidemark_matcher *matcher, mapping *file, uint64_t era, uint64_t stamp);

static inline bool ids_hold(const tidemark_matcher *matcher, const mapping *file, uint64_t era) {
  return matcher->resolved && matcher->file_id == file->id && matcher->era == era;
}

// Brings the matcher's ids up to date.
static inline bool resolve(tidemark_matcher *matcher, mapping *file) {
  uint64_t era = acquire64(file->base + AT_ERA), stamp = acquire64(file->base + AT_STAMP);
  return (ids_hold(matcher, file, era) && (!matcher->lacks_ids || matcher->stamp == stamp)) ||
         tdm_resolve(matcher, file, era, stamp);
}

// Says whether a row with these tags exists at the view's time.
bool tdm_is_live(tidemark_view *view, bytes tags, bool *live);

// Guards the growing and closing of every mapping.
extern pthread_mutex_t tdm_mappings_lock;

#pragma GCC visibility pop
#endif
