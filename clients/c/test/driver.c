// Answers the commands that ReaderProcess, in the store's tests, describes.
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>

#include "tidemark.h"

enum { MAX_WORDS = 8192 };

static tidemark_table *table;
static tidemark_view *view;
static tidemark_matcher *matcher;

static int digit(char hex) { return hex <= '9' ? hex - '0' : hex - 'a' + 10; }

// Each word gets memory of just its size, so that the sanitizer sees a read past it.
static tidemark_bytes parse(const char *hex) {
  size_t size = strlen(hex) / 2;
  char *data = malloc(size);
  for (size_t i = 0; i < size; i++) data[i] = digit(hex[2 * i]) << 4 | digit(hex[2 * i + 1]);
  return (tidemark_bytes){data, size};
}

static void print_bytes(tidemark_bytes bytes, char after) {
  for (size_t i = 0; i < 2 * bytes.size; i++) {
    putchar_unlocked("0123456789abcdef"[bytes.data[i / 2] >> (i % 2 ? 0 : 4) & 15]);
  }
  putchar(after);
}

static tidemark_status print_row(const tidemark_row *row, bool matching) {
  tidemark_tags tags = {0};
  tidemark_status status = TIDEMARK_OK;
  if (row->exists) status = matching ? tidemark_match(view, row, matcher, &tags) : tidemark_read(view, row, &tags);
  for (size_t i = 0; i < tags.count; i++) {
    if (matching) printf("%zu#", tags.items[i].index);
    print_bytes(tags.items[i].name, '=');
    print_bytes(tags.items[i].value, '@');
    printf("%" PRId64 ",", tags.items[i].deadline == TIDEMARK_NEVER ? -1 : tags.items[i].deadline);
  }
  fputs(row->exists ? "; " : "none ", stdout);
  return status;
}

static tidemark_status print_floats(tidemark_bytes key) {
  enum { ROOM = 4 };
  float floats[ROOM];
  tidemark_row row;
  tidemark_tags tags = {0};
  tidemark_status status = tidemark_get(view, key.data, key.size, &row);
  if (!status && row.exists) status = tidemark_match(view, &row, matcher, &tags);
  ptrdiff_t count = tags.count ? tidemark_floats(tags.items[0].value, floats, ROOM) : -1;
  printf("%td:", count);
  print_bytes((tidemark_bytes){(char *)floats, count > 0 && count <= ROOM ? count * sizeof(float) : 0}, ' ');
  return status;
}

static tidemark_status scan(void) {
  for (uint32_t shard = 0; shard < TIDEMARK_SHARDS; shard++) {
    tidemark_entries entries;
    tidemark_status status = tidemark_scan(view, shard, &entries);
    for (size_t i = 0; i < entries.count && !status; i++) {
      print_bytes(entries.items[i].key, ':');
      status = print_row(&entries.items[i].row, false);
    }
    if (status && status != TIDEMARK_NOT_HELD) return status;
  }
  return TIDEMARK_OK;
}

static tidemark_status answer(const char *folder, const char *command, const tidemark_bytes *words, size_t count) {
  static tidemark_row rows[MAX_WORDS];
  tidemark_status status = TIDEMARK_OK;
  if (!strcmp(command, "attach")) {
    tidemark_detach(table);
    tidemark_view_free(view);
    char *name = strndup(words[0].data, words[0].size);
    status = tidemark_attach(folder, name, &table);
    view = status ? NULL : tidemark_view_new(table);
    free(name);
  } else if (!strcmp(command, "detach")) {
    tidemark_detach(table);
    table = NULL;
  } else if (!strcmp(command, "open")) {
    status = tidemark_view_open(view);
    printf("%" PRId64 " %" PRId64 " %" PRId64 " ", tidemark_version(view), tidemark_position(view),
           tidemark_time(view));
  } else if (!strcmp(command, "staleness")) {
    int64_t staleness = tidemark_staleness_ms(view);
    printf("%" PRId64 " ", staleness == TIDEMARK_UNKNOWN ? -1 : staleness);
  } else if (!strcmp(command, "names")) {
    tidemark_matcher_free(matcher);
    status = tidemark_matcher_new(words, count, &matcher);
  } else if (!strcmp(command, "slices")) {
    for (size_t i = 0; i < count; i++) printf("%d ", tidemark_slice(words[i].data, words[i].size, i % 64 + 1));
  } else if (!strcmp(command, "get-with-no-addresses")) {
    struct rlimit usual;
    getrlimit(RLIMIT_AS, &usual);
    setrlimit(RLIMIT_AS, &(struct rlimit){1, usual.rlim_max});
    status = tidemark_get(view, words[0].data, words[0].size, rows);
    setrlimit(RLIMIT_AS, &usual);
  } else if (!strcmp(command, "floats")) {
    for (size_t i = 0; i < count && !status; i++) status = print_floats(words[i]);
  } else if (!strcmp(command, "scan")) {
    status = scan();
  } else {
    bool batch = !strcmp(command, "batch");
    if (batch) status = tidemark_get_all(view, words, count, rows);
    for (size_t i = 0; i < count && !status; i++) {
      if (!batch) status = tidemark_get(view, words[i].data, words[i].size, &rows[i]);
      if (!status) status = print_row(&rows[i], !strcmp(command, "match"));
    }
  }
  return status;
}

int main(int argc, char **argv) {
  static const char *const STATUSES[] = {"ok",       "not-ready",    "not-held", "expired",
                                         "diverged", "incompatible", "invalid",  "system"};
  static tidemark_bytes words[MAX_WORDS];
  char *line = NULL;
  for (size_t room = 0; argc == 2 && getline(&line, &room, stdin) > 0;) {
    line[strcspn(line, "\n")] = 0;
    char *rest = line, *command = strsep(&rest, " ");
    size_t count = 0;
    while (rest && count < MAX_WORDS) words[count++] = parse(strsep(&rest, " "));
    puts(STATUSES[answer(argv[1], command, words, count)]);
    fflush(stdout);
    while (count) free((void *)words[--count].data);
  }
  free(line);
  tidemark_matcher_free(matcher);
  tidemark_view_free(view);
  tidemark_detach(table);
}
