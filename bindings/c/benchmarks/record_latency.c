// Usage: record_latency open|connect PATH EVENTS_PER_SECOND EVENT_COUNT
// Prints the latency of cbb_record for 400-byte payloads, and the process's resource use, as JSON.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>

#include "cbb.h"
#include "timing.h"

// Above this many events per second, the caller spins between events.
#define MAX_SLEEPING_RATE 1000

static long count_other_threads_wake_ups(void) {
  struct rusage process, thread;
  getrusage(RUSAGE_SELF, &process);
  getrusage(RUSAGE_THREAD, &thread);
  return process.ru_nvcsw - thread.ru_nvcsw;
}

int main(int argc, char **argv) {
  if (argc != 5 || atol(argv[3]) <= 0 || atol(argv[4]) <= 0) return 2;
  CbbRecorder *recorder;
  const CbbStatus status = strcmp(argv[1], "open") == 0
                               ? cbb_open(argv[2], NULL, false, &recorder)
                               : cbb_connect(argv[2], NULL, 10000, &recorder);
  const long event_rate = atol(argv[3]), event_count = atol(argv[4]);
  int64_t *latencies_ns = calloc((size_t)event_count, sizeof *latencies_ns);
  if (status != CBB_STATUS_OK || !latencies_ns) {
    fprintf(stderr, "cannot start: %s\n", cbb_get_last_error());
    return 1;
  }
  // A third of each payload is random, so that it compresses about three times.
  unsigned char payload[400] = {0};
  const CbbEvent event = {.event_type = "pose", .payload = payload, .payload_size = sizeof payload};
  CbbToken token;
  long missing_token_count = 0;
  int64_t record_total_ns = 0;
  // Connecting is not part of the measurement.
  nanosleep(&(struct timespec){.tv_nsec = 500000000}, NULL);
  const long start_wake_up_count = count_other_threads_wake_ups();
  const int64_t start_ns = read_clock_ns(CLOCK_MONOTONIC);
  const int64_t other_threads_start_ns =
      read_clock_ns(CLOCK_PROCESS_CPUTIME_ID) - read_clock_ns(CLOCK_THREAD_CPUTIME_ID);
  for (long index = 0; index < event_count; index++) {
    const int64_t due_ns = start_ns + index * 1000000000LL / event_rate;
    const struct timespec due = {due_ns / 1000000000, due_ns % 1000000000};
    if (event_rate <= MAX_SLEEPING_RATE) clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, NULL);
    while (read_clock_ns(CLOCK_MONOTONIC) < due_ns) continue;
    for (size_t offset = 0; offset < sizeof payload / 3; offset++) payload[offset] = rand();
    const int64_t before_ns = read_clock_ns(CLOCK_MONOTONIC);
    missing_token_count += cbb_record(recorder, &event, &token) != CBB_STATUS_OK;
    latencies_ns[index] = read_clock_ns(CLOCK_MONOTONIC) - before_ns;
    record_total_ns += latencies_ns[index];
  }
  const int64_t library_ns = read_clock_ns(CLOCK_PROCESS_CPUTIME_ID) -
                             read_clock_ns(CLOCK_THREAD_CPUTIME_ID) - other_threads_start_ns +
                             record_total_ns;
  const int64_t elapsed_ns = read_clock_ns(CLOCK_MONOTONIC) - start_ns;
  const double wake_ups_per_second = (count_other_threads_wake_ups() - start_wake_up_count) * 1e9 / elapsed_ns;
  char recorder_status[4096] = "null";
  cbb_get_status(recorder, 1000, recorder_status, sizeof recorder_status);
  qsort(latencies_ns, (size_t)event_count, sizeof *latencies_ns, compare_latencies);
  printf("{\"p50_us\": %.2f, \"p99_us\": %.2f, \"max_us\": %.1f, \"missing_token_count\": %ld, "
         "\"core_percent\": %.2f, \"wake_hz\": %.0f, \"status\": %s}\n",
         latencies_ns[event_count / 2] / 1e3, latencies_ns[event_count * 99 / 100] / 1e3,
         latencies_ns[event_count - 1] / 1e3, missing_token_count, 100.0 * library_ns / elapsed_ns,
         wake_ups_per_second, recorder_status);
  cbb_close(recorder, 0);
  free(latencies_ns);
  return 0;
}
