// Usage: brake SOCKET TOKEN. Records, through the agent, a reaction that cites TOKEN.
#include <iostream>

#include "cbb.hpp"

int main(int argc, char** argv) try {
  if (argc != 3) return 2;
  auto recorder = cbb::Recorder::connect(argv[1], "planner");
  const cbb::Token cause = cbb::parse_token(argv[2]);
  cbb::Event event("brake", R"({"deceleration": 2.5})");
  event.citations = &cause;
  event.citation_count = 1;
  event.urgent = true;
  if (recorder.record(event).status < CBB_STATUS_OK) std::cerr << cbb_get_last_error() << '\n';
  return recorder.close(std::chrono::seconds(30)) ? 0 : 3;
} catch (const cbb::Error& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
