//! The bridge's MQTT session.

use std::path::PathBuf;
use std::time::Duration;

use cbb_client::{Event, EventTime, Robot};
use rumqttc::{AsyncClient, MqttOptions, Outgoing, Packet, QoS, SubscribeReasonCode, TlsConfiguration, Transport};
use serde_json::json;

use super::checkpoint::PersistentMapper;
use super::continuity::DECLARATION_INTERVAL_NS;
use super::mapper::SOURCE_NAME;
use super::probe::{DelayProbe, PACKET_ID_COUNT, PROBE_INTERVAL};
use super::source::BridgeSource;
use super::{EventSink, MqttMessage, read_clock};
use crate::AgentError;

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
    /// How far a sender's clock may differ from true time. `None` is any amount.
    pub max_clock_error: Option<Duration>,
}

/// A running robot whose only source is an MQTT broker.
pub struct Bridge {
    options: BridgeOptions,
    source: BridgeSource,
    state: PersistentMapper,
}

impl Bridge {
    /// Starts a boot of the robot in `options.robot_directory` on the current runtime. The span since the previous
    /// boot is an unclean restart. Shut the robot down after dropping the bridge.
    pub fn open(options: BridgeOptions) -> Result<(Self, Robot), AgentError> {
        let start_time = read_clock();
        let (source, robot) = BridgeSource::open(&options.robot_directory, start_time, options.max_clock_error)?;
        let mut state = PersistentMapper::open(&options.robot_directory, start_time, options.max_clock_error);
        state.mapper.set_interfaces(&options.interfaces);
        options.vehicles.iter().for_each(|vehicle| state.mapper.expect_vehicle(vehicle, start_time));
        Ok((Self { options, source, state }, robot))
    }

    /// Records the broker's traffic until the future is dropped or the broker refuses the bridge.
    ///
    /// Each connection and disconnection is recorded as `vda5050.broker`. The bridge is incomplete from its watermark
    /// before each failure until its next subscription, while a vehicle is lost, and while messages arrive late.
    pub async fn run(self) -> AgentError {
        let Self { options, mut source, mut state } = self;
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
        let mut probe = DelayProbe::new();
        let mut probe_timer = tokio::time::interval(PROBE_INTERVAL);
        probe_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let (mut is_subscribed, mut filter_index, mut next_declaration_time) = (false, 0, 0);
        loop {
            // A cancelled poll would lose packets.
            let mut poll = std::pin::pin!(event_loop.poll());
            let result = loop {
                tokio::select! {
                    biased;
                    _ = probe_timer.tick() => {
                        let now = read_clock();
                        if is_subscribed {
                            probe.send_request(&client);
                        } else if now >= next_declaration_time {
                            state.mapper.declare_outage(now, &mut source);
                            source.advance_watermark(now);
                            next_declaration_time = now + DECLARATION_INTERVAL_NS;
                        }
                    }
                    result = &mut poll => break result,
                }
            };
            let broker_state = match result {
                Ok(rumqttc::Event::Incoming(Packet::Publish(message))) => {
                    let (topic, payload, is_retained) = (&message.topic, &message.payload, message.retain);
                    let (sent_after, received_at) = (probe.confirmed_time, read_clock());
                    let clock_offset = source.estimate_clock_offset();
                    let message = MqttMessage { topic, payload, is_retained, sent_after, received_at, clock_offset };
                    if let Err(error) = state.mapper.map_message(message, &mut source) {
                        tracing::warn!(?topic, %error, "recorded a message as vda5050.invalid");
                    }
                    continue;
                }
                Ok(rumqttc::Event::Incoming(Packet::SubAck(response)))
                    if !response.return_codes.contains(&SubscribeReasonCode::Failure) =>
                {
                    tracing::info!(host = options.host, port = options.port, "subscribed to the broker");
                    is_subscribed = true;
                    probe.confirm_subscription();
                    json!({"connected": true})
                }
                Ok(rumqttc::Event::Incoming(packet @ (Packet::ConnAck(_) | Packet::SubAck(_)))) => {
                    filter_index = if matches!(packet, Packet::ConnAck(_)) { 0 } else { filter_index + 1 };
                    if filter_index == TOPIC_FILTERS.len() {
                        return AgentError::Refused(format!(
                            "the broker refused the subscription {:?}",
                            list_filters(0)
                        ));
                    }
                    probe.start_subscription();
                    if let Err(error) = client.try_subscribe_many(list_filters(filter_index)) {
                        return AgentError::Refused(format!("cannot subscribe to {:?}: {error}", list_filters(0)));
                    }
                    continue;
                }
                Ok(rumqttc::Event::Outgoing(Outgoing::Unsubscribe(packet_id))) => {
                    probe.assign_packet_id(packet_id);
                    continue;
                }
                Ok(rumqttc::Event::Incoming(Packet::UnsubAck(response))) if is_subscribed => {
                    if let Some(start_time) = probe.handle_response(response.pkid) {
                        tracing::warn!("the broker has dropped packets; raise its limit of queued messages");
                        source.report_loss(SOURCE_NAME, 0, start_time);
                        state.mapper.handle_missed_messages();
                    }
                    state.save_periodically();
                    let watermark = state.mapper.poll_watermark(probe.confirmed_time, &mut source);
                    source.advance_watermark(watermark);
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
                    if !std::mem::take(&mut is_subscribed) {
                        tokio::time::sleep(RECONNECT_DELAY).await;
                        continue;
                    }
                    state.mapper.end_subscription();
                    json!({"connected": false, "cause": error.to_string()})
                }
            };
            let (now, payload) = (read_clock(), broker_state.to_string());
            state.mapper.declare_outage(now, &mut source);
            let event =
                Event { event_type: "vda5050.broker", payload: payload.as_bytes(), observed: true, ..Event::default() };
            source.record_event(&event, EventTime::Now);
            source.advance_watermark(now);
        }
    }
}
