// Usage: detect ROBOT_DIRECTORY. Records an event and prints its token.
#include <stdio.h>
#include <string.h>

#include "cbb.h"

int main(int argc, char **argv) {
  CbbRecorder *recorder;
  if (argc != 2 || cbb_open(argv[1], "perception", false, &recorder) != CBB_STATUS_OK) {
    fprintf(stderr, "cannot open the robot directory: %s\n", cbb_get_last_error());
    return 1;
  }
  const char *payload = "{\"distance_m\": 1.2}";
  CbbPose pose = {.x = 12.5, .y = 3.0, .heading = 1.57};
  CbbEvent event = {.event_type = "obstacle", .zone = "dock-7", .pose = &pose,
                    .payload = payload, .payload_size = strlen(payload)};
  CbbToken token;
  char text[CBB_TOKEN_TEXT_SIZE];
  if (cbb_record(recorder, &event, &token) == CBB_STATUS_OK &&
      cbb_format_token(&token, text, sizeof text) == CBB_STATUS_OK) {
    puts(text);
  }
  return cbb_close(recorder, 30000) == CBB_STATUS_OK ? 0 : 3;
}
