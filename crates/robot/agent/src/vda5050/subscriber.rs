//! The bridge's MQTT session.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use cbb_client::{Arrival, Event, InputState, Omissions, Robot};
use cbb_format::Token;
use rumqttc::{AsyncClient, MqttOptions, Outgoing, Packet, QoS, SubscribeReasonCode, TlsConfiguration, Transport};
use serde_json::json;

use super::checkpoint::PersistentMapper;
use super::probe::{DelayProbe, PACKET_ID_COUNT, PROBE_INTERVAL};
use super::{EventSink, MqttMessage};
use crate::{AgentError, Recorder};

const RECONNECT_DELAY: Duration = Duration::from_secs(1);
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// The protocol's own limit. A lower one ends the session, and a retained message would end every later one too.
const MAX_PACKET_BYTES: usize = 1 << 28;
/// The levels after the interface. The second filter is for brokers that refuse the first.
const TOPIC_FILTERS: [&str; 2] = ["#", "+/+/+/+"];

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
    /// The vehicles whose states are expected even if the broker delivers nothing about them.
    pub vehicles: Vec<String>,
    /// The recorder's directory, in which the bridge keeps the vehicles' last `headerId`s.
    pub robot_directory: PathBuf,
}

struct RobotSink<'a> {
    robot: &'a Robot,
    probe: DelayProbe,
}

impl EventSink for RobotSink<'_> {
    fn record_event(&mut self, event: &Event<'_>) -> Option<Token> {
        let mut omissions = Omissions::default();
        let latest = self.robot.get_monotonic_time();
        let earliest = latest.saturating_sub(self.probe.confirmed_time.elapsed().as_nanos() as u64);
        let result = self.robot.record_received(event, Arrival { earliest, latest }, &mut omissions);
        match &result {
            Err(error) => tracing::error!(source = ?event.source, %error, "cannot record a message"),
            Ok(_) if omissions.is_empty() => {}
            Ok(_) => tracing::error!(source = ?event.source, %omissions, "recorded a message in part"),
        }
        Some(result.ok()?.token)
    }

    fn report_loss(&mut self, message_count: u64, start_time: Instant) {
        self.robot.report_dropped_events(message_count, start_time.elapsed().max(Duration::from_nanos(1)));
    }
}

