// Usage: machine_floor. Creates the file floor.tmp in the working directory.
// Prints what the machine charges, without the library, for the steps that recording cannot avoid.
// Each step follows a sleep, as at 150 events per second, and its CPU time includes the wake-up.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

#include "timing.h"

enum { SAMPLE_COUNT = 300, SLEEP_US = 6600, PAGE_BYTES = 4096 };

static char memory[64 * PAGE_BYTES];
static int sockets[2], file;

static void read_eight_pages(void) {
  const volatile char *bytes = memory;
  for (int index = 0, offset = 0; index < 8; index++) offset += bytes[offset] * (7 * PAGE_BYTES + 64);
}

static void exchange_messages(void) {
  if (write(sockets[0], memory, 600) < 0 || read(sockets[0], memory, PAGE_BYTES) <= 0) exit(1);
}

static void append_and_sync(void) {
  if (write(file, memory, 2500) < 0 || fdatasync(file) < 0) exit(1);
}

static void measure_step(const char *name, void (*run_step)(void)) {
  int64_t latencies_ns[SAMPLE_COUNT];
  const int64_t start_cpu_ns = read_clock_ns(CLOCK_THREAD_CPUTIME_ID);
  for (int index = 0; index < SAMPLE_COUNT; index++) {
    usleep(SLEEP_US);
    const int64_t before_ns = read_clock_ns(CLOCK_MONOTONIC);
    run_step();
    latencies_ns[index] = read_clock_ns(CLOCK_MONOTONIC) - before_ns;
  }
  const int64_t cpu_ns = read_clock_ns(CLOCK_THREAD_CPUTIME_ID) - start_cpu_ns;
  qsort(latencies_ns, SAMPLE_COUNT, sizeof *latencies_ns, compare_latencies);
  printf("floor %s p50_us=%.1f p99_us=%.1f cpu_us=%.0f\n", name, latencies_ns[SAMPLE_COUNT / 2] / 1e3,
         latencies_ns[SAMPLE_COUNT * 99 / 100] / 1e3, cpu_ns / 1e3 / SAMPLE_COUNT);
}

int main(void) {
  file = open("floor.tmp", O_WRONLY | O_CREAT | O_TRUNC, 0600);
  if (file < 0 || socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) < 0) return 1;
  const pid_t child = fork();
  if (child < 0) return 1;
  if (child == 0) {
    close(sockets[0]);
    while (read(sockets[1], memory, PAGE_BYTES) > 0 && write(sockets[1], memory, 200) > 0) continue;
    return 0;
  }
  memset(memory, 1, sizeof memory);
  measure_step("eight_pages", read_eight_pages);
  measure_step("socket_echo", exchange_messages);
  measure_step("sync", append_and_sync);
  return 0;
}
