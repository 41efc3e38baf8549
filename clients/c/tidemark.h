// Reads, in place, the tables that `tidemark subscriber --share DIR` keeps. See docs/attaching.md.
//
// A table is safe on any thread. A view or a matcher belongs to one thread at a time.
// All bytes that are handed out are copies, and are not terminated by a zero.
#ifndef TIDEMARK_H
#define TIDEMARK_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define TIDEMARK_SHARDS 4096
// The deadline of a tag that has none.
#define TIDEMARK_NEVER INT64_MAX
// Staleness that is not known. It exceeds every limit.
#define TIDEMARK_UNKNOWN INT64_MAX

typedef enum {
  TIDEMARK_OK = 0,
  TIDEMARK_NOT_READY = 1,     // The agent shares no such table now. Try again later.
  TIDEMARK_NOT_HELD = 2,      // The key is outside this host's slice.
  TIDEMARK_EXPIRED = 3,       // Open the view again, and repeat the lookup.
  TIDEMARK_DIVERGED = 4,      // This part of the table is damaged, and awaits repair.
  TIDEMARK_INCOMPATIBLE = 5,  // The file is no table, or is of another layout or boot.
  TIDEMARK_INVALID = 6,       // An argument is wrong.
  TIDEMARK_SYSTEM = 7,        // See errno.
} tidemark_status;

typedef struct tidemark_table tidemark_table;
typedef struct tidemark_view tidemark_view;
typedef struct tidemark_matcher tidemark_matcher;

typedef struct {
  const char *data;
  size_t size;
} tidemark_bytes;

// The result of a lookup. It lasts until its view is opened again.
typedef struct {
  bool exists;
  // The library's own.
  uint32_t size;
  uint64_t offset, opening;
} tidemark_row;

typedef struct {
  tidemark_bytes name, value;
  int64_t deadline;  // The Unix second from which it is gone, or TIDEMARK_NEVER.
  size_t index;      // After a match, the place of its name among the matcher's.
} tidemark_tag;

typedef struct {
  const tidemark_tag *items;
  size_t count;
} tidemark_tags;

typedef struct {
  tidemark_bytes key;
  tidemark_row row;
} tidemark_entry;

typedef struct {
  const tidemark_entry *items;
  size_t count;
} tidemark_entries;

const char *tidemark_message(tidemark_status status);

// Attaches to a table, such as "default". It need not be there yet: each opening of a view looks again.
tidemark_status tidemark_attach(const char *folder, const char *name, tidemark_table **table);
// Lets go of the table's memory. Its views expire, and must still be freed.
void tidemark_detach(tidemark_table *table);

// A view that is not yet open, or NULL if memory is short. Keep one for each thread.
tidemark_view *tidemark_view_new(tidemark_table *table);
// Moves the view to the newest state, which it shows for about 10 seconds, or for 1 while the agent is
// short of memory or catching up. Call it for each request.
tidemark_status tidemark_view_open(tidemark_view *view);
void tidemark_view_free(tidemark_view *view);

// These three are -1 unless the view is open.
int64_t tidemark_version(const tidemark_view *view);
int64_t tidemark_position(const tidemark_view *view);
// The Unix second by which the view hides expired tags and rows.
int64_t tidemark_time(tidemark_view *view);
// How far behind the view may be by now, or TIDEMARK_UNKNOWN.
int64_t tidemark_staleness_ms(const tidemark_view *view);

// Finds a row. The key has none only if this returns TIDEMARK_OK and `row->exists` is false.
tidemark_status tidemark_get(tidemark_view *view, const void *key, size_t size, tidemark_row *row);
// The same for many keys, with their cache misses overlapping. If one fails, all do.
tidemark_status tidemark_get_all(tidemark_view *view, const tidemark_bytes *keys, size_t count, tidemark_row *rows);

// Copies a row's tags, in the order of their names. They last until the view's next read or match.
tidemark_status tidemark_read(tidemark_view *view, const tidemark_row *row, tidemark_tags *tags);

// Prepares to look for these names, which are copied and must differ. Keep it for many rows.
tidemark_status tidemark_matcher_new(const tidemark_bytes *names, size_t count, tidemark_matcher **matcher);
void tidemark_matcher_free(tidemark_matcher *matcher);
// As tidemark_read, for only those tags that the matcher names. Their names are the matcher's copies.
tidemark_status tidemark_match(tidemark_view *view, const tidemark_row *row, tidemark_matcher *matcher,
                               tidemark_tags *tags);

// Returns how many floats a packed value holds, and copies them if `room` has space for all.
// It is -1 if the value's size is no multiple of four bytes.
ptrdiff_t tidemark_floats(tidemark_bytes value, float *into, size_t room);

// Lists the rows of one shard below TIDEMARK_SHARDS, in the order of their keys. The list lasts until the view's
// next scan. A large table takes longer to scan than a view lasts, so open the view again between shards.
tidemark_status tidemark_scan(tidemark_view *view, uint32_t shard, tidemark_entries *entries);

// Which of `count` slices holds the key, from 0. It is -1 unless `count` is from 1 to 64.
int tidemark_slice(const void *key, size_t size, int count);

#ifdef __cplusplus
}
#endif
#endif
