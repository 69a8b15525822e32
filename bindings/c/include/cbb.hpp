// A C++17 wrapper of cbb.h. Recording reports errors by value; set-up throws cbb::Error.
#ifndef CBB_HPP
#define CBB_HPP

#include <chrono>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include "cbb.h"

namespace cbb {

using Token = CbbToken;
using Pose = CbbPose;

/// A failed call, with the library's message.
class Error : public std::runtime_error {
 public:
  explicit Error(CbbStatus error_status)
      : std::runtime_error(cbb_get_last_error()), status(error_status) {}
  CbbStatus status;
};

inline void throw_on_error(CbbStatus status) {
  if (status < CBB_STATUS_OK) throw Error(status);
}

inline std::string format_token(const Token& token) {
  char text[CBB_TOKEN_TEXT_SIZE];
  throw_on_error(cbb_format_token(&token, text, sizeof text));
  return text;
}

inline Token parse_token(const std::string& text) {
  Token token{};
  throw_on_error(cbb_parse_token(text.c_str(), &token));
  return token;
}

/// A CbbEvent that borrows its type and payload. Set its other fields directly.
struct Event : CbbEvent {
  explicit Event(const char* type, std::string_view bytes = {}) : CbbEvent{} {
    event_type = type;
    payload = bytes.data();
    payload_size = bytes.size();
  }
};

/// The result of Recorder::record. `token` is empty unless `status` is CBB_STATUS_OK.
struct Receipt {
  CbbStatus status;
  std::optional<Token> token;
};

/// Owns a CbbRecorder. Any number of threads may record at once.
class Recorder {
 public:
  /// Runs the robot library in this process. See cbb_open.
  static Recorder open(const std::string& robot_directory, const char* source = nullptr,
                       bool offline = false) {
    CbbRecorder* handle = nullptr;
    throw_on_error(cbb_open(robot_directory.c_str(), source, offline, &handle));
    return Recorder(handle);
  }

  /// Connects to the robot's agent. See cbb_connect.
  static Recorder connect(
      const std::string& socket_path, const char* source = nullptr,
      std::chrono::microseconds response_timeout = std::chrono::milliseconds(10)) {
    CbbRecorder* handle = nullptr;
    throw_on_error(cbb_connect(socket_path.c_str(), source,
                               static_cast<uint32_t>(response_timeout.count()), &handle));
    return Recorder(handle);
  }

  Receipt record(const CbbEvent& event) const noexcept {
    Token token{};
    const CbbStatus status = cbb_record(handle_.get(), &event, &token);
    return {status, status == CBB_STATUS_OK ? std::optional(token) : std::nullopt};
  }

  void flush(std::chrono::milliseconds timeout) const {
    throw_on_error(cbb_flush(handle_.get(), static_cast<uint32_t>(timeout.count())));
  }

  /// Returns whether everything was handed on within `drain_timeout`. See cbb_close.
  bool close(std::chrono::milliseconds drain_timeout) {
    const CbbStatus status =
        cbb_close(handle_.release(), static_cast<uint32_t>(drain_timeout.count()));
    if (status != CBB_STATUS_TIMEOUT) throw_on_error(status);
    return status == CBB_STATUS_OK;
  }

  /// The handle, for the other functions of cbb.h.
  const CbbRecorder* get_handle() const noexcept { return handle_.get(); }

 private:
  struct Closer {
    static constexpr uint32_t kDrainTimeoutMs = 1000;
    void operator()(CbbRecorder* handle) const noexcept { cbb_close(handle, kDrainTimeoutMs); }
  };

  explicit Recorder(CbbRecorder* handle) : handle_(handle) {}

  std::unique_ptr<CbbRecorder, Closer> handle_;
};

}  // namespace cbb

#endif  // CBB_HPP
