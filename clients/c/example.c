// Prints a row: ./example /dev/shm/tidemark users user-17
#include <errno.h>
#include <stdio.h>
#include <string.h>

#include "tidemark.h"

static tidemark_status print_row(tidemark_view *view, const char *key) {
  tidemark_row row;
  tidemark_tags tags = {0};
  tidemark_status status = tidemark_view_open(view);
  if (!status) status = tidemark_get(view, key, strlen(key), &row);
  if (!status && row.exists) status = tidemark_read(view, &row, &tags);
  if (status) return status;

  if (tidemark_staleness_ms(view) > 5000) puts("may be stale");
  if (!row.exists) puts("no row");
  for (size_t i = 0; i < tags.count; i++) {
    tidemark_tag tag = tags.items[i];
    printf("%.*s=%.*s\n", (int)tag.name.size, tag.name.data, (int)tag.value.size, tag.value.data);
  }
  return TIDEMARK_OK;
}

int main(int argc, char **argv) {
  if (argc != 4) {
    fputs("usage: example FOLDER TABLE KEY\n", stderr);
    return 2;
  }
  tidemark_table *table;
  tidemark_view *view = NULL;
  tidemark_status status = tidemark_attach(argv[1], argv[2], &table);
  if (!status) {
    view = tidemark_view_new(table);
    status = view ? print_row(view, argv[3]) : TIDEMARK_SYSTEM;
  }
  if (status) fprintf(stderr, "%s\n", status == TIDEMARK_SYSTEM ? strerror(errno) : tidemark_message(status));
  tidemark_view_free(view);
  tidemark_detach(table);
  return status != TIDEMARK_OK;
}
