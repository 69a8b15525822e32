/* Generated from src/ by `CBB_UPDATE_HEADER=1 cargo test -p cbb-c`. Do not edit. */

#ifndef CBB_H
#define CBB_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/**
 * The size of a token in bytes.
 */
#define CBB_TOKEN_SIZE 94

/**
 * The size of a buffer that holds any token as NUL-terminated text.
 */
#define CBB_TOKEN_TEXT_SIZE 256

/**
 * The result of a call. A negative value is an error that `cbb_get_last_error` describes.
 */
typedef enum CbbStatus {
  /**
   * The call succeeded.
   */
  CBB_STATUS_OK = 0,
  /**
   * The event is queued for an agent that has not answered yet, so it has no token.
   */
  CBB_STATUS_QUEUED = 1,
  /**
   * The event is recorded without an invalid field, which `cbb_get_last_error` names. Its span
   * is marked incomplete.
   */
  CBB_STATUS_PARTIAL = 2,
  /**
   * An argument is null, is not UTF-8, or exceeds a limit. A refused event's span is marked incomplete.
   */
  CBB_STATUS_INVALID_ARGUMENT = -1,
  /**
   * The spool or a buffer is full, or no agent listens or waits for this recorder. The event is counted, and its span is marked incomplete.
   */
  CBB_STATUS_OVERFLOW = -2,
  /**
   * The operation did not finish within its timeout.
   */
  CBB_STATUS_TIMEOUT = -3,
  /**
   * Any other failure.
   */
  CBB_STATUS_FAILURE = -4,
} CbbStatus;

/**
 * A recorder. Any number of threads may use it at once, until `cbb_close`.
 */
typedef struct CbbRecorder CbbRecorder;

/**
 * Identifies a recorded event. Send its bytes with a message, so that the receiver can cite it.
 */
typedef struct CbbToken {
  /**
   * The portable encoding.
   */
  uint8_t bytes[CBB_TOKEN_SIZE];
} CbbToken;

/**
 * A position in the site's frame.
 */
typedef struct CbbPose {
  /**
   * Metres.
   */
  double x;
  /**
   * Metres.
   */
  double y;
  /**
   * Radians.
   */
  double heading;
} CbbPose;

/**
 * An event to record. Zero-initialize it; only `event_type` is required. Text is UTF-8.
 */
typedef struct CbbEvent {
  /**
   * The event's type.
   */
  const char *event_type;
  /**
   * `payload_size` opaque bytes.
   */
  const void *payload;
  /**
   * The size of `payload` in bytes.
   */
  size_t payload_size;
  /**
   * The zone that the robot is in from now on, or null to keep the current one.
   */
  const char *zone;
  /**
   * The `citation_count` tokens of the events that this one reacts to.
   */
  const struct CbbToken *citations;
  /**
   * The length of `citations`.
   */
  size_t citation_count;
  /**
   * The robot's pose, or null.
   */
  const struct CbbPose *pose;
  /**
   * The `subject_count` names of the robots that this event concerns.
   */
  const char *const *subjects;
  /**
   * The length of `subjects`.
   */
  size_t subject_count;
  /**
   * Seal and upload at once.
   */
  bool urgent;
  /**
   * The event stays in force until the next retained event of its type.
   */
  bool retained;
  /**
   * The event reports what another party said or did.
   */
  bool observed;
} CbbEvent;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

/**
 * Runs the robot library in this process, on the enrolled `robot_directory`, which it locks.
 * `source`, if not null, is recorded with each event. With `offline`, nothing is uploaded.
 *
 * # Safety
 * Strings are null or NUL-terminated, and `recorder` is writable.
 */
enum CbbStatus cbb_open(const char *robot_directory,
                        const char *source,
                        bool offline,
                        struct CbbRecorder **recorder);

/**
 * Connects to the agent at `socket_path`. A record call waits at most `response_timeout_us`
 * for its token. `source`, if not null, replaces the process name in each event's source.
 *
 * # Safety
 * Strings are null or NUL-terminated, and `recorder` is writable.
 */
enum CbbStatus cbb_connect(const char *socket_path,
                           const char *source,
                           uint32_t response_timeout_us,
                           struct CbbRecorder **recorder);

/**
 * Records `event` without waiting for disk or network. On `CBB_STATUS_OK` and
 * `CBB_STATUS_PARTIAL` it writes the event's token to `token`, if that is not null.
 *
 * # Safety
 * `recorder` is open, and each pointer is null or valid for its stated length.
 */
enum CbbStatus cbb_record(const struct CbbRecorder *recorder,
                          const struct CbbEvent *event,
                          struct CbbToken *token);

/**
 * Records the schema of the payloads of `event_type`, with MCAP's names for the encodings.
 *
 * # Safety
 * `recorder` is open, strings are NUL-terminated, and `data` has `data_size` bytes.
 */
enum CbbStatus cbb_record_schema(const struct CbbRecorder *recorder,
                                 const char *event_type,
                                 const char *message_encoding,
                                 const char *name,
                                 const char *encoding,
                                 const void *data,
                                 size_t data_size);

/**
 * Seals the chain, and waits at most `timeout_ms` until the seal is durable in the spool.
 */
enum CbbStatus cbb_flush(const struct CbbRecorder *recorder, uint32_t timeout_ms);

/**
 * Writes the recorder's status to `buffer` as NUL-terminated JSON. 4096 bytes suffice.
 *
 * # Safety
 * `recorder` is open, and `buffer` has `buffer_size` writable bytes.
 */
enum CbbStatus cbb_get_status(const struct CbbRecorder *recorder,
                              uint32_t timeout_ms,
                              char *buffer,
                              size_t buffer_size);

/**
 * Writes `token` to `buffer` in the text form that the agent and the Python package use.
 *
 * # Safety
 * `buffer` has `buffer_size` writable bytes.
 */
enum CbbStatus cbb_format_token(const struct CbbToken *token, char *buffer, size_t buffer_size);

/**
 * Reads the text form of a token. The signature of a signed token is not kept.
 *
 * # Safety
 * `text` is NUL-terminated.
 */
enum CbbStatus cbb_parse_token(const char *text, struct CbbToken *token);

/**
 * Ends recording and frees `recorder`, whatever the result. Null is allowed.
 *
 * Returns `CBB_STATUS_TIMEOUT` if the events were not saved by the cluster (`cbb_open`) or
 * durable in the agent's spool (`cbb_connect`) within `drain_timeout_ms`. That includes a queued
 * event that the agent has refused, or left unanswered at its end. What is in a spool is uploaded later.
 *
 * # Safety
 * `recorder` is open, and no other thread uses it.
 */
enum CbbStatus cbb_close(struct CbbRecorder *recorder,
                         uint32_t drain_timeout_ms);

/**
 * Returns the message of this thread's last error. It is valid until this thread's next error.
 */
const char *cbb_get_last_error(void);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* CBB_H */
