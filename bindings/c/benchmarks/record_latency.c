// Usage: record_latency open|connect PATH EVENTS_PER_SECOND EVENT_COUNT record|reference
// Prints the latency of cbb_record for 400-byte payloads, and the process's resource use, as JSON.
// `reference` times cbb_format_token instead, which takes a quarter of a microsecond in a loop. It
// shows what the machine adds to any call that follows a sleep.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "cbb.h"

// Above this many events per second, the caller spins between events.
#define MAX_SLEEPING_RATE 1000

static int64_t read_clock_ns(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static int compare_latencies(const void *left, const void *right) {
  const int64_t a = *(const int64_t *)left, b = *(const int64_t *)right;
  return (a > b) - (a < b);
}

int main(int argc, char **argv) {
  if (argc != 6 || atol(argv[3]) <= 0 || atol(argv[4]) <= 0) return 2;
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
  const bool is_reference = strcmp(argv[5], "reference") == 0;
  CbbToken token = {{1}};
  char text[CBB_TOKEN_TEXT_SIZE];
  long missing_token_count = 0;
  int64_t record_total_ns = 0;
  // Connecting is not part of the measurement.
  nanosleep(&(struct timespec){.tv_nsec = 500000000}, NULL);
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
    missing_token_count += (is_reference ? cbb_format_token(&token, text, sizeof text)
                                         : cbb_record(recorder, &event, &token)) != CBB_STATUS_OK;
    latencies_ns[index] = read_clock_ns(CLOCK_MONOTONIC) - before_ns;
    record_total_ns += latencies_ns[index];
  }
  const int64_t library_ns = read_clock_ns(CLOCK_PROCESS_CPUTIME_ID) -
                             read_clock_ns(CLOCK_THREAD_CPUTIME_ID) - other_threads_start_ns +
                             record_total_ns;
  const int64_t elapsed_ns = read_clock_ns(CLOCK_MONOTONIC) - start_ns;
  char recorder_status[4096] = "null";
  cbb_get_status(recorder, 1000, recorder_status, sizeof recorder_status);
  qsort(latencies_ns, (size_t)event_count, sizeof *latencies_ns, compare_latencies);
  printf("{\"p50_us\": %.2f, \"p99_us\": %.2f, \"max_us\": %.1f, \"missing_token_count\": %ld, "
         "\"core_percent\": %.2f, \"status\": %s}\n",
         latencies_ns[event_count / 2] / 1e3, latencies_ns[event_count * 99 / 100] / 1e3,
         latencies_ns[event_count - 1] / 1e3, missing_token_count, 100.0 * library_ns / elapsed_ns,
         recorder_status);
  cbb_close(recorder, 0);
  free(latencies_ns);
  return 0;
}
