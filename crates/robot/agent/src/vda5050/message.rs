//! A message as the MQTT broker delivers it.

/// One message from the broker.
#[derive(Clone, Copy)]
pub struct MqttMessage<'a> {
    /// The topic that it was published on.
    pub topic: &'a str,
    /// Its bytes.
    pub payload: &'a [u8],
    /// The broker stored it before the bridge subscribed, so its age is unknown.
    pub is_retained: bool,
    /// The broker queued it for the bridge after this monotonic time, in nanoseconds.
    pub sent_after: i64,
    /// The monotonic time at which the bridge received it.
    pub received_at: i64,
    /// True time less monotonic time.
    pub clock_offset: i64,
}