/// Records the broker's traffic until the future is dropped or the broker refuses the bridge.
///
/// Each connection and disconnection is recorded as `vda5050.broker`. The bridge is incomplete
/// from the broker's last packet before each failure until its next subscription, while
/// the states of a vehicle that is not offline do not arrive, and while messages arrive late.
pub async fn run_bridge(options: BridgeOptions, recorder: &Recorder) -> AgentError {
    let Some(robot) = recorder.get_embedded_robot() else {
        return AgentError::Refused("the bridge needs its own robot directory, not an agent's socket".into());
    };
    robot.set_input_state(InputState::Lost);
    let mut mqtt_options = MqttOptions::new(&options.client_id, &options.host, options.port);
    mqtt_options.set_keep_alive(KEEP_ALIVE_INTERVAL).set_max_packet_size(MAX_PACKET_BYTES, MAX_PACKET_BYTES);
    mqtt_options.set_inflight(PACKET_ID_COUNT);
    if let Some((user_name, password)) = options.credentials {
        mqtt_options.set_credentials(user_name, password);
    }
    if let Some(ca) = options.ca_certificates {
        mqtt_options.set_transport(Transport::Tls(TlsConfiguration::Simple { ca, alpn: None, client_auth: None }));
    }
    let list_filters = |index: usize| -> Vec<_> {
        let paths = options.interfaces.iter().map(|interface| format!("{interface}/{}", TOPIC_FILTERS[index]));
        // With acknowledgements, a broker holds messages back, and the responses to probes overtake them.
        paths.map(|path| rumqttc::SubscribeFilter::new(path, QoS::AtMostOnce)).collect()
    };
    let (client, mut event_loop) = AsyncClient::new(mqtt_options, 16);
    // A probe must not wait for the acknowledgement of an earlier packet.
    event_loop.network_options.set_tcp_nodelay(true);
    let mut state = PersistentMapper::open(&options.robot_directory);
    options.vehicles.iter().for_each(|vehicle| state.mapper.expect_vehicle(vehicle, Instant::now()));
    let mut sink = RobotSink { robot, probe: DelayProbe::new() };
    let mut probe_timer = tokio::time::interval(PROBE_INTERVAL);
    probe_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let (mut is_subscribed, mut filter_index, mut silence) = (false, 0, None);
    let mut has_warned = false;
    loop {
        // A cancelled poll would lose packets.
        let mut poll = std::pin::pin!(event_loop.poll());
        let result = loop {
            tokio::select! {
                biased;
                _ = probe_timer.tick(), if is_subscribed => sink.probe.send_request(&client),
                result = &mut poll => break result,
            }
        };
        let broker_state = match result {
            Ok(rumqttc::Event::Incoming(Packet::Publish(message))) => {
                let (topic, payload, is_retained) = (&message.topic, &message.payload, message.retain);
                let (sent_after, received_at) = (sink.probe.confirmed_time, Instant::now());
                let message = MqttMessage { topic, payload, is_retained, sent_after, received_at };
                if let Err(error) = state.mapper.map_message(message, &mut sink) {
                    tracing::warn!(?topic, %error, "recorded a message as vda5050.invalid");
                }
                continue;
            }
            Ok(rumqttc::Event::Incoming(Packet::SubAck(response)))
                if !response.return_codes.contains(&SubscribeReasonCode::Failure) =>
            {
                tracing::info!(host = options.host, port = options.port, "subscribed to the broker");
                is_subscribed = true;
                sink.probe.confirm_subscription();
                json!({"connected": true})
            }
            Ok(rumqttc::Event::Incoming(packet @ (Packet::ConnAck(_) | Packet::SubAck(_)))) => {
                filter_index = if matches!(packet, Packet::ConnAck(_)) { 0 } else { filter_index + 1 };
                if filter_index == TOPIC_FILTERS.len() {
                    return AgentError::Refused(format!("the broker refused the subscription {:?}", list_filters(0)));
                }
                sink.probe.start_subscription();
                if let Err(error) = client.try_subscribe_many(list_filters(filter_index)) {
                    return AgentError::Refused(format!("cannot subscribe to {:?}: {error}", list_filters(0)));
                }
                continue;
            }
            Ok(rumqttc::Event::Outgoing(Outgoing::Unsubscribe(packet_id))) => {
                sink.probe.assign_packet_id(packet_id);
                continue;
            }
            Ok(rumqttc::Event::Incoming(Packet::UnsubAck(response))) if is_subscribed => {
                if let Some(start_time) = sink.probe.handle_response(response.pkid) {
                    tracing::warn!("the broker has dropped packets; raise its limit of queued messages");
                    sink.report_loss(0, start_time);
                    state.mapper.handle_missed_messages();
                }
                state.save_periodically();
                match state.mapper.find_silent_vehicle(Instant::now()) {
                    Some((vehicle, since)) if silence.as_ref().is_none_or(|(known_since, _)| *known_since != since) => {
                        tracing::warn!(
                            vehicle,
                            "no state arrives; check the vehicle and the broker's access list, \
                             or publish the connectionState OFFLINE for a vehicle that is switched off"
                        );
                        sink.report_loss(0, since);
                        silence = Some((since, robot.report_lost_input()));
                    }
                    Some(_) => {}
                    None => silence = None,
                }
                continue;
            }
            Ok(rumqttc::Event::Incoming(Packet::PingResp)) => {
                if state.mapper.has_heard_state() {
                    // A full spool refuses it, and the overflow entry will account for that span.
                    let _ = robot.record_heartbeat();
                } else if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!("no state has arrived yet; check --interface and the broker's access list");
                }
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
                state.mapper.end_subscription();
                sink.report_loss(0, sink.probe.confirmed_time);
                json!({"connected": false, "cause": error.to_string()})
            }
        };
        let payload = broker_state.to_string();
        sink.record_event(&Event {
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
