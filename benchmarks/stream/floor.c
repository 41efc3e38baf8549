// floor FOLDER RATE SECONDS. The least that a change can take on this machine: the processes, sockets and
// syncs of three origins, three relays and 16 hosts, with no TLS and no work. Changes come at random times.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <math.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { RELAYS = 3, HOSTS = 16, PARTS = 4 + RELAYS + HOSTS, WORDS = 32, JOURNAL_BYTES = 8 << 20 };
static long message[WORDS]; // The first word is the change's number.
static pid_t parts[PARTS];
static int started;

static void check(int ok) {
  if (!ok) {
    perror("floor");
    exit(1);
  }
}

static long nanos(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000000000L + now.tv_nsec;
}

static void connect_pair(int ends[2]) {
  struct sockaddr_in at = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
  socklen_t size = sizeof at;
  int server = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  check(!bind(server, (void *)&at, size) && !listen(server, 1) && !getsockname(server, (void *)&at, &size));
  check(!connect(ends[0] = socket(AF_INET, SOCK_STREAM, 0), (void *)&at, size));
  ends[1] = accept(server, NULL, NULL);
  for (int i = 0; i < 2; i++) setsockopt(ends[i], IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
  close(server);
}

static int is_child(void) {
  check((parts[started] = fork()) >= 0);
  return parts[started++] == 0 && !prctl(PR_SET_PDEATHSIG, SIGKILL);
}

static void put(int link) { check(write(link, message, sizeof message) == sizeof message); }

static long get(int link) {
  if (recv(link, message, sizeof message, MSG_WAITALL) != sizeof message) exit(0);
  return message[0];
}

static void keep_journal(const char *folder, int link) {
  static char zeros[4096];
  int file = open(folder, O_TMPFILE | O_WRONLY, 0600);
  for (int at = 0; at < JOURNAL_BYTES; at += sizeof zeros) check(write(file, zeros, sizeof zeros) > 0);
  fsync(file);
  for (;; put(link)) {
    long number = get(link);
    for (struct pollfd more = {link, POLLIN, 0}; poll(&more, 1, 0);) number = get(link);
    check(pwrite(file, message, sizeof message, number * sizeof message % JOURNAL_BYTES) > 0 && !fdatasync(file));
  }
}

static void lead(int writer, int journals[3][2], int relays[RELAYS][2]) {
  struct pollfd links[4] = {[3] = {writer, POLLIN, 0}};
  for (int i = 0; i < 3; i++) links[i] = (struct pollfd){journals[i][0], POLLIN, 0};
  for (long synced[3] = {0}, committed = 0; poll(links, 4, -1);) {
    if (links[3].revents && get(writer))
      for (int i = 0; i < 3; i++) put(journals[i][0]);
    for (int i = 0; i < 3; i++) synced[i] = links[i].revents ? get(links[i].fd) : synced[i];
    long held = fmax(fmin(synced[0], synced[1]), fmin(fmax(synced[0], synced[1]), synced[2]));
    if (held > committed) {
      message[0] = committed = held;
      for (int i = 0; i < RELAYS; i++) put(relays[i][0]);
    }
  }
}

static int ascending(const void *a, const void *b) { return (*(long *)a > *(long *)b) - (*(long *)a < *(long *)b); }

static double percent_of_core(int part, long seconds) {
  clockid_t clock;
  clock_getcpuclockid(parts[part], &clock);
  return nanos(clock) / 1e7 / seconds;
}

int main(int argc, char **argv) {
  if (argc != 4) return fputs("usage: floor FOLDER RATE SECONDS\n", stderr), 2;
  long rate = atol(argv[2]), seconds = atol(argv[3]), count = rate * seconds;
  long(*shown)[count + 1] = mmap(NULL, HOSTS * sizeof *shown, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  long *delays = calloc(count + 1, sizeof(long));
  int writer[2], journals[3][2], relays[RELAYS][2], hosts[HOSTS][2];
  connect_pair(writer);
  for (int i = 0; i < 3; i++) connect_pair(journals[i]);
  for (int i = 0; i < RELAYS; i++) connect_pair(relays[i]);
  for (int i = 0; i < HOSTS; i++) connect_pair(hosts[i]);
  if (is_child()) lead(writer[1], journals, relays);
  for (int i = 0; i < 3; i++)
    if (is_child()) keep_journal(argv[1], journals[i][1]);
  for (int i = 0; i < RELAYS; i++)
    if (is_child())
      while (get(relays[i][1]))
        for (int host = i; host < HOSTS; host += RELAYS) put(hosts[host][0]);
  for (int i = 0; i < HOSTS; i++)
    if (is_child())
      for (long seen = 0;;)
        for (long number = get(hosts[i][1]); seen < number;) shown[i][++seen] = nanos(CLOCK_MONOTONIC);
  for (long due = nanos(CLOCK_MONOTONIC) + 1000000000L, number = 1; number <= count; number++) {
    due -= (long)(log(drand48() + 1e-9) * 1e9 / rate);
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){due / 1000000000L, due % 1000000000L}, NULL);
    delays[message[0] = number] = due;
    put(writer[0]);
  }
  usleep(300000);
  for (long number = 1; number <= count; number++) {
    long last = 0;
    for (int i = 0; i < HOSTS; i++) last = shown[i][number] > last ? shown[i][number] : last;
    delays[number] = last - delays[number];
  }
  qsort(delays + 1, count, sizeof(long), ascending);
  printf("floor at %ld/s: worst %.1f ms, median %.1f; leader %.1f%%, follower %.1f%%, host %.1f%%\n", rate,
         delays[count] / 1e6, delays[count / 2] / 1e6, percent_of_core(0, seconds) + percent_of_core(1, seconds),
         percent_of_core(2, seconds), percent_of_core(PARTS - 1, seconds));
}
