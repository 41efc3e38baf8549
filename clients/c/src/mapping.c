// Maps a table's file, at an address that stays the same as it grows.
#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "internal.h"

enum { LAYOUT = 1, GROWTH = 2 << 20 };

typedef struct {
  char magic[8];
  uint64_t layout, limit, id, boot[2], check;
} label;

static tidemark_status read_boot_id(uint64_t id[2]) {
  FILE *in = fopen("/proc/sys/kernel/random/boot_id", "re");
  if (!in) return TIDEMARK_SYSTEM;
  uint64_t a, b, c, d, e;
  int parts = fscanf(in, "%" SCNx64 "-%" SCNx64 "-%" SCNx64 "-%" SCNx64 "-%" SCNx64, &a, &b, &c, &d, &e);
  fclose(in);
  if (parts != 5) return TIDEMARK_INCOMPATIBLE;
  id[0] = a << 32 | b << 16 | c;
  id[1] = d << 48 | e;
  return TIDEMARK_OK;
}

static tidemark_status read_label(int descriptor, label *out) {
  ssize_t size = pread(descriptor, out, sizeof *out, 0);
  if (size < 0) return TIDEMARK_SYSTEM;
  uint64_t boot[2];
  tidemark_status status = read_boot_id(boot);
  if (status) return status;
  bool fits = size == sizeof *out && !memcmp(out->magic, "TIDEMARK", 8) && out->layout == LAYOUT &&
              out->check == tdm_xxh3((bytes){(const char *)out, offsetof(label, check)}) &&
              out->limit <= UINT64_C(1) << OFFSET_BITS && !memcmp(out->boot, boot, sizeof boot);
  return fits ? TIDEMARK_OK : TIDEMARK_INCOMPATIBLE;
}

// The extra at the end lets a load of a whole word start at any byte of the file.
static void *map_zeros(void *at, uint64_t limit) {
  return mmap(at, limit + GROWTH, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | (at ? MAP_FIXED : 0), -1, 0);
}

// Huge pages serve a mapping only if it is aligned as they are.
static char *reserve(uint64_t limit) {
  char *start = map_zeros(NULL, limit + GROWTH);
  if (start == MAP_FAILED) return NULL;
  size_t before = -(uintptr_t)start % GROWTH;
  if (before) munmap(start, before);
  munmap(start + before + limit + GROWTH, GROWTH - before);
  return start + before;
}

static bool map_the_rest(mapping *file) {
  struct stat about;
  if (fstat(file->descriptor, &about)) return false;
  uint64_t from = file->mapped, size = about.st_size / GROWTH * GROWTH;
  if (size > file->limit) size = file->limit;
  if (size <= from) return true;
  if (mmap(file->base + from, size - from, PROT_READ, MAP_SHARED | MAP_FIXED, file->descriptor, from) == MAP_FAILED) {
    return false;
  }
  file->mapped = size;
  return true;
}

static tidemark_status open_file(const char *path, mapping *file) {
  file->descriptor = open(path, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (file->descriptor < 0) return errno == ENOENT ? TIDEMARK_NOT_READY : TIDEMARK_SYSTEM;
  label found;
  tidemark_status status = read_label(file->descriptor, &found);
  if (status) return status;
  file->id = found.id;
  file->limit = found.limit / GROWTH * GROWTH;
  file->base = reserve(file->limit);
  if (!file->base || !map_the_rest(file)) return TIDEMARK_SYSTEM;
  return file->mapped ? TIDEMARK_OK : TIDEMARK_INCOMPATIBLE;
}

tidemark_status tdm_map(const char *path, mapping **out) {
  mapping *file = malloc(sizeof *file);
  if (!file) return TIDEMARK_SYSTEM;
  *file = (mapping){.holders = 1};
  tidemark_status status = open_file(path, file);
  if (status) {
    tdm_release(file);
  } else {
    *out = file;
  }
  return status;
}

pthread_mutex_t tdm_mappings_lock = PTHREAD_MUTEX_INITIALIZER;

bool tdm_grow(mapping *file, uint64_t size) {
  pthread_mutex_lock(&tdm_mappings_lock);
  if (!file->closed) file->failure = map_the_rest(file) ? 0 : errno;
  bool grown = !file->closed && size <= file->mapped;
  pthread_mutex_unlock(&tdm_mappings_lock);
  return grown;
}

// Gives the file's memory back at once, although idle views may hold the mapping for ever.
void tdm_close(mapping *file) {
  pthread_mutex_lock(&tdm_mappings_lock);
  file->closed = true;
  map_zeros(file->base, file->limit);
  close(file->descriptor);
  file->descriptor = -1;
  pthread_mutex_unlock(&tdm_mappings_lock);
}

void tdm_release(mapping *file) {
  if (!file || --file->holders) return;
  int cause = errno;
  if (file->base) munmap(file->base, file->limit + GROWTH);
  if (file->descriptor >= 0) close(file->descriptor);
  free(file);
  errno = cause;
}

bool tdm_is_at(const mapping *file, const char *path) {
  struct stat own, other;
  return !fstat(file->descriptor, &own) && !stat(path, &other) && own.st_dev == other.st_dev &&
         own.st_ino == other.st_ino;
}
