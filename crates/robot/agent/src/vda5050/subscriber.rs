//! The bridge's MQTT session.

use std::time::Duration;

use cbb_client::{Event, InputState};
use rumqttc::{AsyncClient, MqttOptions, Packet, QoS, SubscribeReasonCode, TlsConfiguration, Transport};
use serde_json::json;

use super::MessageMapper;
use crate::{AgentError, Recorder};

const RECONNECT_DELAY: Duration = Duration::from_secs(1);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// Above the payload limit, so that an oversized message is reported without ending the session.
const MAX_PACKET_BYTES: usize = 2 * cbb_format::limits::MAX_PAYLOAD_BYTES;

/// How the bridge reaches its broker.
pub struct BridgeOptions {
    /// The broker's host name or address.
    pub host: String,
    /// The broker's TCP port.
    pub port: u16,
    /// The MQTT client identifier, unique on the broker.
    pub client_id: String,
    /// The user name and password.
    pub credentials: Option<(String, String)>,
    /// The PEM certificates that authenticate the broker. `None` means no TLS.
    pub ca_certificates: Option<Vec<u8>>,
    /// The first topic level of each interface to observe.
    pub interfaces: Vec<String>,
}

/// Records the broker's traffic until the future is dropped or the broker refuses the bridge.
///
/// Each connection and disconnection is recorded as `vda5050.broker`. The bridge is incomplete
/// from the broker's last packet before each failure until its next subscription.
pub async fn run_bridge(options: BridgeOptions, recorder: &Recorder) -> AgentError {
    let Some(robot) = recorder.get_embedded_robot() else {
        return AgentError::Refused("the bridge needs its own robot directory, not an agent's socket".into());
    };
    robot.set_input_state(InputState::Lost);
    let mut mqtt_options = MqttOptions::new(&options.client_id, &options.host, options.port);
    mqtt_options.set_keep_alive(KEEP_ALIVE_INTERVAL).set_max_packet_size(MAX_PACKET_BYTES, MAX_PACKET_BYTES);
    if let Some((user_name, password)) = options.credentials {
        mqtt_options.set_credentials(user_name, password);
    }
    if let Some(ca) = options.ca_certificates {
        mqtt_options.set_transport(Transport::Tls(TlsConfiguration::Simple { ca, alpn: None, client_auth: None }));
    }
    let filters: Vec<_> = (options.interfaces.iter())
        .map(|interface| rumqttc::SubscribeFilter::new(format!("{interface}/+/+/+/+"), QoS::AtLeastOnce))
        .collect();
    let (client, mut event_loop) = AsyncClient::new(mqtt_options, 16);
    let mut mapper = MessageMapper::default();
    let mut is_subscribed = false;
    let mut record = |event: &Event<'_>| {
        recorder.record(event).unwrap_or_else(|error| {
            tracing::error!(topic = ?event.source, %error, "cannot record a message");
            if matches!(error, AgentError::Record(error) if !error.is_overflow()) {
                let _ = recorder.report_dropped_events(1);
            }
            None
        })
    };
    loop {
        let broker_state = match event_loop.poll().await {
            Ok(rumqttc::Event::Incoming(Packet::Publish(message))) => {
                if let Err(error) = mapper.map_message(&message.topic, &message.payload, &mut record) {
                    tracing::warn!(topic = ?message.topic, %error, "recorded a message as vda5050.invalid");
                }
                continue;
            }
            Ok(rumqttc::Event::Incoming(Packet::ConnAck(_))) => match client.try_subscribe_many(filters.clone()) {
                Ok(()) => continue,
                Err(error) => {
                    return AgentError::Refused(format!("cannot subscribe to {filters:?}: {error}"));
                }
            },
            Ok(rumqttc::Event::Incoming(Packet::SubAck(response))) => {
                if response.return_codes.contains(&SubscribeReasonCode::Failure) {
                    return AgentError::Refused(format!("the broker refused the subscription {filters:?}"));
                }
                tracing::info!(host = options.host, port = options.port, "subscribed to the broker");
                is_subscribed = true;
                json!({"connected": true})
            }
            Ok(rumqttc::Event::Incoming(Packet::PingResp)) => {
                // A full spool refuses it, and the overflow entry will account for that span.
                let _ = robot.record_heartbeat();
                continue;
            }
            Ok(_) => continue,
            Err(rumqttc::ConnectionError::ConnectionRefused(code))
                if code != rumqttc::ConnectReturnCode::ServiceUnavailable =>
            {
                return AgentError::Refused(format!("the broker refused the connection: {code:?}"));
            }
            Err(error) => {
                tracing::warn!(host = options.host, port = options.port, %error, "no connection to the broker");
                robot.set_input_state(InputState::Lost);
                if !std::mem::take(&mut is_subscribed) {
                    tokio::time::sleep(RECONNECT_DELAY).await;
                    continue;
                }
                json!({"connected": false, "cause": error.to_string()})
            }
        };
        let payload = broker_state.to_string();
        record(&Event {
            event_type: "vda5050.broker",
            payload: payload.as_bytes(),
            observed: true,
            ..Event::default()
        });
        if is_subscribed {
            robot.set_input_state(InputState::Connected);
        }
    }
}
