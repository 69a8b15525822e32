//! Runs rustls's handshake over a socket.

use std::io;
use std::ops::Deref;

use cbb_platform::BoxedStream;
use rustls::unbuffered::{ConnectionState, UnbufferedConnectionCommon, UnbufferedStatus};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::record::{HEADER_BYTES, create_protocol_error, parse_record_length};

/// With raw public keys, a handshake takes under 1 KiB in each direction.
const MAX_HANDSHAKE_BYTES: usize = 8 << 10;

/// Completes the handshake of `connection`, whose `process_tls_records` is `process_records`. It
/// reads one record at a time after those in `input`, so everything after the handshake stays in `socket`.
pub(super) async fn run_handshake<Connection: Deref<Target = UnbufferedConnectionCommon<Data>>, Data>(
    socket: &mut BoxedStream,
    connection: &mut Connection,
    mut input: Vec<u8>,
    process_records: impl for<'c, 'i> Fn(&'c mut Connection, &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Data>,
) -> io::Result<()> {
    let mut output = Vec::new();
    loop {
        let mut failure = None;
        let is_complete = loop {
            let UnbufferedStatus { discard, state } = process_records(connection, &mut input);
            let is_complete = match state {
                Ok(ConnectionState::EncodeTlsData(mut record)) => {
                    let mut buffer = [0; MAX_HANDSHAKE_BYTES];
                    let length = record.encode(&mut buffer).map_err(io::Error::other)?;
                    output.extend_from_slice(&buffer[..length]);
                    None
                }
                Ok(ConnectionState::TransmitTlsData(transmission)) => {
                    transmission.done();
                    None
                }
                Ok(ConnectionState::BlockedHandshake) => Some(false),
                Ok(ConnectionState::WriteTraffic(_)) => Some(true),
                Ok(_) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(error) => {
                    failure = Some(error);
                    None
                }
            };
            input.drain(..discard);
            // After a failure, the queued records end with the alert that tells the other side the cause.
            if failure.is_some() && !connection.wants_write() {
                break false;
            }
            if let Some(is_complete) = is_complete {
                break is_complete;
            }
        };
        let write_result = socket.write_all(&std::mem::take(&mut output)).await;
        failure.map_or(write_result, |error| Err(create_protocol_error(error)))?;
        if is_complete {
            return Ok(());
        }
        read_record(socket, &mut input).await?;
    }
}

/// Appends the next record of `socket` to `input`.
pub(super) async fn read_record(socket: &mut BoxedStream, input: &mut Vec<u8>) -> io::Result<()> {
    let mut header = [0; HEADER_BYTES];
    socket.read_exact(&mut header).await?;
    let (start, end) = (input.len() + HEADER_BYTES, input.len() + parse_record_length(&header)?);
    if end > MAX_HANDSHAKE_BYTES {
        return Err(create_protocol_error(rustls::Error::PeerSentOversizedRecord));
    }
    input.extend_from_slice(&header);
    input.resize(end, 0);
    socket.read_exact(&mut input[start..]).await.map(drop)
}
