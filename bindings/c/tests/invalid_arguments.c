// Usage: invalid_arguments ROBOT_DIRECTORY. Each bad call must fail and name its cause.
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "cbb.h"

static void expect_status(CbbStatus actual, CbbStatus expected, const char *cause) {
  if (actual != expected || !strstr(cbb_get_last_error(), cause)) {
    fprintf(stderr, "expected=%d (%s), actual=%d (%s)\n", expected, cause, actual,
            cbb_get_last_error());
    exit(1);
  }
}

int main(int argc, char **argv) {
  const CbbStatus invalid = CBB_STATUS_INVALID_ARGUMENT;
  CbbRecorder *recorder, *second_recorder;
  CbbToken token;
  char buffer[4096];
  if (argc != 2) return 2;
  expect_status(cbb_open(NULL, NULL, true, &recorder), invalid, "robot_directory");
  expect_status(cbb_open(argv[1], NULL, true, NULL), invalid, "recorder");
  expect_status(cbb_open(argv[1], NULL, true, &recorder), CBB_STATUS_OK, "");
  expect_status(cbb_open(argv[1], NULL, true, &second_recorder), CBB_STATUS_FAILURE, "lock");

  expect_status(cbb_record(NULL, &(CbbEvent){.event_type = "a"}, NULL), invalid, "recorder");
  expect_status(cbb_record(recorder, NULL, NULL), invalid, "event");
  expect_status(cbb_record(recorder, &(CbbEvent){0}, NULL), invalid, "event_type");
  expect_status(cbb_record(recorder, &(CbbEvent){.event_type = "\xff"}, NULL), invalid, "utf-8");
  expect_status(cbb_record(recorder, &(CbbEvent){.event_type = "cbb.boot"}, NULL), invalid,
                "reserved");
  expect_status(cbb_record(recorder, &(CbbEvent){.event_type = "a", .payload_size = 1}, NULL),
                CBB_STATUS_PARTIAL, "payload");
  expect_status(
      cbb_record(recorder, &(CbbEvent){.event_type = "a", .pose = &(CbbPose){.x = NAN}}, NULL),
      CBB_STATUS_PARTIAL, "pose");
  expect_status(cbb_parse_token("not a token", &token), invalid, "text");
  expect_status(cbb_get_status(recorder, 30000, buffer, 4), invalid, "required_size");

  expect_status(cbb_record(recorder, &(CbbEvent){.event_type = "valid"}, &token), CBB_STATUS_OK, "");
  expect_status(cbb_record_schema(recorder, "valid", "json", "Valid", "jsonschema", "{}", 2),
                CBB_STATUS_OK, "");
  expect_status(cbb_flush(recorder, 30000), CBB_STATUS_OK, "");
  expect_status(cbb_get_status(recorder, 30000, buffer, sizeof buffer), CBB_STATUS_OK, "");
  expect_status(cbb_close(recorder, 0), CBB_STATUS_TIMEOUT, "timeout");
  expect_status(cbb_close(NULL, 0), CBB_STATUS_OK, "");
  puts(buffer);
  return 0;
}
