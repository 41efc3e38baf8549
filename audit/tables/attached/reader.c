// As reader.py, with one view for each table that is opened again and again.
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "tidemark.h"

static tidemark_view *view_of(const char *folder, const char *name) {
  static char *names[128];
  static tidemark_view *views[128];
  int i = 0;
  while (names[i] && strcmp(names[i], name)) i++;
  if (!names[i]) {
    tidemark_table *table;
    if (tidemark_attach(folder, name, &table)) abort();
    names[i] = strdup(name);
    views[i] = tidemark_view_new(table);
  }
  return views[i];
}

static tidemark_status print_row(FILE *out, tidemark_view *view, const char *key) {
  tidemark_row row;
  tidemark_tags tags = {0};
  tidemark_status status = tidemark_get(view, key, strlen(key), &row);
  if (!status && row.exists) status = tidemark_read(view, &row, &tags);
  if (status) return status;
  fprintf(out, "\"%s\":%s", key, row.exists ? "{" : "null");
  for (size_t i = 0; i < tags.count; i++) {
    tidemark_tag tag = tags.items[i];
    fprintf(out, "%s\"%.*s\":", i ? "," : "", (int)tag.name.size, tag.name.data);
    fprintf(out, "[\"%.*s\",", (int)tag.value.size, tag.value.data);
    fprintf(out, tag.deadline == TIDEMARK_NEVER ? "null]" : "%" PRId64 "]", tag.deadline);
  }
  if (row.exists) fputc('}', out);
  return TIDEMARK_OK;
}

int main(int argc, char **argv) {
  static const char *errors[] = {"", "not_ready", "not_held", "expired", "diverged"};
  char line[4096];
  while (argc == 2 && fgets(line, sizeof line, stdin)) {
    tidemark_view *view = view_of(argv[1], strtok(line, " "));
    tidemark_status status = tidemark_view_open(view);
    if (!status) usleep(1000 * atoi(strtok(NULL, " ")));
    char *rows, *key;
    size_t size;
    FILE *out = open_memstream(&rows, &size);
    for (int i = 0; !status && (key = strtok(NULL, " \n")); i++) {
      if (i) fputc(',', out);
      status = print_row(out, view, key);
    }
    fclose(out);
    if (status) {
      printf("{\"error\":\"%s\"}\n", status <= TIDEMARK_DIVERGED ? errors[status] : tidemark_message(status));
    } else {
      int64_t staleness = tidemark_staleness_ms(view);
      printf("{\"rows\":{%s},\"version\":%" PRId64 ",", rows, tidemark_version(view));
      printf("\"position\":%" PRId64 ",\"time\":%" PRId64 ",", tidemark_position(view), tidemark_time(view));
      printf(staleness == TIDEMARK_UNKNOWN ? "\"staleness_ms\":null}\n" : "\"staleness_ms\":%" PRId64 "}\n", staleness);
    }
    free(rows);
    fflush(stdout);
  }
}
